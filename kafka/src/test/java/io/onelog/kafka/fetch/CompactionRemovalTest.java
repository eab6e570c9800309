package io.onelog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.metadata.Command;
import io.onelog.replication.Replica;
import io.onelog.storage.SegmentSummary;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction removes only what the readers and the current settings allow. */
class CompactionRemovalTest extends CompactedTopicFixture {
  private static final int FULL_DISK_BYTES = 48 << 10;

  @ParameterizedTest
  @ValueSource(strings = {"compact", "compact,delete"})
  void shouldKeepEveryRecordForGroupAmongCompactedRecords(String policy) {
    createTopic("cleanup.policy", policy, "retention.ms", "60000", "delete.retention.ms", "1000");
    writeRecord("read", "x");
    writeRecord("unique", "x");
    writeRecord("deleted", "x");
    compactOtherKeys();
    commitOffset(1);
    NavigableMap<Long, Write> expected = readFrom(1);
    long tombstoneOffset = history.size();

    writeRecord("deleted", null);
    cluster.runFor(Duration.ofSeconds(61));
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      compactOtherKeys();
      cluster.crashNode(nodeId);
      cluster.restartNode(nodeId);
      cluster.runFor(SEVERAL_CHECKS);
    }

    expected.putAll(history.tailMap(tombstoneOffset));
    assertThat(readFrom(1)).isEqualTo(expected);
    commitOffset(history.size());
    cluster.runFor(SEVERAL_CHECKS);
    assertThat(readAll()).doesNotContainKey(2L).hasSizeLessThan(2_000);
  }

  @Test
  void shouldContinueAtLogStartWithinChunk() {
    createTopic();
    commitOffset(3);
    Stream.of("a", "a", "b", "b", "b", "c").forEach(key -> writeRecord(key, "x"));
    compactOtherKeys();

    assertThat(readAll().headMap(3L).keySet()).containsExactly(1L);
    assertThat(readAll().tailMap(3L)).isEqualTo(history.tailMap(3L));
  }

  @Test
  void shouldCountCompactedRecordsThatExpireUnread() {
    createTopic(
        "cleanup.policy",
        "compact,delete",
        "retention.ms",
        "60000",
        "retention.delete.unread",
        "true");
    Stream.of("a", "b", "c").forEach(key -> writeRecord(key, "x"));
    compactOtherKeys();
    commitOffset(0);
    Replica leader = cluster.getNodes().findLeader(shardId);
    long firstLogStart = leader.getLogStartOffset();
    int compactedCount = readAll().headMap(firstLogStart).size();

    cluster.runFor(Duration.ofSeconds(61));
    compactOtherKeys();

    assertThat(cluster.getCount(getLeaderId(), "onelog.replication.unread.records.deleted"))
        .isEqualTo((double) (leader.getLogStartOffset() - firstLogStart + compactedCount));
  }

  @ParameterizedTest
  @CsvSource({
    "0, retention.ms, 86400000",
    "1, retention.ms, 86400000",
    "1, cleanup.policy, compact",
    "1, min.compaction.lag.ms, 86400000"
  })
  void shouldApplyChangedSettingToHeldRecordsThatPassHasExpired(
      long heldOffset, String name, String value) {
    createTopic(
        "cleanup.policy",
        "compact,delete",
        "retention.ms",
        "1000",
        "min.compaction.lag.ms",
        "2000");
    commitOffset(heldOffset);
    Stream.of("a", "b", "c").forEach(key -> writeRecord(key, "x"));
    compactOtherKeys();

    cluster.setTopicSetting(NAME, name, value);
    commitOffset(history.size());
    compactOtherKeys();

    assertThat(readAll()).containsKeys(1L, 2L);
  }

  @Test
  void shouldApplyLongerRetentionToRunningPass() {
    createTopic("cleanup.policy", "delete");
    PrimitiveIterator.OfInt keys = IntStream.range(0, 10_000).iterator();
    writeKeys(10_000, () -> "k" + keys.nextInt());
    cluster.runFor(Duration.ofSeconds(2));
    cluster.setTopicSetting(NAME, "min.compaction.lag.ms", "3600000");
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact,delete");
    cluster.setTopicSetting(NAME, "retention.ms", "1000");
    cluster.setTopicSetting(NAME, "min.compaction.lag.ms", "0");
    int leaderId = getLeaderId();
    cluster
        .getSimulator()
        .runUntil(
            () -> cluster.getCount(leaderId, "onelog.stream.compaction.read.bytes") > 0,
            KafkaCluster.TIMEOUT);

    cluster.setTopicSetting(NAME, "retention.ms", "86400000");
    cluster.runFor(Duration.ofMinutes(5));

    assertThat(cluster.getNodes().findLeader(shardId).getLogStartOffset()).isPositive();
    assertThat(readAll()).isEqualTo(history);
  }

  @Test
  void shouldKeepTombstoneWhileLogServesItsValue() {
    createTopic("delete.retention.ms", "60000");
    commitOffset(0);
    writeRecord("deleted", "x");
    writeRecord("deleted", null);
    compactOtherKeys();
    cluster.runFor(Duration.ofSeconds(61));
    compactOtherKeys();
    assertThat(readAll()).containsKey(0L);

    commitOffset(history.size());
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(readAll()).doesNotContainKey(0L).containsKey(1L);
  }

  @Test
  void shouldNotCopyHeldShardForEverySmallWrite() {
    createTopic("max.compaction.lag.ms", "10000");
    commitOffset(0);
    PrimitiveIterator.OfInt keys = IntStream.range(0, 500).iterator();
    writeKeys(500, () -> "k" + keys.nextInt());

    for (int count = 0; count < 10; count++) {
      closeSegment("small");
    }

    // A record takes less than 130 bytes.
    assertThat(getCopiedBytes()).isBetween(1.0, 2 * 500 * 130.0);
  }

  @Test
  void shouldKeepExistingRecordsWithoutKey() {
    createTopic("cleanup.policy", "delete", "delete.retention.ms", "0");
    Stream.of("a", null, "b").forEach(value -> writeRecord(null, value));
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");

    for (int count = 0; count < 3; count++) {
      compactOtherKeys();
    }

    assertThat(readAll()).containsKeys(0L, 1L, 2L).doesNotContainKey(3L);
  }

  @Test
  void shouldCompactAroundExistingRecordAboveTwoMebibytes() {
    createTopic("cleanup.policy", "delete");
    Stream.of("a", "a").forEach(key -> writeRecord(key, "x"));
    writeRecord("large", "x".repeat(3_000_000));
    writeRecord("b", "x");
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");

    compactOtherKeys();
    compactOtherKeys();

    assertThat(readAll().headMap(5L).keySet()).containsExactly(1L, 2L, 3L);
    assertConsistent(readAll());
    assertThat(getCopiedBytes()).isLessThan(100_000);
  }

  @Test
  void shouldPostponePassUntilItsResultFitsTheDisks() {
    writeLargeRecords(50);
    limitFreeDiskSpace();
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");

    cluster.runFor(Duration.ofMinutes(1));
    assertThat(getCopiedBytes()).isZero();
    assertThat(cluster.getNodes().findLeader(shardId).isWritable()).isTrue();

    setFreeDiskBytes(1 << 30);
    cluster.runFor(Duration.ofMinutes(3));
    assertThat(getCopiedBytes()).isGreaterThan(5_000_000);
  }

  @Test
  void shouldCompactLogAboveFreeSpaceIfItsResultFits() {
    writeLargeRecords(2);
    limitFreeDiskSpace();
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(readAll().headMap(50L).keySet()).containsExactly(48L, 49L);
  }

  @Test
  void shouldEndPassBeforeItFillsTheDisks() {
    startPassOnNearlyFullDisks();

    cluster.runFor(Duration.ofMinutes(5));

    Replica leader = cluster.getNodes().findLeader(shardId);
    assertThat(leader.isWritable()).isTrue();
  }

  @Test
  void shouldResumeWritesIfMemberDiesWhileLaggingFollowerIsFull() {
    createTopic();
    commitOffset(0);
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, 60).forEach(index -> writeRandomValue("k" + index % 2, random));
    compactOtherKeys();
    int leaderId = getLeaderId();
    int laggingId = (leaderId + 1) % KafkaCluster.NODE_COUNT;
    int deadId = (leaderId + 2) % KafkaCluster.NODE_COUNT;
    setFreeDiskBytes(laggingId, FULL_DISK_BYTES);
    cluster.runFor(SEVERAL_CHECKS);
    IntStream.range(0, 10).forEach(_ -> writeRandomValue("late", random));
    cluster.runFor(SEVERAL_CHECKS);
    cluster.crashNode(deadId);
    cluster.runFor(SEVERAL_CHECKS);
    assertThat(cluster.getNodes().getShard(shardId).isr()).doesNotContain(laggingId);

    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(leaderId, new Command.ReleaseGroup("slow", null));
    cluster.runFor(SEVERAL_CHECKS.multipliedBy(4));

    assertThat(cluster.getNodes().getShard(shardId).isr()).contains(laggingId);
    writeRecord("last", "x");
    assertConsistent(readAll());
  }

  private void writeRandomValue(String key, SplittableRandom random) {
    byte[] value = new byte[50_000];
    random.nextBytes(value);
    writeRecord(key, HexFormat.of().formatHex(value));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCompleteFailedPassInTheSpaceOfItsRemainder(boolean restartsNodes) {
    writeLargeRecords(50);
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
    cluster.getSimulator().runUntil(() -> getCopiedBytes() > 1_500_000, KafkaCluster.TIMEOUT);
    setFreeDiskBytes(2 << 20);
    cluster.runFor(Duration.ofMinutes(1));
    long copiedBytes = (long) getCopiedBytes();
    assertThat(cluster.getNodes().findLeader(shardId).getLogStartOffset()).isZero();
    for (int nodeId = 0; restartsNodes && nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      cluster.crashNode(nodeId);
      cluster.restartNode(nodeId);
      cluster.runFor(SEVERAL_CHECKS);
    }

    setFreeDiskBytes(6_300_000 - copiedBytes);
    cluster.runFor(Duration.ofMinutes(5));

    assertThat(cluster.getNodes().findLeader(shardId).getLogStartOffset()).isGreaterThan(50);
    assertThat(getLogBytes()).isLessThan(5_200_000);
    assertConsistent(readAll());
  }

  @Test
  void shouldNotContinuePassThatHasRemovedRecordsOfLongerRetention() {
    createTopic("cleanup.policy", "delete");
    writeRecord("expired", "x");
    cluster.runFor(Duration.ofMinutes(10));
    IntStream.range(0, 50).forEach(index -> writeRecord("k" + index, "x".repeat(100_000)));
    commitOffset(0);
    compactOtherKeys();
    cluster.setTopicSetting(NAME, "retention.ms", "300000");
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact,delete");
    cluster.getSimulator().runUntil(() -> getCopiedBytes() > 0, KafkaCluster.TIMEOUT);
    limitFreeDiskSpace();
    cluster.runFor(SEVERAL_CHECKS);

    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
    setFreeDiskBytes(1 << 30);
    commitOffset(history.size());
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getNodes().findLeader(shardId).getLogStartOffset()).isGreaterThan(50);
    assertConsistent(readAll());
  }

  private long getLogBytes() {
    return cluster.getNodes().findLeader(shardId).getSegments().stream()
        .mapToLong(SegmentSummary::sizeBytes)
        .sum();
  }

  @Test
  void shouldBackOffAfterPassesThatFailWhileCopying() {
    startPassOnNearlyFullDisks();
    int attemptCount = 0;

    for (int round = 0; round < 10; round++) {
      double copiedBytes = getCopiedBytes();
      EventLoop loop = cluster.getProcess(0).getEnvironment().loop();
      long endNanos = loop.getMonotonicNanos() + Duration.ofSeconds(30).toNanos();
      setFreeDiskBytes(1 << 30);
      cluster
          .getSimulator()
          .runUntil(
              () -> getCopiedBytes() > copiedBytes || loop.getMonotonicNanos() >= endNanos,
              KafkaCluster.TIMEOUT);
      setFreeDiskBytes(2 << 20);
      cluster
          .getSimulator()
          .runUntil(() -> loop.getMonotonicNanos() >= endNanos, KafkaCluster.TIMEOUT);
      attemptCount += getCopiedBytes() > copiedBytes ? 1 : 0;
    }

    assertThat(attemptCount).isBetween(1, 4);
  }

  /** Other data takes the free space after the pass has checked it. */
  private void startPassOnNearlyFullDisks() {
    writeLargeRecords(50);
    cluster.setTopicSetting(NAME, "cleanup.policy", "compact");
    cluster.getSimulator().runUntil(() -> getCopiedBytes() > 0, KafkaCluster.TIMEOUT);
    limitFreeDiskSpace();
    cluster.runFor(SEVERAL_CHECKS);
  }

  private void writeLargeRecords(int keyCount) {
    createTopic("cleanup.policy", "delete");
    IntStream.range(0, 50)
        .forEach(index -> writeRecord("k" + index % keyCount, "x".repeat(100_000)));
    compactOtherKeys();
  }

  /** Returns once the nodes have measured their free space. */
  private void limitFreeDiskSpace() {
    setFreeDiskBytes(2 << 20);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void setFreeDiskBytes(long freeBytes) {
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      setFreeDiskBytes(nodeId, freeBytes);
    }
  }

  private void setFreeDiskBytes(int nodeId, long freeBytes) {
    SimulatedDisk disk = cluster.getProcess(nodeId).getHost().getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
  }

  private double getCopiedBytes() {
    return cluster.getCount(getLeaderId(), "onelog.stream.compaction.copied.bytes");
  }

  private void writeRecord(String key, String value) {
    write(List.of(new Write(key, value, getNowMillis())));
  }
}
