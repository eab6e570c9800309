package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingByKeyTest {
  private static final ShardId SOURCE = new ShardId(COMMANDS, 0);
  private static final String FLOOD_TOPIC = "devices/flood/commands";
  private static final int FLOOD_BATCH_SIZE = 10_000;

  /** The sizes give listed keys with additions, implied keys, and a saturated filter. */
  @ParameterizedTest
  @ValueSource(ints = {1 << 22, 4096, 64})
  void shouldDeliverEachKeyOfAConcentratorFromItsSuback(int keyBucketCount) {
    SessionCluster cluster =
        new SessionCluster(
            1, SessionCluster.createConfig(keyBucketCount), new SessionCluster.Shape(3, 2, 4, 2));
    Device concentrator = new Device(cluster, "concentrator").connect(0);
    List<String> keys = IntStream.range(0, 400).mapToObj(index -> "k" + index).toList();
    for (String key : keys) {
      concentrator.subscribe("devices/" + key + "/commands", 1);
      cluster.publish("devices/" + key + "/commands", 1, key);
    }
    cluster.runForSeconds(2);
    assertThat(concentrator.payloads).containsExactlyInAnyOrderElementsOf(keys);

    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      concentrator.payloads.clear();
      cluster.restartNode(nodeId);
      cluster.runForSeconds(nodeId);
      keys.forEach(
          key ->
              cluster.produce(
                  SOURCE, List.of(createMessage("devices/" + key + "/commands", 1, key))));
      cluster.settle();
      assertThat(concentrator.payloads).isEqualTo(keys);
    }
  }

  @Test
  void shouldTransferNoOtherKeyForOneSubscriberOfItsOwnKey() {
    SessionCluster cluster = new SessionCluster();
    Device device = new Device(cluster, "k1").connect(0).subscribe("devices/k1/#", 1);

    IntStream.range(0, 1000)
        .forEach(index -> cluster.publish("devices/k" + index + "/readings", 1, "r" + index));
    cluster.settle();

    assertThat(device.payloads).containsExactly("r1");
    assertThat(cluster.getMessageCount(SourceMessage.class)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {FLOOD_TOPIC, FLOOD_TOPIC + "/other"})
  void shouldNotQueueACommandBehindAFloodThatFillsNoInbox(String floodFilter) {
    SessionCluster cluster = new SessionCluster();
    Device charger =
        new Device(cluster, "charger").connect(0).subscribe("devices/charger/commands", 1);
    Device floodSubscriber = new Device(cluster, "flood").connect(0).subscribe(floodFilter, 1);
    floodSubscriber.disconnect();

    List<String> flood = produceFlood(cluster, 0, 10);
    cluster.produce(
        SOURCE,
        List.of(
            createMessage(FLOOD_TOPIC + "/other", 1, "other"),
            createMessage("devices/charger/commands", 1, "stop")));
    cluster.runUntil(() -> !charger.payloads.isEmpty());

    assertThat(cluster.getMessageCount(SourceMessage.class)).isLessThan(FLOOD_BATCH_SIZE);
    floodSubscriber.connect(0);
    cluster.runForSeconds(10);
    assertThat(floodSubscriber.payloads)
        .isEqualTo(floodFilter.equals(FLOOD_TOPIC) ? flood : List.of("other"));
  }

  @Test
  void shouldNotQueueACommandBehindAFloodOnDistinctTopics() {
    SessionCluster cluster = new SessionCluster();
    Device charger =
        new Device(cluster, "charger").connect(0).subscribe("devices/charger/commands", 1);
    new Device(cluster, "flood").connect(0).subscribe(FLOOD_TOPIC + "/other", 1).disconnect();

    IntStream.range(0, 5 * FLOOD_BATCH_SIZE)
        .mapToObj(index -> createMessage(FLOOD_TOPIC + "/" + index, 1, "m"))
        .gather(Gatherers.windowFixed(FLOOD_BATCH_SIZE))
        .forEach(batch -> cluster.produce(SOURCE, batch));
    cluster.produce(SOURCE, List.of(createMessage("devices/charger/commands", 1, "stop")));
    cluster.runUntil(() -> !charger.payloads.isEmpty());

    expectFailure(
        "producer-outruns-routing",
        () ->
            assertThat(cluster.getMessageCount(SourceMessage.class)).isLessThan(FLOOD_BATCH_SIZE));
  }

  @Test
  void shouldMissNothingOfAFloodWhileItsSubscriberFallsBehindAndCatchesUp() {
    SessionCluster cluster = new SessionCluster();
    Device subscriber = new Device(cluster, "flood").connect(0).subscribe(FLOOD_TOPIC, 1);
    List<String> expected = new ArrayList<>();

    for (int round = 0; round < 3; round++) {
      expected.addAll(produceFlood(cluster, expected.size(), 2));
      for (int count = 0; count < 300; count++) {
        subscriber.handle.setWritable(count >= 50);
        expected.add("single" + expected.size());
        cluster.produce(SOURCE, List.of(createMessage(FLOOD_TOPIC, 1, expected.getLast())));
        cluster.getSimulator().runFor(Duration.ofMillis(1));
      }
    }
    cluster.settle();

    assertThat(subscriber.payloads).isEqualTo(expected);
    assertThat(cluster.getCount("onelog.session.inbox.overflows")).isPositive();
  }

  @Test
  void shouldDeliverAnExcludedTopicToANewSubscriber() {
    SessionCluster cluster = new SessionCluster();
    Device subscriber =
        new Device(cluster, "flood").connect(0).subscribe(FLOOD_TOPIC + "/other", 1);
    produceFlood(cluster, 0, 2);
    cluster.settle();

    subscriber.subscribe(FLOOD_TOPIC, 1);
    cluster.produce(SOURCE, List.of(createMessage(FLOOD_TOPIC, 1, "after")));
    cluster.settle();

    assertThat(subscriber.payloads).containsExactly("after");
  }

  private static List<String> produceFlood(SessionCluster cluster, int firstIndex, int batchCount) {
    List<String> payloads =
        IntStream.range(firstIndex, firstIndex + batchCount * FLOOD_BATCH_SIZE)
            .mapToObj(index -> "m" + index)
            .toList();
    payloads.stream()
        .map(payload -> createMessage(FLOOD_TOPIC, 1, payload))
        .gather(Gatherers.windowFixed(FLOOD_BATCH_SIZE))
        .forEach(batch -> cluster.produce(SOURCE, batch));
    return payloads;
  }
}
