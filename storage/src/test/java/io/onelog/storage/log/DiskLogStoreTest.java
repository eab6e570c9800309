package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import io.micrometer.core.instrument.Timer;
import io.onelog.core.ShardId;
import io.onelog.core.disk.DiskFile;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Damaged;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.storage.segment.DataPaths;
import io.onelog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskLogStoreTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int PAYLOAD_BYTES = 1000;

  /** Enough entries to push the first ones out of the cache. */
  private static final int MANY_ENTRIES = 600;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final SimulatedDisk disk = fixture.getDisk();
  private LogStore store;
  private ShardLog log;

  @BeforeEach
  void restart() {
    fixture.losePower();
    store = fixture.start(StorageConfig.SMALL);
    log = store.openLog(SHARD);
  }

  @Test
  void shouldRejectEntryThatDoesNotContinueLog() {
    assertThatIllegalStateException()
        .isThrownBy(() -> log.append(new TestEntry(1, 2, 0, 1, 0, 10).encode()))
        .withMessageContaining("index=2");
  }

  @Test
  void shouldAppendWithLargestSegmentSize() {
    log.setSegmentBytes(Long.MAX_VALUE);

    appendDurably(3);

    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  @Test
  void shouldCutLastFrameSilentlyIfNoLaterFrameVouchesForIt() {
    appendDurably(1);
    appendDurably(1);
    flipBitInSecondFrame();

    restart();

    assertThat(log.getLastIndex()).isEqualTo(1);
    assertThat(log.isDamaged()).isFalse();
  }

  @Test
  void shouldNotReviveFrameThatFollowedTornOne() {
    int entriesPerFrame = 30;
    appendDurably(entriesPerFrame + 5);
    disk.flipBit(DataPaths.WAL, 8 * PAYLOAD_BYTES);
    restart();
    assertThat(log.getLastIndex()).isZero();

    appendDurably(entriesPerFrame);
    restart();

    assertThat(log.getLastIndex()).isEqualTo(entriesPerFrame);
  }

  @Test
  void shouldDeleteStaleFileWhoseNameRecoveryReuses() throws IOException {
    appendDurably(1);
    String firstIndexOfSecondGeneration = DataPaths.SHARDS + "/1-0-0000000200000000.index";
    fixture
        .getProcess()
        .getFileSystem()
        .replaceFile(firstIndexOfSecondGeneration, ByteBuffer.allocate(1));

    restart();
    assertThat(fixture.listFiles(".index")).isEmpty();

    appendDurably(MANY_ENTRIES);
    fixture.runUntilIdle();
    assertThat(fixture.listFiles(".index")).contains(firstIndexOfSecondGeneration);
  }

  @Test
  void shouldKeepLogsDamagedAcrossRestartsUntilCleared() {
    appendDurably(1);
    appendDurably(1);
    fixture.runUntilIdle();
    flipBitInSecondFrame();

    restart();
    restart();
    assertThat(log.getLastIndex()).isEqualTo(1);
    assertThat(log.isDamaged()).isTrue();
    assertThat(store.openLog(new ShardId(1, 1)).isDamaged()).isTrue();

    log.clearDamaged();
    store.clearDamaged();
    fixture.runUntilIdle();
    restart();
    assertThat(log.isDamaged()).isFalse();
    assertThat(store.openLog(new ShardId(1, 1)).isDamaged()).isTrue();
    assertThat(store.openLog(new ShardId(1, 2)).isDamaged()).isFalse();
  }

  @Test
  void shouldRecoverFromSecondCopyOfManifest() {
    appendDurably(MANY_ENTRIES);
    fixture.runUntilIdle();
    disk.flipBit(DataPaths.MANIFEST, 100);

    restart();

    assertThat(log.isDamaged()).isFalse();
    assertThat(log.getLastIndex()).isEqualTo(MANY_ENTRIES);
  }

  @Test
  void shouldRebuildMissingIndexFiles() {
    appendDurably(MANY_ENTRIES);
    fixture.runUntilIdle();
    assertThat(fixture.listFiles(".index")).isNotEmpty().allSatisfy(fixture::deleteFile);

    restart();

    assertThat(readEntry(10)).isEqualTo(new Entries(encodeEntries(10, 1)));
  }

  @Test
  void shouldReportDamagedEntryAndServeItAfterRepair() {
    appendDurably(MANY_ENTRIES);
    fixture.runUntilIdle();
    disk.flipBit(fixture.listFiles(".segment").getFirst(), 8 * (2 * PAYLOAD_BYTES + 500));
    assertThat(readEntry(3)).isEqualTo(new Damaged(3, 3));

    boolean repaired =
        fixture.awaitResult(done -> log.repair(encodeEntries(3, 1), adaptWrite(done)));
    fixture.runUntilIdle();
    restart();

    assertThat(repaired).isTrue();
    assertThat(readEntry(3)).isEqualTo(new Entries(encodeEntries(3, 1)));
  }

  @Test
  void shouldKeepSizeThroughRepairsOfEntriesOfMixedSizes() {
    TestEntry.createSequence(1, 1, 0, 40, 1).forEach(entry -> log.append(entry.encode()));
    appendDurably(5);
    long expectedBytes = log.getSizeBytes();

    for (long index : new long[] {43, 41, 45, 44, 43}) {
      assertThat(
              fixture.<Boolean>awaitResult(
                  done -> log.repair(encodeEntries(index, 1), adaptWrite(done))))
          .isTrue();
      assertThat(log.getSizeBytes()).isEqualTo(expectedBytes);
    }

    fixture.runUntilIdle();
    restart();
    assertThat(log.getSizeBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void shouldNotCountLargeEntriesThatWereTruncated() {
    TestEntry.createSequence(1, 1, 0, 200, 1).forEach(entry -> log.append(entry.encode()));
    long expectedBytes = log.getSizeBytes();
    appendDurably(30);

    log.truncateAfter(200, 200);

    assertThat(log.getSizeBytes())
        .isCloseTo(expectedBytes, within((long) StorageConfig.SMALL.indexIntervalBytes()));
  }

  @Test
  void shouldRejectRepairFromAnotherEpoch() {
    appendDurably(3);
    ByteBuffer divergent = TestEntry.encodeAll(TestEntry.createSequence(2, 3, 2, 1, PAYLOAD_BYTES));

    assertThat(fixture.<Boolean>awaitResult(done -> log.repair(divergent, adaptWrite(done))))
        .isFalse();
  }

  @Test
  void shouldNotEvictTailForBulkAppendsOrColdReads() {
    appendDurably(MANY_ENTRIES);
    for (long index = 1; index <= MANY_ENTRIES; index++) {
      assertThat(readEntry(index)).isInstanceOf(Entries.class);
    }
    ByteBuffer bulk = encodeEntries(MANY_ENTRIES + 1, MANY_ENTRIES);
    log.appendBulk(bulk, adaptWrite(_ -> {}));
    fixture.runUntil(() -> log.getDurableIndex() == 2 * MANY_ENTRIES);

    assertThat(log.readCached(1, new Entry())).isFalse();
    assertThat(log.readCached(MANY_ENTRIES, new Entry())).isTrue();
    assertThat(log.readCached(MANY_ENTRIES + 1, new Entry())).isFalse();
  }

  @Test
  void shouldPersistCommitPointWithoutExplicitSync() {
    appendDurably(5);
    log.setCommitPoint(4, 4);
    fixture.getSimulator().runFor(Duration.ofSeconds(1));

    restart();

    assertThat(log.getCommitIndex()).isEqualTo(4);
  }

  @Test
  void shouldKeepSnapshotThroughResetAndWithholdItWhenDamaged() {
    Snapshot snapshot = new Snapshot(50, new byte[] {1, 2, 3});
    fixture.<Boolean>awaitResult(done -> log.writeSnapshot(snapshot, done));
    log.reset(51, 70, List.of());
    fixture.runUntilIdle();
    restart();
    assertThat(fixture.awaitResult(log::readSnapshot))
        .usingRecursiveComparison()
        .isEqualTo(snapshot);

    disk.flipBit(fixture.listFiles(".snapshot").getFirst(), 70);

    assertThat(fixture.awaitResult(log::readSnapshot)).isNull();
  }

  @Test
  void shouldRefuseWritesOnFullDiskUntilRetentionFreesSpace() {
    disk.setCapacityBytes(disk.getUsedBytes() + MANY_ENTRIES * PAYLOAD_BYTES);
    while (store.isAcceptingWrites()) {
      appendDurably(10);
    }
    fixture.runUntilIdle();
    assertThat(store.isAcceptingWrites()).isFalse();
    assertThat(readEntry(1)).isEqualTo(new Entries(encodeEntries(1, 1)));

    appendDurably(1);
    log.deleteSegmentsBefore(log.getLastIndex() / 2);
    fixture.runUntilIdle();

    assertThat(store.isAcceptingWrites()).isTrue();
    assertThat(fixture.getFailures()).isEmpty();
  }

  @Test
  void shouldReportNothingDurableAfterSyncFailure() {
    appendDurably(1);
    disk.failNextSync();

    appendEntries(1);
    fixture.runUntilIdle();
    appendEntries(1);
    fixture.runUntilIdle();

    assertThat(fixture.getFailures()).hasSize(1);
    assertThat(log.getDurableIndex()).isEqualTo(1);
    assertThat(store.isAcceptingWrites()).isFalse();
  }

  @RepeatedTest(10)
  void shouldSyncTailThatItRecoversFromPageCache(RepetitionInfo repetition) throws IOException {
    appendDurably(repetition.getCurrentRepetition());
    // Leaves the newest frames written but unsynced, as a crash between the two calls does.
    ByteBuffer walContents = ByteBuffer.wrap(disk.copyImage().files().get(DataPaths.WAL));
    fixture.getProcess().crash();
    try (DiskFile wal = fixture.getProcess().getFileSystem().open(DataPaths.WAL, true)) {
      wal.write(ByteBuffer.allocate(walContents.capacity()), 0);
      wal.sync();
      wal.write(walContents, 0);
    }
    fixture.start(StorageConfig.SMALL);

    restart();

    assertThat(log.getLastIndex()).isEqualTo(repetition.getCurrentRepetition());
  }

  @Test
  void shouldRecoverThousandsOfShards() {
    int shardCount = 3000;
    for (int shard = 0; shard < shardCount; shard++) {
      log = store.openLog(new ShardId(1, shard));
      appendEntries(1);
    }
    fixture.runUntilIdle();

    restart();

    assertThat(store.getShardIds()).hasSize(shardCount);
    assertThat(store.getShardIds()).allMatch(id -> store.openLog(id).getLastIndex() == 1);
  }

  @Test
  void shouldResumeWritesInStepsDuringCheckpoint() {
    int shardCount = 400;
    fixture.losePower();
    store = fixture.start(StorageConfig.SMALL.withSizes(2 << 20, 16 << 10));
    Timer checkpoints =
        fixture.getProcess().getEnvironment().metrics().timer("onelog.storage.checkpoint");
    for (int index = 0; index < shardCount; index++) {
      log = store.openLog(new ShardId(2, index));
      appendEntries(2);
    }
    store.sync();
    while (store.isAcceptingWrites()) {
      appendEntries(1);
    }

    fixture.runUntil(store::isAcceptingWrites);

    assertThat(checkpoints.count()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4, 15, 16", "400, 8, 10"})
  void shouldCheckpointLessOftenWhenRunsAreShort(int shardCount, long minCount, long maxCount) {
    fixture.losePower();
    store = fixture.start(StorageConfig.SMALL.withSizes(2 << 20, 16 << 20));
    long startPosition = store.getDurablePosition();

    for (int index = 0; store.getDurablePosition() - startPosition < 8 << 20; index++) {
      log = store.openLog(new ShardId(2, index % shardCount));
      appendEntries(1);
      fixture.getSimulator().runFor(Duration.ofMillis(10));
    }

    assertThat(
            fixture
                .getProcess()
                .getEnvironment()
                .metrics()
                .timer("onelog.storage.checkpoint")
                .count())
        .isBetween(minCount, maxCount);
  }

  @Test
  void shouldWriteNothingWhileIdle() {
    appendDurably(1);
    fixture.runUntilIdle();
    disk.losePowerAfter(0);

    fixture.getSimulator().runFor(Duration.ofMinutes(1));

    assertThat(fixture.getProcess().isAlive()).isTrue();
  }

  @Test
  void shouldNotCountLargeEntriesThatWereTruncatedAfterRestart() {
    TestEntry.createSequence(1, 1, 0, 200, 1).forEach(entry -> log.append(entry.encode()));
    long expectedBytes = log.getSizeBytes();
    appendDurably(MANY_ENTRIES);
    restart();

    log.truncateAfter(200, 200);

    assertThat(log.getSizeBytes()).isLessThanOrEqualTo(expectedBytes);
    assertThat(log.getSizeBytes())
        .isCloseTo(expectedBytes, within((long) StorageConfig.SMALL.indexIntervalBytes()));
  }

  @Test
  void shouldCountLargeEntriesBeforeTruncationOnceIndexIsLoaded() {
    appendDurably(20);
    long expectedBytes = log.getSizeBytes();
    long endOffset = log.getEndOffset();
    appendDurably(MANY_ENTRIES);
    restart();

    log.truncateAfter(20, endOffset);
    fixture.runUntilIdle();

    assertThat(log.getSizeBytes())
        .isBetween(expectedBytes - StorageConfig.SMALL.indexIntervalBytes(), expectedBytes);
  }

  @Test
  void shouldNotCountTruncatedEntriesOfRepairedSegment() {
    appendDurably(5);
    long expectedBytes = log.getSizeBytes();
    long endOffset = log.getEndOffset();
    appendDurably(10);
    assertThat(
            fixture.<Boolean>awaitResult(done -> log.repair(encodeEntries(3, 1), adaptWrite(done))))
        .isTrue();

    log.truncateAfter(5, endOffset);

    assertThat(log.getSizeBytes()).isBetween(1L, expectedBytes);
  }

  private void appendEntries(int count) {
    TestEntry.createSequence(1, log.getLastIndex() + 1, log.getEndOffset(), count, PAYLOAD_BYTES)
        .forEach(entry -> log.append(entry.encode()));
  }

  private void appendDurably(int count) {
    appendEntries(count);
    store.sync();
    fixture.runUntil(() -> log.getDurableIndex() == log.getLastIndex());
  }

  /** A frame of one entry takes three sectors. */
  private void flipBitInSecondFrame() {
    disk.flipBit(DataPaths.WAL, 8 * 4 * SimulatedDisk.SECTOR_BYTES);
  }

  private ReadResult readEntry(long index) {
    return fixture.awaitResult(
        done -> log.readByIndex(index, 0, IoClass.HISTORICAL, adaptRead(done)));
  }

  private static ByteBuffer encodeEntries(long firstIndex, int count) {
    return TestEntry.encodeAll(
        TestEntry.createSequence(1, firstIndex, firstIndex - 1, count, PAYLOAD_BYTES));
  }
}
