package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static io.onelog.simulation.SplitScenario.CHILD;
import static io.onelog.simulation.SplitScenario.MOVED_KEY;
import static io.onelog.simulation.SplitScenario.MOVED_TOPIC;
import static io.onelog.simulation.SplitScenario.PARENT;
import static io.onelog.simulation.SplitScenario.STREAM_NAME;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** The retained messages and client fences of a stream that is split. */
class SplitStateTest {
  private static final int TOPIC_COUNT = 24;
  private static final int FENCE_COUNT = 1_000;
  private static final String TOPIC_PREFIX = "$streams/" + STREAM_NAME + "/";

  private final ScriptedScenario scenario = new ScriptedScenario(createShape());
  private final ScriptedKafkaClient kafka = scenario.kafka;

  @Test
  void shouldDeliverQueuedRecordsOfChildAfterRetainedMessagesOfParent() {
    createStream(Map.of());
    publishRetained(TOPIC_PREFIX, "old");
    subscribeAndLeave("monitor", TOPIC_PREFIX + "#");
    subscribeAndLeave("other", TOPIC_PREFIX + "#");
    splitStream(8);
    // Also checks that the parent keeps its copies for these subscriptions.
    scenario.simulator.runFor(Duration.ofSeconds(10));
    publishRetained(TOPIC_PREFIX, "new");

    assertOldThenNew("monitor");
  }

  @Test
  void shouldDeliverRetainedMessagesOfCatchAllStreamThatParentHasReplacedSinceSubscribe() {
    publishRetained("plant/", "old");
    createStream(Map.of("mqtt.topic.template", "plant/{key}"));
    subscribeAndLeave("monitor", "plant/#");
    publishRetained("plant/", "new");
    splitStream(4);
    scenario.simulator.runFor(Duration.ofSeconds(10));

    assertOldThenNew("monitor");
  }

  @Test
  void shouldFreeMovedRetainedMessagesOnceNoSubscriptionNeedsThem() {
    createStream(Map.of());
    publishRetained(TOPIC_PREFIX, "old");
    subscribeAndLeave("monitor", TOPIC_PREFIX + "#");
    double usedBytes = measureStateBytes();

    splitStream(4);
    scenario.simulator.runFor(Duration.ofSeconds(10));
    assertThat(measureStateBytes()).isGreaterThan(1.5 * usedBytes);

    scenario.collectPayloads(scenario.resumeSession(GATEWAY_ID, "monitor"));
    scenario.simulator.runFor(Duration.ofSeconds(30));
    assertThat(measureStateBytes()).isLessThan(1.2 * usedBytes);
    ScriptedDevice viewer = scenario.resumeSession(GATEWAY_ID, "viewer");
    viewer.subscribe(TOPIC_PREFIX + "#");
    assertThat(scenario.collectPayloads(viewer)).hasSize(TOPIC_COUNT);
  }

  @Test
  void shouldNotMultiplyFencesByChildCountOrCloseConnections() {
    createStream(Map.of());
    ScriptedDevice connected = scenario.resumeSession(GATEWAY_ID, "connected");
    for (int index = 0; index < FENCE_COUNT; index++) {
      ScriptedDevice device = scenario.connectDevice(GATEWAY_ID, "d" + index, true, null);
      device.publish(TOPIC_PREFIX + "d" + index, "reading", false);
      device.disconnect(true);
    }
    double usedBytes = measureStateBytes();

    splitStream(16);

    assertThat(connected.publish(MOVED_TOPIC, "reading", false)).isZero();
    assertThat(measureStateBytes()).isLessThan(2 * usedBytes);
  }

  @Test
  void shouldKeepOrderOfStaleProducerAfterIncreaseThatIsNoSplit() {
    createStream(Map.of());
    kafka.addPartitions(STREAM_NAME, 2);
    scenario.simulation.recover();
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, "valve");
    device.subscribe(MOVED_TOPIC);

    kafka.appendRecord(CHILD, kafka.createRecord(MOVED_KEY, "newer"));
    scenario.collectPayloads(device);
    kafka.tryAppendRecord(
        kafka.getLeaderId(STREAM_NAME), PARENT, kafka.createRecord(MOVED_KEY, "older"));

