package io.onelog.session;

import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.security.Principal;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WithheldDeliveryTest {
  private static final String COMMAND_TOPIC = "devices/d1/commands";
  private static final String CONFIG_TOPIC = "config/d1";
  private static final List<AccessRule> COMMAND_RULES = createRules("commands", "{client_id}");
  private static final List<AccessRule> CONFIG_RULES = createRules("mqtt", "config/{client_id}");

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
  private final Device device = new Device(cluster, "d1");

  @BeforeEach
  void subscribeAndRemoveCommandRule() {
    device.login = new Login(new Principal.Device("d1"), null);
    cluster.changeAccess(new AccessChange.AddRules(CONFIG_RULES));
    device.connect(0).subscribe(COMMAND_TOPIC, 2);
    cluster.changeAccess(new AccessChange.RemoveRules(COMMAND_RULES));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldKeepMoreMessagesThanTheInboxHoldsUntilRuleReturns(int qos) {
    List<String> expected = publishMessages(COMMAND_TOPIC, qos, 20);
    cluster.runForSeconds(120);
    device.disconnect();
    device.connect(1);
    cluster.runForSeconds(2);
    assertThat(device.payloads).isEmpty();

    restoreCommandRule();

    assertThat(device.payloads).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldKeepOvertakenMessageAcrossFailovers(int qos) {
    device.subscribe(CONFIG_TOPIC, qos);
    cluster.publish(COMMAND_TOPIC, qos, "withheld");
    cluster.settle();
    cluster.publish(CONFIG_TOPIC, qos, "allowed");
    cluster.settle();
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(2);
    assertThat(device.payloads).containsExactly("allowed");

    restoreCommandRule();
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("allowed", "withheld");
  }

  @Test
  void shouldKeepWithheldMessageWhileMoreAllowedOnesPassThanTheInboxHolds() {
    device.subscribe(CONFIG_TOPIC, 1);
    cluster.publish(COMMAND_TOPIC, 1, "withheld");
    cluster.settle();
    List<String> expected = publishMessages(CONFIG_TOPIC, 1, 20);
    cluster.runForSeconds(20);
    assertThat(countDroppedMessages("not-authorized")).isZero();

    cluster.runForSeconds(20);

    assertThat(device.payloads).isEqualTo(expected);
    restoreCommandRule();
    assertThat(device.payloads).contains("withheld");
  }

  /** Two offline subscribers make the records go through the queues of the filters. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void shouldPauseOnlyTheDeniedFilterOfAStream(int qos, boolean isBroadcast) {
    List<AccessRule> tariffRules = createRules("mqtt", "tariffs/#");
    cluster.changeAccess(new AccessChange.AddRules(tariffRules));
    device.subscribe("tariffs/#", qos).subscribe(CONFIG_TOPIC, qos);
    addOfflineSubscribers(isBroadcast ? 2 : 0);
    cluster.changeAccess(new AccessChange.RemoveRules(tariffRules));

    List<String> allowed = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      cluster.publish("tariffs/" + index % 10, qos, "tariff" + index % 10 + ":" + index / 10);
      allowed.add("config" + index);
      cluster.publish(CONFIG_TOPIC, qos, allowed.getLast());
      cluster.getSimulator().runFor(Duration.ofMillis(20));
      if (index % 50 == 49) {
        cluster.failOver(cluster.getSessionShard("d1"), 0);
      }
    }
    cluster.runForSeconds(40);
    assertThat(device.payloads).isEqualTo(allowed);
    device.disconnect();
    device.connect(1);
    cluster.changeAccess(new AccessChange.AddRules(tariffRules));
    cluster.runForSeconds(20);

    assertThat(device.payloads).hasSize(400);
    for (int topicIndex = 0; topicIndex < 10; topicIndex++) {
      String prefix = "tariff" + topicIndex + ":";
      assertThat(device.payloads)
          .filteredOn(payload -> payload.startsWith(prefix))
          .isEqualTo(IntStream.range(0, 20).mapToObj(index -> prefix + index).toList());
    }
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void shouldDeliverEachTopicOnceAndInOrderWhileRulesChange(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<AccessRule> tariffRules = createRules("mqtt", "tariffs/#");
    List<List<AccessRule>> ruleSets = List.of(tariffRules, CONFIG_RULES, COMMAND_RULES);
    List<String> topics = List.of("tariffs/a", "tariffs/b", CONFIG_TOPIC, COMMAND_TOPIC);
    cluster.changeAccess(new AccessChange.AddRules(tariffRules));
    restoreCommandRule();
    device.subscribe("tariffs/#", 2).subscribe("tariffs/a", 2).subscribe(CONFIG_TOPIC, 2);
    addOfflineSubscribers(seed % 3);
    BitSet removedIndexes = new BitSet();
    List<String> expected = new ArrayList<>();

    for (int step = 0; step < 500; step++) {
      String topic = topics.get(random.nextInt(topics.size()));
      expected.add(topic + ":" + step);
      cluster.publish(topic, 2, expected.getLast());
      cluster.getSimulator().runFor(Duration.ofMillis(random.nextInt(1 + seed % 5 * 20)));
      int action = random.nextInt(100);
      if (action < ruleSets.size()) {
        removedIndexes.flip(action);
        cluster.changeAccess(
            removedIndexes.get(action)
                ? new AccessChange.RemoveRules(ruleSets.get(action))
                : new AccessChange.AddRules(ruleSets.get(action)));
      } else if (action == 3) {
        cluster.failOver(cluster.getSessionShard("d1"), random.nextInt(3));
      } else if (action == 4) {
        device.connect(random.nextInt(2));
      }
    }
    removedIndexes.stream()
        .forEach(index -> cluster.changeAccess(new AccessChange.AddRules(ruleSets.get(index))));
    cluster.runForSeconds(30);

    for (String topic : topics) {
      assertThat(device.payloads)
          .filteredOn(payload -> payload.startsWith(topic))
          .isEqualTo(expected.stream().filter(payload -> payload.startsWith(topic)).toList());
    }
  }

  @Test
  void shouldNotReuseThePacketIdOfAWithheldExchange() {
    restoreCommandRule();
    device.subscribe(CONFIG_TOPIC, 2);
    device.acknowledging = false;
    cluster.publish(COMMAND_TOPIC, 2, "started");
    cluster.settle();
    device.disconnect();
    cluster.changeAccess(new AccessChange.RemoveRules(COMMAND_RULES));
    device.acknowledging = true;
    device.connect(0);
    cluster.publish(COMMAND_TOPIC, 2, "withheld");

    List<String> expected = new ArrayList<>(List.of("started"));
    while (expected.size() < 66_000) {
      expected.addAll(publishMessages(CONFIG_TOPIC, 2, 100));
      cluster.runUntil(() -> device.deliveries.size() == expected.size());
    }
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    restoreCommandRule();

    expected.add("withheld");
    assertThat(device.payloads).isEqualTo(expected);
    assertThat(device.releases).endsWith(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldKeepQos2WindowAfterReconnectBehindDeniedMessage(int qos) {
    reconnectAfterOvertaking(qos, 3);

    assertThat(device.maxOpenExchangeCount).isLessThanOrEqualTo(3);
  }

  @Test
  void shouldKeepQos2WindowThatDeniedMessagesFill() {
    reconnectAfterOvertaking(2, 1);

    expectFailure(
        "denied-messages-exceed-qos2-window",
        () -> assertThat(device.maxOpenExchangeCount).isOne());
  }

  /** Loses the PUBRECs of the QoS 2 messages that overtake a denied one with {@code qos}. */
  private void reconnectAfterOvertaking(int qos, int window) {
    device.receiveMaximum = window;
    device.qos2Maximum = window;
    device.acknowledging = false;
    device.connect(0).subscribe(CONFIG_TOPIC, 2);
    cluster.publish(COMMAND_TOPIC, qos, "withheld");
    cluster.settle();
    publishMessages(CONFIG_TOPIC, 2, window);
    cluster.runForSeconds(2);
    assertThat(device.payloads).startsWith("0");
    device.dropConnection();
    restoreCommandRule();

    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(window + 1).doesNotHaveDuplicates();
  }

  @Test
  void shouldDropWithheldMessagesThatExpire() {
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 5);
    publishMessages(COMMAND_TOPIC, 1, 20);

    cluster.runForSeconds(30);

    assertThat(countDroppedMessages("expired")).isEqualTo(20);
  }

  @Test
  void shouldAuthorizeInheritedMessagesByTheStreamThatOwnsTheirTopic() {
    device.subscribe(CONFIG_TOPIC, 1).disconnect();
    cluster.publishRetained(CONFIG_TOPIC, 1, "retained");
    cluster.publish(CONFIG_TOPIC, 1, "queued");
    cluster.changeAccess(new AccessChange.AddRules(createRules("config", "{client_id}")));
    cluster.createStream(4, "config", "config/{key}/#");
    cluster.changeAccess(new AccessChange.RemoveRules(CONFIG_RULES));

    device.connect(0).subscribe(CONFIG_TOPIC, 1);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("retained", "queued", "retained");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldKeepOrderWhenStreamTakesOverTopicOfPausedFilter(int offlineCount) {
    List<AccessRule> tariffRules = subscribeToTariffs();
    addOfflineSubscribers(offlineCount);
    cluster.changeAccess(new AccessChange.RemoveRules(tariffRules));
    publishMessages("tariffs/log", 1, 20);
    cluster.runForSeconds(2);
    cluster.publish("tariffs/zones/a", 1, "older");

    createReadableZoneStream();
    cluster.publish("tariffs/zones/a", 1, "newer");
    cluster.runForSeconds(5);
    cluster.changeAccess(new AccessChange.AddRules(tariffRules));
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(22).containsSubsequence("older", "newer");
  }

  @Test
  void shouldKeepOrderWhenStreamTakesOverTopicBehindPausedScan() {
    IntStream.range(0, 100)
        .forEach(index -> cluster.publishRetained("tariffs/" + index, 1, "retained"));
    device.subscribe(CONFIG_TOPIC, 1).handle.setWritable(false);
    List<AccessRule> tariffRules = subscribeToTariffs();
    cluster.changeAccess(new AccessChange.RemoveRules(tariffRules));
    device.handle.setWritable(true);
    cluster.runForSeconds(2);
    cluster.publish(CONFIG_TOPIC, 1, "older");

    cluster.changeAccess(new AccessChange.AddRules(createRules("config", "{client_id}")));
    cluster.createStream(4, "config", "config/{key}");
    cluster.publish(CONFIG_TOPIC, 1, "newer");
    cluster.runForSeconds(5);
    cluster.changeAccess(new AccessChange.AddRules(tariffRules));
    cluster.runForSeconds(10);

    assertThat(device.payloads).hasSize(102).containsSubsequence("older", "newer");
  }

  @Test
  void shouldNotPauseFilterInStreamThatPrecedesItsDeniedBacklog() {
    List<AccessRule> tariffRules = subscribeToTariffs();
    createReadableZoneStream();
    cluster.runForSeconds(5);
    cluster.changeAccess(new AccessChange.RemoveRules(tariffRules));
    publishMessages("tariffs/log", 1, 20);
    cluster.runForSeconds(2);

    cluster.publish("tariffs/zones/a", 1, "allowed");
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("allowed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldPauseBacklogThatTheRulesOfANewStreamDeny(int offlineCount) {
    subscribeToTariffs();
    addOfflineSubscribers(offlineCount);
    device.subscribe(CONFIG_TOPIC, 1).disconnect();
    List<String> denied = publishMessages("tariffs/zones/a", 1, 200);
    cluster.createStream(4, "zones", "tariffs/zones/{key}");
    device.connect(0);
    cluster.runForSeconds(10);

    cluster.publish(CONFIG_TOPIC, 1, "allowed");
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("allowed");
    device.payloads.clear();
    cluster.changeAccess(new AccessChange.AddRules(createRules("zones", "+")));
    cluster.runForSeconds(20);
    assertThat(device.payloads).isEqualTo(denied);
  }

  private List<AccessRule> subscribeToTariffs() {
    List<AccessRule> rules = createRules("mqtt", "tariffs/#");
    cluster.changeAccess(new AccessChange.AddRules(rules));
    device.subscribe("tariffs/#", 1);
    return rules;
  }

  private void createReadableZoneStream() {
    cluster.changeAccess(new AccessChange.AddRules(createRules("zones", "+")));
    cluster.createStream(4, "zones", "tariffs/zones/{key}");
  }

  static IntStream streamSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 30));
  }

  private void addOfflineSubscribers(int count) {
    IntStream.range(0, 100)
        .mapToObj(index -> "offline" + index)
        .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
        .limit(count)
        .forEach(id -> new Device(cluster, id).connect(0).subscribe("tariffs/#", 1).disconnect());
  }

  private List<String> publishMessages(String topic, int qos, int count) {
    List<String> payloads = IntStream.range(0, count).mapToObj(Integer::toString).toList();
    payloads.forEach(payload -> cluster.publish(topic, qos, payload));
    return payloads;
  }

  private void restoreCommandRule() {
    cluster.changeAccess(new AccessChange.AddRules(COMMAND_RULES));
    cluster.runForSeconds(5);
  }

  private long countDroppedMessages(String reason) {
    return cluster.getCount("onelog.session.messages.dropped", "reason", reason);
  }

  private static List<AccessRule> createRules(String streamName, String key) {
    return List.of(
        new AccessRule(Subject.forRole("device"), READ, Resource.STREAM, streamName, key));
  }
}
