package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What devices get from transactions, and when. */
@Execution(ExecutionMode.CONCURRENT)
class TransactionalCommandTest {
  private static final String TOPIC = "orders";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final Duration COMMAND_DEADLINE = Duration.ofMillis(200);

  private final ScriptedScenario scenario = new ScriptedScenario();
  private final ScriptedTransactions producer =
      new ScriptedTransactions(scenario.cluster, scenario.kafka, PARTITION, "dispatcher");

  @BeforeEach
  void createTopic() {
    scenario.kafka.createTopic(TOPIC, 0, Map.of("mqtt.topic.template", "orders/{key}"));
    scenario.simulation.recover();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldHoldBackOnlyMatchingSubscriberAndKeepItsOrder(boolean isCommit) {
    ScriptedDevice matching = subscribeDevice("a", "orders/a");
    ScriptedDevice other = subscribeDevice("b", "orders/b");
    appendCommand("a", "before");
    producer.appendRecord("a", "transactional");
    appendCommand("a", "after");
    appendCommand("b", "unrelated");
    scenario.simulator.runFor(COMMAND_DEADLINE);
    assertThat(other.getPayloads()).containsExactly("unrelated");

    ScriptedDevice late = subscribeDevice("c", "orders/+");
    appendCommand("c", "late");
    assertThat(scenario.collectPayloads(late)).containsExactly("late");
    assertThat(matching.getPayloads()).containsExactly("before");

    producer.endTransaction(isCommit);
    scenario.simulator.runFor(COMMAND_DEADLINE);
    assertThat(matching.getPayloads())
        .isEqualTo(
            isCommit ? List.of("before", "transactional", "after") : List.of("before", "after"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldDeliverFromOtherStreamsWhileTransactionIsOpen(boolean isCommit) {
    ScriptedDevice device = subscribeDevice("a", "orders/a");
    assertThat(device.subscribe("alarms/a")).isEqualTo(2);
    producer.appendRecord("a", "transactional");
    appendCommand("a", "after");
    scenario.simulator.runFor(COMMAND_DEADLINE);
    scenario.publishMessage("alarms/a", "alarm", false);
    scenario.simulator.runFor(Duration.ofSeconds(2));
    assertThat(device.getPayloads()).containsExactly("alarm");

    producer.endTransaction(isCommit);
    scenario.simulator.runFor(COMMAND_DEADLINE);

    assertThat(device.getPayloads())
        .isEqualTo(
            isCommit ? List.of("alarm", "transactional", "after") : List.of("alarm", "after"));
  }

  @Test
  void shouldBroadcastOnlyCommittedRecordsToConnectedAndOfflineDevices() {
    List<ScriptedDevice> devices =
        IntStream.range(0, 24)
            .mapToObj(index -> subscribeDevice("d" + index, "orders/all"))
            .toList();
    devices.subList(0, 4).forEach(device -> device.disconnect(false));

    writeAbortedAndCommitted("all");

    for (int index = 0; index < devices.size(); index++) {
      ScriptedDevice device =
          index < 4
              ? scenario.resumeSession(ScriptedScenario.GATEWAY_ID, "d" + index)
              : devices.get(index);
      scenario.simulator.runFor(COMMAND_DEADLINE);
      assertThat(device.getPayloads()).as("device %d", index).containsExactly("committed");
    }
  }

  @Test
  void shouldGiveSharedSubscriptionOnlyCommittedRecords() {
    ScriptedDevice first = subscribeDevice("first", "$share/workers/orders/+");
    ScriptedDevice second = subscribeDevice("second", "$share/workers/orders/+");

    writeAbortedAndCommitted("job");

    assertThat(
            Stream.of(first, second).flatMap(device -> scenario.collectPayloads(device).stream()))
        .containsExactly("committed");
  }

  @Test
  void shouldKeepOpenTransactionInParentWhenStreamGrows() {
    ScriptedKafkaClient kafka = scenario.kafka;
    kafka.createTopic("invoices", 0, Map.of());
    scenario.simulation.recover();
    ScriptedTransactions billing =
        new ScriptedTransactions(
            scenario.cluster, kafka, new TopicPartition("invoices", 0), "billing");
    billing.appendRecord("a", "first");

    kafka.addPartitions("invoices", 4);
    scenario.simulation.recover();
    billing.appendRecord("b", "second");
    billing.endTransaction(true);
    ScriptedTransactions child =
        new ScriptedTransactions(
            scenario.cluster, kafka, new TopicPartition("invoices", 3), "child");
    long childOffset = child.appendRecord("c", "aborted");
    child.endTransaction(false);
    child.appendRecord("c", "third");
    child.endTransaction(true);

    assertThat(billing.readCommittedValues(0)).containsExactly("first", "second");
    assertThat(child.readCommittedValues(childOffset)).containsExactly("third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldReportOtherOutcomesWhileTransactionIsOpen(boolean isCommit) {
    ScriptedDevice monitor = subscribeToOutcomes();
    ScriptedDevice leaving = subscribeDevice("a", "orders/a");
    subscribeDevice("b", "orders/b");
    producer.appendRecord("a", "transactional");
    producer.appendRecord("nobody", "transactional");
    scenario.simulator.runFor(COMMAND_DEADLINE);
    leaving.disconnect(true);
    scenario.simulator.runFor(Duration.ofSeconds(3));
    appendCommand("b", "unrelated");

    assertThat(scenario.collectPayloads(monitor)).singleElement().asString().contains("delivered");
    scenario
        .cluster
        .getNodes(NodeRole.STORAGE)
        .forEach(
            node -> {
              node.getHost().losePower();
              scenario.simulation.recover();
            });
    producer.endTransaction(isCommit);

    List<String> outcomes = scenario.collectPayloads(monitor);
    assertThat(outcomes).hasSize(isCommit ? 3 : 1);
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.contains("session_ended"))
        .hasSize(isCommit ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"connected", "offline", "shared"})
  void shouldReportNoOutcomeForUndecidedRecordOfDeletedStream(String subscriber) {
    ScriptedDevice monitor = subscribeToOutcomes();
    ScriptedDevice device =
        subscribeDevice("a", subscriber.equals("shared") ? "$share/workers/orders/a" : "orders/a");
    if (subscriber.equals("offline")) {
      device.disconnect(false);
    }
    producer.appendRecord("a", "undecided");
    scenario.simulator.runFor(Duration.ofSeconds(1));

    scenario.kafka.deleteTopic(TOPIC);
    scenario.simulator.runFor(Duration.ofSeconds(10));

    assertThat(scenario.collectPayloads(monitor)).singleElement().asString().contains("gap");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldRemoveCommandOfOfflineDeviceAfterLateAbort(boolean hasOutcomes) {
    if (hasOutcomes) {
      subscribeToOutcomes();
    }
    subscribeDevice("a", "orders/a").disconnect(false);
    producer.appendRecord("a", "aborted");
    scenario.simulator.runFor(Duration.ofSeconds(12));
    assertThat(countInboxReferences()).isOne();

    producer.endTransaction(false);
    scenario.simulator.runFor(Duration.ofSeconds(12));

    assertThat(countInboxReferences()).isZero();
  }

  @Test
  void shouldNameRecordOfRetainedCommandAfterSplits() {
    ScriptedDevice monitor = subscribeToOutcomes();
    List<String> keys = IntStream.range(0, 8).mapToObj(index -> "d" + index).toList();
    keys.forEach(key -> scenario.publishMessage("orders/" + key, key, true));
    for (int shardCount : List.of(2, 4)) {
      scenario.kafka.addPartitions(TOPIC, shardCount);
      scenario.simulation.recover();
    }
    subscribeDevice("reader", "orders/+");

    List<String> delivered =
        scenario.collectPayloads(monitor).stream()
            .filter(outcome -> outcome.contains("delivered"))
            .toList();
    assertThat(delivered)
        .hasSameSizeAs(keys)
        .noneMatch(outcome -> outcome.contains("\"published_at_ms\":null"));
    for (int offset = 0; offset < keys.size(); offset++) {
      String position = "\"shard\":0,\"offset\":" + offset + ",";
      assertThat(delivered).anyMatch(outcome -> outcome.contains(position));
    }
  }

  private void switchOutcomesOn() {
    scenario
        .cluster
        .getNodes(NodeRole.STORAGE)
        .forEach(
            node -> node.getProcess().execute(() -> requireNonNull(node.getNode()).startQueries()));
    scenario.kafka.changeSetting(TOPIC, "events", "on");
  }

  private long countInboxReferences() {
    return scenario.cluster.getNodes(NodeRole.STORAGE).stream()
        .mapToLong(
            node ->
                (long)
                    node.getProcess()
                        .getEnvironment()
                        .metrics()
                        .get("onelog.session.inbox.references")
                        .gauge()
                        .value())
        .sum();
  }

  private ScriptedDevice subscribeToOutcomes() {
    switchOutcomesOn();
    scenario.simulator.runFor(Duration.ofSeconds(3));
    return subscribeDevice("monitor", "$onelog/deliveries/+");
  }

  private void writeAbortedAndCommitted(String key) {
    for (String value : List.of("aborted", "committed")) {
      producer.appendRecord(key, value);
      scenario.simulator.runFor(Duration.ofSeconds(2));
      producer.endTransaction(value.equals("committed"));
    }
  }

  private ScriptedDevice subscribeDevice(String clientId, String filter) {
    ScriptedDevice device = scenario.resumeSession(ScriptedScenario.GATEWAY_ID, clientId);
    assertThat(device.subscribe(filter)).isEqualTo(2);
    return device;
  }

  private void appendCommand(String key, String value) {
    scenario.kafka.appendRecord(PARTITION, scenario.kafka.createRecord(key, value));
  }
}