    List<String> payloads = scenario.collectPayloads(device);
    expectFailure("key-order-after-plain-increase", () -> assertThat(payloads).endsWith("newer"));
  }

  /** librdkafka partitions by CRC-32, so some of its batches equal those of a stale producer. */
  @Test
  void shouldAcceptOtherPartitionerAfterIncreaseThatIsNoSplit() {
    createStream(Map.of());
    kafka.addPartitions(STREAM_NAME, 2);
    scenario.simulation.recover();
    subscribeAndLeave("monitor", TOPIC_PREFIX + "#");

    assertThat(listKeysRefusedWithCrc32Partitioner()).isEmpty();
  }

  @Test
  void shouldAcceptOtherPartitionerAfterSplit() {
    createStream(Map.of());
    subscribeAndLeave("monitor", TOPIC_PREFIX + "#");
    splitStream(2);
    scenario.simulation.recover();

    List<String> refusedKeys = listKeysRefusedWithCrc32Partitioner();

    expectFailure("split-refuses-other-partitioner", () -> assertThat(refusedKeys).isEmpty());
  }

  private List<String> listKeysRefusedWithCrc32Partitioner() {
    List<String> refusedKeys = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String key = "device-" + index;
      CRC32 checksum = new CRC32();
      checksum.update(Utils.utf8(key));
      TopicPartition partition = checksum.getValue() % 2 == 0 ? PARENT : CHILD;
      int leaderId =
          scenario
              .cluster
              .getMetadata()
              .getShard(scenario.cluster.getShardId(partition))
              .leaderId();
      if (kafka.tryAppendRecord(leaderId, partition, kafka.createRecord(key, "on"))
          != Errors.NONE) {
        refusedKeys.add(key);
      }
    }
    return refusedKeys;
  }

  /** An inbox takes few retained messages, and a filter with two subscribers has a queue. */
  private static ClusterShape createShape() {
    ClusterShape fixed = ClusterShape.createFixedShape();
    SortedMap<String, String> tuning = new TreeMap<>(fixed.tuning());
    tuning.put("session.limits.inbox_capacity", "2");
    tuning.put("session.routing.max_direct_subscriptions", "1");
    return new ClusterShape(fixed.nodeRoles(), 1, 1, 0, tuning);
  }

  private void createStream(Map<String, String> settings) {
    kafka.createTopic(STREAM_NAME, 0, settings);
    scenario.simulation.recover();
  }

  private void splitStream(int shardCount) {
    scenario
        .cluster
        .getNodes()
        .getFirst()
        .submitCommand(new Command.AddShards(STREAM_NAME, shardCount, false, List.of()), _ -> {});
    scenario.simulator.runUntil(
        () ->
            scenario
                    .cluster
                    .getMetadata()
                    .getStreamByName(STREAM_NAME)
                    .getRouting()
                    .getSettledShardCount()
                == shardCount,
        Duration.ofSeconds(20));
    scenario.simulation.recover();
  }

  /** The keys that stay in the parent are published last. */
  private void publishRetained(String topicPrefix, String value) {
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, "publisher");
    IntStream.range(0, TOPIC_COUNT)
        .mapToObj(index -> "k" + index)
        .sorted(
            Comparator.comparing(key -> Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % 8 == 0))
        .forEach(
            key -> assertThat(device.publish(topicPrefix + key, key + "=" + value, true)).isZero());
  }

  private void subscribeAndLeave(String clientId, String filter) {
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, clientId);
    device.subscribe(filter);
    device.abort();
    assertThat(device.getPayloads()).isEmpty();
  }

  private void assertOldThenNew(String clientId) {
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, clientId);
    scenario.simulator.runFor(Duration.ofSeconds(20));
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String prefix = "k" + index + "=";
      assertThat(device.getPayloads())
          .filteredOn(payload -> payload.startsWith(prefix))
          .containsExactly(prefix + "old", prefix + "new");
    }
  }

  /** Returns the size of the snapshots of all shards of the stream on one node. */
  private double measureStateBytes() {
    scenario.simulator.runFor(Duration.ofMillis(500));
    StreamInfo stream = scenario.cluster.getMetadata().getStreamByName(STREAM_NAME);
    SimulatedNode node = scenario.cluster.getNodes().getFirst();
    return IntStream.range(0, stream.getShardCount())
        .mapToObj(index -> node.getReplica(new ShardId(stream.id(), index)))
        .mapToInt(replica -> replica.getStateMachine().takeSnapshot().length)
        .sum();
  }
}
