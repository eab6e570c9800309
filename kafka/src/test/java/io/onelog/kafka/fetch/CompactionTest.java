package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what consumers read from a compacted topic with the full history of its writes. */
class CompactionTest extends CompactedTopicFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldKeepLastValueOfEachKeyThroughCrashesAndErasedDisks(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    createTopic();
    for (int round = 0; round < 8; round++) {
      // More keys than one pass has memory for.
      writeKeys(1_000, () -> "k" + random.nextInt(200));
      cluster.runFor(Duration.ofMillis(random.nextInt(1_000)));
      int nodeId = random.nextBoolean() ? getLeaderId() : random.nextInt(KafkaCluster.NODE_COUNT);
      cluster.crashNode(nodeId);
      if (random.nextBoolean()) {
        cluster.getProcess(nodeId).getHost().getDisk().erase();
      }
      cluster.runFor(Duration.ofSeconds(3));
      assertConsistent(readAll());
      cluster.restartNode(nodeId);
      cluster.runFor(SEVERAL_CHECKS);
    }

    // At the default ratio, as many bytes as the result takes may stay uncompacted.
    cluster.setTopicSetting(NAME, "min.cleanable.dirty.ratio", "0.01");
    cluster.runFor(Duration.ofMinutes(3));
    assertConsistent(readAll());
    assertThat(readAll().size()).isLessThan(history.size() / 4);
    cluster
        .getNodes()
        .getRunningNodes()
        .forEach(
            node ->
                assertThat(
                        cluster
                            .getNodes()
                            .getShardLoop(node.id(), shardId)
                            .replication()
                            .getReplica(shardId)
                            .getSegments()
                            .getFirst()
                            .baseOffset())
                    .isGreaterThan(history.size() / 2));
  }

  @Test
  void shouldCopyEachRecordOnceIfKeysExceedTheMemory() {
    createTopic("cleanup.policy", "delete");
    PrimitiveIterator.OfInt keys = IntStream.range(0, 10_000).iterator();
    writeKeys(10_000, () -> "k" + keys.nextInt() % 2_000);

    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
    cluster.runFor(Duration.ofMinutes(10));

    assertConsistent(readAll());
    // The last segment is never compacted, and holds fewer than 2,000 of these compressed records.
    assertThat(readAll().size()).isLessThan(4_000);
    // A record takes less than 130 bytes.
    assertThat(cluster.getCount(getLeaderId(), "onelog.stream.compaction.copied.bytes"))
        .isBetween(1.0, 2_000 * 130.0);
  }

  @Test
  void shouldSupersedeEarlierCopiesInEveryRangeOfKeys() {
    createTopic("cleanup.policy", "delete", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    for (int keyStep = 1; keyStep <= 3; keyStep++) {
      cluster.setTopicSetting(NAME, "cleanup.policy", "delete");
      int step = keyStep;
      PrimitiveIterator.OfInt keys = IntStream.range(0, 600).iterator();
      writeKeys(600, () -> "k" + step * keys.nextInt());
      closeSegment("end" + step);
      cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
      cluster.runFor(SEVERAL_CHECKS);

      assertConsistent(readAll());
      assertThat(readAll().values()).map(Write::key).doesNotHaveDuplicates();
    }
  }

  @Test
  void shouldCompactIdleLastSegmentBelowDirtyRatioOnceMaxLagHasPassed() {
    createTopic("min.cleanable.dirty.ratio", "1", "max.compaction.lag.ms", "20000");
    for (int round = 0; round < 3; round++) {
      write(Stream.of("a", "a", "last").map(key -> new Write(key, "x", getNowMillis())).toList());
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(readAll().values()).filteredOn(write -> write.key().equals("a")).hasSize(1);
    }
  }

  @Test
  void shouldKeepLogAppendTimesOfCompactedRecords() {
    createTopic("message.timestamp.type", "LogAppendTime", "compression.type", "lz4");
    write(List.of(new Write("a", "x", 1), new Write("b", "x", 1)));
    write(List.of(new Write("a", "y", 1), new Write("c", "x", 1)));
    compactOtherKeys();

    assertConsistent(readAll());
    assertThat(readAll().headMap(4L).keySet()).containsExactly(1L, 2L, 3L);
    assertThat(((MemoryRecords) fetchFrom(0).records()).batches())
        .allMatch(batch -> batch.timestampType() == TimestampType.LOG_APPEND_TIME);
  }

  @Test
  void shouldNotRestoreDeletedRecordsWhenCompactionIsSwitchedOn() {
    createTopic("cleanup.policy", "delete");
    write(List.of(new Write("deleted", "x", getNowMillis()), new Write("kept", "x", 1)));
    cluster.getNodes().findLeader(shardId).advanceLogStart(1, _ -> {});
    cluster.runFor(Duration.ofSeconds(1));

    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(1);
    compactOtherKeys();

    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(1);
    assertError(fetchFrom(0).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
    assertThat(readFrom(1)).containsKey(1L).hasSizeLessThan(history.size() / 2);
  }

  @Test
  void shouldDeleteRecentCompactedRecordsAboveSizeLimit() {
    createTopic();
    write(List.of(new Write("recent", "x", getNowMillis())));
    compactOtherKeys();
    cluster.setTopicSetting(NAME, "cleanup.policy", "delete");
    long endOffset = history.size();

    cluster.setTopicSetting(NAME, "retention.bytes", "1");
    writeKeys(2_000, () -> "other");
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(listOffset(Requests.EARLIEST)).isGreaterThan(endOffset);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "1073741824"})
  void shouldKeepCompactedRecordsUntilTheyExpireWhenCompactionIsSwitchedOff(String retentionBytes) {
    createTopic("retention.ms", "600000");
    write(List.of(new Write("recent", "x", getNowMillis() + 600_000)));
    compactOtherKeys();

    cluster.setTopicSetting(NAME, "cleanup.policy", "delete");
    cluster.setTopicSetting(NAME, "retention.bytes", retentionBytes);
    cluster.runFor(Duration.ofMinutes(15));
    assertConsistent(readAll());

    cluster.runFor(Duration.ofMinutes(10));
    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(history.size());
  }

  @Test
  void shouldNotDenyCompactedRecordsWhileItsStateIsLoading() {
    createTopic();
    compactOtherKeys();
    cluster.setTopicSetting(NAME, "cleanup.policy", "delete");
    int nodeId = getLeaderId();
    cluster.crashNode(nodeId);
    cluster.restartNode(nodeId);
    Supplier<Replica> replica =
        () -> cluster.getNodes().getShardLoop(nodeId, shardId).replication().getReplica(shardId);
    cluster.getSimulator().runUntil(() -> replica.get() != null, KafkaCluster.TIMEOUT);

    assertThat(replica.get().isStateCurrent()).isFalse();
    assertThat(replica.get().getLocalStartOffset()).isPositive();
    assertThat(replica.get().getStateMachine().extendRecords(replica.get()).getLogStartOffset())
        .isZero();
  }

  /** A follower may become a stand-in at any point of its catch-up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotDenyCompactedRecordsWhileCatchingUp(boolean isSnapshotRequired) {
    createTopic("file.delete.delay.ms", isSnapshotRequired ? "0" : "3600000");
    write(List.of(new Write("kept", "x", getNowMillis())));
    cluster.runFor(Duration.ofSeconds(1));
    int followerId = (getLeaderId() + 1) % KafkaCluster.NODE_COUNT;
    cluster.crashNode(followerId);
    compactOtherKeys();
    cluster.runFor(SEVERAL_CHECKS);
    Replica leader = cluster.getNodes().findLeader(shardId);
    assertThat(leader.getLogStartOffset()).isPositive();

    cluster.restartNode(followerId);
    cluster
        .getSimulator()
        .runUntil(
            () -> {
              Replica follower =
                  cluster
                      .getNodes()
                      .getShardLoop(followerId, shardId)
                      .replication()
                      .getReplica(shardId);
              if (follower == null) {
                return false;
              }
              assertThat(follower.getStateMachine().extendRecords(follower).getLogStartOffset())
                  .isZero();
              return follower.getLastIndex() == leader.getLastIndex();
            },
            KafkaCluster.TIMEOUT);
  }

  @Test
  void shouldRemoveTombstoneOnlyAfterItsRetention() {
    createTopic("delete.retention.ms", "300000");
    write(
        List.of(
            new Write("gone", "old", 1), new Write("gone", null, 2), new Write("kept", "x", 3)));
    compactOtherKeys();
    compactOtherKeys();
    assertThat(readAll().headMap(3L).keySet()).containsExactly(1L, 2L);

    cluster.runFor(Duration.ofMinutes(5));
    compactOtherKeys();

    assertThat(readAll().headMap(3L).keySet()).containsExactly(2L);
  }

  @Test
  void shouldKeepEverythingThatGroupHasYetToRead() {
    createTopic();
    commitOffset(500);
    compactOtherKeys();

    assertThat(readFrom(500)).isEqualTo(history.tailMap(500L));
    assertThat(readAll().headMap(500L)).isEmpty();
  }

  @Test
  void shouldAlsoDeleteByAgeIfAsked() {
    createTopic("cleanup.policy", "compact,delete", "retention.ms", "60000");
    write(List.of(new Write("expired", "x", 1)));
    cluster.runFor(Duration.ofSeconds(61));
    write(List.of(new Write("recent", "x", getNowMillis()), new Write("slow-clock", "x", 1)));
    compactOtherKeys();

    assertThat(readAll().headMap(3L).keySet()).containsExactly(1L, 2L);
  }

  @Test
  void shouldNotCompactRecordsYoungerThanTheLag() {
    createTopic("min.compaction.lag.ms", "3600000");
    compactOtherKeys();

    assertThat(readAll()).isEqualTo(history);
  }

  @Test
  void shouldFindOffsetsAmongCompactedRecords() {
    createTopic();
    write(List.of(new Write("a", "x", 10), new Write("a", "y", 20), new Write("b", "z", 30)));
    compactOtherKeys();

    assertThat(LongStream.of(Requests.EARLIEST, 5, 21).map(this::listOffset))
        .containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepRecordWithOldTimestampForTheRetentionTime(boolean losesLeader) {
    createTopic("cleanup.policy", "delete", "retention.ms", "200000");
    write(List.of(new Write("a", "x", 1)));
    cluster.runFor(Duration.ofSeconds(100));
    if (losesLeader) {
      cluster.crashNode(getLeaderId());
    }

    cluster.runFor(Duration.ofSeconds(95));
    assertThat(listOffset(Requests.EARLIEST)).isZero();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(1);
  }

  @Test
  void shouldCountCompactionLagFromAppendOfRecordWithOldTimestamp() {
    createTopic(
        "min.compaction.lag.ms", "3600000", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    write(List.of(new Write("a", "x", 1), new Write("a", "y", 1)));
    closeSegment("b");
    closeSegment("c");

    assertThat(readAll()).isEqualTo(history);
  }

  @Test
  void shouldRefuseRecordWithoutKey() {
    createTopic();

    assertError(produce(new SimpleRecord(1, new byte[1])).errorCode(), Errors.INVALID_RECORD);
  }
}
