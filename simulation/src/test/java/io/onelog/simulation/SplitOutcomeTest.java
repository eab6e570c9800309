package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The position in the outcome of a retained command that a split has moved. */
class SplitOutcomeTest {
  private static final String TOPIC = "orders";
  private static final int COMMAND_COUNT = 24;

  @Test
  void shouldNameRecordOfCommandThatIsReplacedBeforeItsScan() {
    ScriptedScenario scenario = splitRetainedCommands(ClusterVersion.NEWEST);
    ScriptedDevice monitor = subscribeDevice(scenario, "monitor", "$onelog/deliveries/+");
    ScriptedDevice reader = subscribeDevice(scenario, "reader", "orders/+");
    reader.abort();
    assertThat(reader.getPayloads()).isEmpty();
    publishRetained(scenario, "new");

    reader = scenario.resumeSession(GATEWAY_ID, "reader");
    scenario.simulator.runFor(Duration.ofSeconds(20));

    assertThat(reader.getPayloads()).filteredOn("old"::equals).hasSize(COMMAND_COUNT);
    List<String> delivered = collectDelivered(scenario, monitor);
    assertThat(delivered)
        .hasSize(2 * COMMAND_COUNT)
        .noneMatch(outcome -> outcome.contains("\"published_at_ms\":null"));
    for (int offset = 0; offset < COMMAND_COUNT; offset++) {
      String position = "\"shard\":0,\"offset\":" + offset + ",";
      assertThat(delivered).anyMatch(outcome -> outcome.contains(position));
    }
  }

  @Test
  void shouldNameNoPositionIfSplitHasStoredNoOrigin() {
    ScriptedScenario scenario = splitRetainedCommands(ClusterVersion.V3);
    ScriptedDevice monitor = subscribeDevice(scenario, "monitor", "$onelog/deliveries/+");

    subscribeDevice(scenario, "reader", "orders/+");
    scenario.simulator.runFor(Duration.ofSeconds(20));

    String unknownPosition = "\"shard\":-1,\"offset\":-1,";
    assertThat(collectDelivered(scenario, monitor))
        .hasSize(COMMAND_COUNT)
        .anyMatch(outcome -> outcome.contains(unknownPosition))
        .allMatch(outcome -> outcome.contains(unknownPosition) || outcome.contains("\"shard\":0,"));
  }

  /** An inbox takes two messages, so the scans of an offline session stay unfinished. */
  private static ScriptedScenario splitRetainedCommands(ClusterVersion version) {
    ClusterShape fixed = ClusterShape.createFixedShape();
    SortedMap<String, String> tuning = new TreeMap<>(fixed.tuning());
    tuning.put("session.limits.inbox_capacity", "2");
    ScriptedScenario scenario =
        new ScriptedScenario(new ClusterShape(fixed.nodeRoles(), 1, 1, 0, tuning), version);
    scenario.kafka.createTopic(TOPIC, 0, Map.of("mqtt.topic.template", "orders/{key}"));
    scenario.simulation.recover();
    scenario
        .cluster
        .getNodes(NodeRole.STORAGE)
        .forEach(
            node -> node.getProcess().execute(() -> requireNonNull(node.getNode()).startQueries()));
    scenario.kafka.changeSetting(TOPIC, "events", "on");
    scenario.simulator.runFor(Duration.ofSeconds(3));
    publishRetained(scenario, "old");
    scenario.kafka.addPartitions(TOPIC, 4);
    scenario.simulation.recover();
    return scenario;
  }

  private static void publishRetained(ScriptedScenario scenario, String payload) {
    IntStream.range(0, COMMAND_COUNT)
        .forEach(index -> scenario.publishMessage("orders/d" + index, payload, true));
  }

  private static ScriptedDevice subscribeDevice(
      ScriptedScenario scenario, String clientId, String filter) {
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, clientId);
    assertThat(device.subscribe(filter)).isEqualTo(2);
    return device;
  }

  private static List<String> collectDelivered(ScriptedScenario scenario, ScriptedDevice monitor) {
    return scenario.collectPayloads(monitor).stream()
        .filter(outcome -> outcome.contains("delivered"))
        .toList();
  }
}
