package io.onelog.stream;

import static io.onelog.stream.KafkaBatches.createBatch;
import static io.onelog.stream.KafkaBatches.createIdempotentBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.Connection;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.StreamService;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ShardConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica has a small heap, and the others have no limit. */
class StreamMemoryTest {
  private StreamCluster cluster = new StreamCluster(1);

  @Test
  void shouldRefuseANewProducerRetriablyAndForgetNoneBeforeItsExpiry() {
    int producerCount = fillProducerMemory();
    cluster.simulator.runFor(Duration.ofMinutes(6));
    cluster.restartAllAfterPowerLoss();
    limitProducerMemory();

    assertThat(ShardConfig.DEFAULT.producerExpiry()).isEqualTo(Duration.ofDays(7));
    assertThat(produce(createIdempotentBatch(1000, 0, 0, "new")))
        .isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);
    for (int producerId = 1; producerId <= producerCount; producerId++) {
      assertThat(produce(createIdempotentBatch(producerId, 0, 0, "a")))
          .isEqualTo(ProduceError.NONE);
      assertThat(produce(createIdempotentBatch(producerId, 0, 1, "b")))
          .isEqualTo(ProduceError.NONE);
    }
    assertThat(cluster.getReplica(cluster.waitForLeader()).getEndOffset())
        .isEqualTo(2L * producerCount);
  }

  @Test
  void shouldForgetOldestProducerAfterItsExpiryAlthoughNoLeaderLastsThatLong() {
    Duration expiry = Duration.ofMinutes(5);
    cluster =
        new StreamCluster(
            1,
            StreamCluster.PUBLISH_CONFIG,
            new ShardConfig(300, 1 << 20, Duration.ofHours(1), expiry, 100_000, 1000, 16));
    int producerCount = fillProducerMemory();

    ProduceError error = ProduceError.NOT_ENOUGH_REPLICAS;
    int minute = 0;
    for (; minute < expiry.toMinutes() && error != ProduceError.NONE; minute++) {
      cluster.restartAllAfterPowerLoss();
      limitProducerMemory();
      cluster.simulator.runFor(Duration.ofMinutes(1));
      error = produce(createIdempotentBatch(1000, 0, 0, "new"));
      // A refusal does not wait for the commit of the time that it logs.
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(error).isEqualTo(ProduceError.NONE);
    assertThat(minute).isGreaterThan(2);
    assertThat(produce(createIdempotentBatch(producerCount, 0, 0, "a")))
        .isEqualTo(ProduceError.NONE);
    assertThat(cluster.getReplica(cluster.waitForLeader()).getEndOffset())
        .isEqualTo(producerCount + 1L);
  }

  private void limitProducerMemory() {
    cluster.shrinkFollower(HeapShare.PRODUCERS.computeRequiredHeapBytes(1800));
  }

  /** Adds producers with ids from 1 until one is refused, and returns the number of the others. */
  private int fillProducerMemory() {
    limitProducerMemory();
    int producerCount = 0;
    while (produce(createIdempotentBatch(producerCount + 1L, 0, 0, "a")) == ProduceError.NONE) {
      assertThat(++producerCount).isLessThan(100);
    }
    assertThat(producerCount).isGreaterThan(10);
    return producerCount;
  }

  @Test
  void shouldSlowALoopOfShortLivedProducersAndRefuseNone() {
    cluster.shrinkFollower(HeapShare.PRODUCERS.computeRequiredHeapBytes(2 * 300 * 400));

    for (int producerId = 1; producerId <= 400; producerId++) {
      assertThat(produce(createIdempotentBatch(producerId, 0, 0, "a")))
          .isEqualTo(ProduceError.NONE);
    }
  }

  @Test
  void shouldRefuseOnlyTheRetainedMessagesThatNeedMoreMemory() {
    assertThat(produce(createRetainedBatch("a", 10))).isEqualTo(ProduceError.NONE);
    assertThat(produce(createRetainedBatch("b", 10))).isEqualTo(ProduceError.NONE);
    cluster.shrinkFollower(HeapShare.RETAINED_MESSAGES.computeRequiredHeapBytes(400));

    assertThat(produce(createRetainedBatch("c", 10))).isEqualTo(ProduceError.POLICY_VIOLATION);
    assertThat(produce(createRetainedBatch("a", 10))).isEqualTo(ProduceError.NONE);
    assertThat(produce(createRetainedBatch("a", 0))).isEqualTo(ProduceError.NONE);
    assertThat(produce(createRetainedBatch("b", 0))).isEqualTo(ProduceError.NONE);
    assertThat(produce(createRetainedBatch("c", 10))).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldRefuseARecordThatTheSmallestNodeCouldNotDeliver() {
    ByteBuffer batch = createBatch(Compression.GZIP, new SimpleRecord(0, null, new byte[3 << 20]));
    assertThat(produce(batch)).isEqualTo(ProduceError.NONE);

    cluster.shrinkFollower(160 << 20);

    assertThat(produce(batch)).isEqualTo(ProduceError.MESSAGE_TOO_LARGE);
  }

  @Test
  void shouldEndAConnectionThatHoldsMorePacketIdsThanFit() {
    cluster.shrinkFollower(HeapShare.PACKET_IDS.computeRequiredHeapBytes(1));
    cluster.openSession(7, 1, 1);
    var first = cluster.new Connection(StreamCluster.FIRST_GATEWAY, 7, 1);
    assertThat(first.publish("a", 1)).isEqualTo(PublishOutcome.COMMITTED);

    assertThat(first.publish("b", 2)).isEqualTo(PublishOutcome.OWNERSHIP_EXPIRED);
    assertThat(first.publish("c", PublishClient.NO_PACKET_ID)).isEqualTo(PublishOutcome.FENCED);

    var second = cluster.new Connection(StreamCluster.FIRST_GATEWAY, 7, 2);
    second.release(1);
    assertThat(second.publish("b", 2)).isEqualTo(PublishOutcome.COMMITTED);
    assertThat(cluster.readValues()).containsExactly("a", "b");
  }

  @Test
  void shouldReleasePacketIdBehindPublishForWhichNoneFits() {
    cluster.shrinkFollower(HeapShare.PACKET_IDS.computeRequiredHeapBytes(1));
    cluster.openSession(7, 1, 1);
    var first = cluster.new Connection(StreamCluster.FIRST_GATEWAY, 7, 1).setClientKey(9);
    assertThat(first.publish("a", 1)).isEqualTo(PublishOutcome.COMMITTED);

    List<PublishOutcome> outcomes = new ArrayList<>();
    first.submitPublish("b", 2, outcomes::add);
    first.submitRelease(1, outcomes::add);
    first.submitPublish("c", 3, outcomes::add);
    cluster.waitUntil(() -> outcomes.size() == 3);

    var second = cluster.new Connection(StreamCluster.FIRST_GATEWAY, 7, 2).setClientKey(9);
    assertThat(second.publish("b", 2)).isEqualTo(PublishOutcome.COMMITTED);
    assertThat(cluster.readValues()).containsExactly("a", "b");
  }

  @Test
  void shouldRefuseReservationOfWillThatDoesNotFitAndRetainTheReservedOne() {
    cluster.shrinkFollower(HeapShare.RETAINED_MESSAGES.computeRequiredHeapBytes(400));
    FenceClient fences = cluster.getService(cluster.waitForLeader()).createFenceClient(0, 1);
    PublishClient wills = fences.getPublishClient();
    for (String key : List.of("a", "b")) {
      var will =
          new MqttMessage(
              "devices/" + key + "/readings", 1, true, key.getBytes(UTF_8), MessageProperties.NONE);
      Publication publication = new Publication().setMessage(will);
      var shard = wills.resolve(publication);
      boolean isReserved =
          cluster.waitForResult(
              done -> fences.reserveWill(shard, key.charAt(0), publication, done));
      if (isReserved) {
        wills.publish(shard, publication, 7, 1, PublishClient.NO_PACKET_ID, (_, _) -> {}, 0);
      }
    }
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(cluster.readValues()).containsExactly("a");
    for (int nodeId = 0; nodeId < StreamCluster.STORAGE_NODE_COUNT; nodeId++) {
      var replica = (RetainedSource) cluster.getReplica(nodeId).getStateMachine();
      assertThat(replica.getRetainedTable().getCount()).isOne();
    }
  }

  @Test
  void shouldKeepRecentFencesWhileNewClientIdsExceedTheBudget() {
    int maxFenceCount = 2000;
    int laggingConnectCount = maxFenceCount / 3;
    cluster.shrinkFollower(HeapShare.CLIENT_FENCES.computeRequiredHeapBytes(maxFenceCount * 48L));
    List<StreamCluster.Connection> connections = createConnections(2 * maxFenceCount + 1);

    for (int index = 0; index < connections.size(); index++) {
      connections.get(index).submitPublish("first", PublishClient.NO_PACKET_ID, _ -> {});
      var earlier = connections.get(Math.max(0, index - laggingConnectCount));
      assertThat(earlier.publish("second", PublishClient.NO_PACKET_ID))
          .isEqualTo(PublishOutcome.COMMITTED);
    }

    assertThat(connections.get(maxFenceCount / 2).publish("late", PublishClient.NO_PACKET_ID))
        .isEqualTo(PublishOutcome.OWNERSHIP_EXPIRED);
  }

  /** At 1 ms, a generation fills before it may be collected, so new client ids are refused. */
  @ParameterizedTest
  @CsvSource({"1, 3000", "2, 3900"})
  void shouldKeepFencesOfABurstUpToTwiceTheBudget(int intervalMillis, int admittedCount) {
    cluster.shrinkFollower(HeapShare.CLIENT_FENCES.computeRequiredHeapBytes(1000 * 48L));
    // Jitter would decide on which side of a generation's minimum age one publish arrives.
    Duration delay = Duration.ofNanos(100_000);
    cluster.simulator.getNetwork().setDelay(delay, delay);
    List<StreamCluster.Connection> admitted = new ArrayList<>();

    for (StreamCluster.Connection connection : createConnections(3900)) {
      connection.submitPublish(
          "first",
          PublishClient.NO_PACKET_ID,
          outcome -> {
            assertThat(outcome).isIn(PublishOutcome.COMMITTED, PublishOutcome.OWNERSHIP_EXPIRED);
            if (outcome == PublishOutcome.COMMITTED) {
              admitted.add(connection);
            }
          });
      cluster.simulator.runFor(Duration.ofMillis(intervalMillis));
    }
    cluster.simulator.runFor(Duration.ofMillis(50));

    assertThat(admitted).hasSize(admittedCount);
    assertThat(admitted.get(admittedCount - 1500).publish("recent", PublishClient.NO_PACKET_ID))
        .isEqualTo(PublishOutcome.COMMITTED);
    assertThat(admitted.get(admittedCount - 2100).publish("late", PublishClient.NO_PACKET_ID))
        .isEqualTo(PublishOutcome.OWNERSHIP_EXPIRED);
  }

  @Test
  void shouldKeepHealthyConnectionDuringFloodOfClientIds() {
    cluster.shrinkFollower(HeapShare.CLIENT_FENCES.computeRequiredHeapBytes(1000 * 48L));
    int connectsPerSecond = 5000;
    List<StreamCluster.Connection> connections = createConnections(6 * connectsPerSecond);
    StreamCluster.Connection healthy = connections.getFirst();
    List<PublishOutcome> healthyOutcomes = new ArrayList<>();
    List<PublishOutcome> floodOutcomes = new ArrayList<>();

    for (int index = 0; index < connections.size(); index++) {
      connections.get(index).submitPublish("first", PublishClient.NO_PACKET_ID, floodOutcomes::add);
      if (index % 100 == 0) {
        // The ownership epoch is one heartbeat behind.
        healthy.setOwnershipEpoch(
            (index - connectsPerSecond) * ConnectionEpochs.getNextEpoch(0, 0));
        healthy.submitPublish("next", PublishClient.NO_PACKET_ID, healthyOutcomes::add);
      }
      cluster.simulator.runFor(Duration.ofSeconds(1).dividedBy(connectsPerSecond));
    }
    cluster.simulator.runFor(Duration.ofMillis(500));

    assertThat(healthyOutcomes)
        .hasSize(connections.size() / 100)
        .containsOnly(PublishOutcome.COMMITTED);
    assertThat(floodOutcomes)
        .containsOnly(PublishOutcome.COMMITTED, PublishOutcome.OWNERSHIP_EXPIRED);
  }

  /** Returns connections of distinct client ids, whose ownership epochs never advance. */
  private List<StreamCluster.Connection> createConnections(int count) {
    List<StreamCluster.Connection> connections = new ArrayList<>();
    long epoch = 0;
    for (int clientKey = 1; clientKey <= count; clientKey++) {
      epoch = ConnectionEpochs.getNextEpoch(epoch, 0);
      connections.add(
          cluster.new Connection(StreamCluster.FIRST_GATEWAY, epoch, epoch)
              .setClientKey(clientKey));
    }
    return connections;
  }

  private static ByteBuffer createRetainedBatch(String key, int payloadBytes) {
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    return createBatch(
        Compression.NONE,
        new SimpleRecord(0, key.getBytes(UTF_8), new byte[payloadBytes], headers));
  }

  private ProduceError produce(ByteBuffer batch) {
    StreamService leader = cluster.getService(cluster.waitForLeader());
    return cluster
        .<ProduceResult>waitForResult(
            done -> leader.produce(cluster.shard, batch.duplicate(), done::accept))
        .error();
  }
}
