package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.EpochStart;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Applies the same random operations to a store and to its model. */
final class StoreWorkload {
  static final long MAX_TIMESTAMP = 1000;

  private static final int SHARD_COUNT = 4;
  private static final int KIB = 1024;

  private final SplittableRandom random;
  private final StoreModel model = new StoreModel();
  private final StoreFixture fixture;
  private final ReadChecker reads;
  private final Set<ShardLog> deletedLogs = new HashSet<>();
  private final Map<ShardId, Long> durableSnapshotIndexes = new HashMap<>();
  private final int maxLoopCount;
  private StorageConfig config;
  private LogStore store;
  private int epoch = 1;
  private long lastSnapshotIndex;

  StoreWorkload(long seed) {
    this(seed, 0);
  }

  /** Each boot draws up to {@code maxLoopCount} shard loops, which stall at random. */
  StoreWorkload(long seed, int maxLoopCount) {
    this.maxLoopCount = maxLoopCount;
    random = new SplittableRandom(seed);
    fixture = new StoreFixture(seed, model::recordDurable);
    reads = new ReadChecker(fixture, model, random);
    changeConfig();
  }

  StoreFixture getFixture() {
    return fixture;
  }

  LogStore getStore() {
    return store;
  }

  SplittableRandom getRandom() {
    return random;
  }

  /** Draws new sizes for the next boot. */
  void changeConfig() {
    config =
        StorageConfig.SMALL.withSizes(
            (16 << random.nextInt(3)) * KIB,
            (2L << random.nextInt(maxLoopCount == 0 ? 5 : 9)) * KIB);
  }

  /** Lets reads report damage and snapshots be missing from now on. */
  void expectDamage() {
    reads.expectDamage();
    durableSnapshotIndexes.clear();
  }

  /** Starts the store and checks that it has recovered to a state that the model allows. */
  void boot() {
    store = fixture.start(config, maxLoopCount == 0 ? 0 : 1 + random.nextInt(maxLoopCount));
    epoch++;
    reads.forgetPendingReads();
    model.matchRecovery(store);
    for (ShardId shardId : store.getShardIds()) {
      ShardLog log = store.openLog(shardId);
      assertThat(log.isDamaged()).isEqualTo(store.isDamaged());
      assertThat(log.getDurableIndex()).isEqualTo(log.getLastIndex());
      assertThat(log.getCommitIndex()).isBetween(log.getFirstIndex() - 1, log.getLastIndex());
      assertThat(log.getCommitOffset())
          .isEqualTo(model.getLog(shardId).getEndOffset(log.getCommitIndex()));
      assertThat(log.getSnapshotIndex())
          .isGreaterThanOrEqualTo(durableSnapshotIndexes.getOrDefault(shardId, 0L));
    }
  }

  /** Runs up to {@code stepCount} operations, and stops early if the process or the disk fails. */
  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount && isHealthy(); step++) {
      runStep();
      if (maxLoopCount > 0 && random.nextInt(10) == 0) {
        List<SimulatedLoop> loops = fixture.getLoops();
        loops.get(random.nextInt(loops.size())).setStalled(random.nextInt(3) == 0);
      }
    }
    fixture.getLoops().stream()
        .filter(SimulatedLoop::isStalled)
        .forEach(loop -> loop.setStalled(false));
  }

  boolean isHealthy() {
    return fixture.getProcess().isAlive() && fixture.getFailures().isEmpty();
  }

  /** Reads back everything, with no operation in flight. */
  void checkContents() {
    fixture.runUntilIdle();
    assertThat(reads.getPendingReadCount()).isZero();
    for (ShardId shardId : store.getShardIds()) {
      ShardLog log = store.openLog(shardId);
      assertThat(log.getDurableIndex()).isEqualTo(log.getLastIndex());
      reads.checkWholeLog(log);
      Snapshot snapshot = fixture.awaitResult(log::readSnapshot);
      if (snapshot != null || durableSnapshotIndexes.containsKey(shardId)) {
        assertThat(snapshot).isNotNull();
        assertThat(snapshot.state()).isEqualTo(createSnapshot(log.getSnapshotIndex()).state());
      }
    }
  }

  private void runStep() {
    ShardId shardId = new ShardId(1, random.nextInt(SHARD_COUNT));
    ShardLog log = store.openLog(shardId);
    if (!model.getLogs().containsKey(shardId)) {
      model.putLog(shardId, LogModel.EMPTY);
    }
    LogModel expected = model.getLog(shardId);
    assertThat(LogModel.Bounds.of(log)).isEqualTo(expected.getBounds());
    long index = random.nextLong(expected.firstIndex() - 1, expected.getLastIndex() + 1);
    int choice = random.nextInt(200);
    if (choice < 70) {
      append(log, random.nextInt(40) == 0 ? 50 : 1 + random.nextInt(4));
    } else if (choice < 95) {
      store.sync();
    } else if (choice < 135) {
      long maxMicros = random.nextInt(20) == 0 ? 300_000 : 2000;
      fixture.getSimulator().runFor(Duration.ofNanos(1000 * random.nextLong(maxMicros)));
    } else if (choice < 165) {
      reads.checkCachedReads(log);
      reads.startRandomRead(log, () -> deletedLogs.contains(log));
    } else if (choice < 175) {
      log.setCommitPoint(index, expected.getEndOffset(index));
    } else if (choice < 183) {
      appendBulk(log);
    } else {
      runRareStep(log, expected, index, choice - 183);
    }
  }

  private void runRareStep(ShardLog log, LogModel expected, long index, int choice) {
    ShardId shardId = log.getShardId();
    epoch++;
    switch (choice) {
      case 0, 1, 2, 3 -> {
        long newEnd = Math.max(index, expected.getLastIndex() - random.nextInt(60));
        log.truncateAfter(newEnd, expected.getEndOffset(newEnd));
        model.putLog(shardId, expected.truncateAfter(newEnd));
      }
      case 4, 5, 6 -> {
        log.deleteSegmentsBefore(index + 2);
        assertThat(log.getFirstIndex()).isLessThanOrEqualTo(index + 2);
        model.putLog(shardId, expected.deleteBefore(log.getFirstIndex()));
      }
      case 7, 8, 9 -> writeSnapshot(log);
      case 10, 11, 12 -> {
        long last = Math.min(expected.getLastIndex(), index + 1 + random.nextInt(20));
        if (index < last) {
          log.repair(TestEntry.encodeAll(expected.getRange(index + 1, last)), adaptWrite(_ -> {}));
        }
      }
      case 13 -> reset(log);
      case 14 -> {
        store.deleteLog(shardId);
        model.removeLog(shardId);
        deletedLogs.add(log);
        durableSnapshotIndexes.remove(shardId);
      }
      default ->
          log.getSegments()
              .forEach(
                  segment ->
                      assertThat(segment.endOffset())
                          .isEqualTo(expected.getEndOffset(segment.lastIndex())));
    }
  }

  private void append(ShardLog log, int count) {
    for (TestEntry entry : createEntries(log, count)) {
      log.append(entry.encode());
      model.append(log.getShardId(), List.of(entry));
      assertThat(log.readCached(entry.index(), new Entry())).isTrue();
    }
  }

  private void appendBulk(ShardLog log) {
    epoch++;
    List<TestEntry> entries = createEntries(log, 1 + random.nextInt(12));
    epoch++;
    log.appendBulk(
        TestEntry.encodeAll(entries),
        adaptWrite(
            appended -> {
              if (appended) {
                model.append(log.getShardId(), entries);
                if (random.nextBoolean()) {
                  appendBulk(log);
                }
              }
            }));
  }

  private void reset(ShardLog log) {
    LogModel empty =
        new LogModel(
            2 + random.nextInt(100),
            random.nextInt(100),
            List.of(new EpochStart(epoch++, 1, 0)),
            List.of());
    log.reset(empty.firstIndex(), empty.startOffset(), empty.epochs());
    model.putLog(log.getShardId(), empty);
  }

  private void writeSnapshot(ShardLog log) {
    Snapshot snapshot = createSnapshot(++lastSnapshotIndex);
    log.writeSnapshot(
        snapshot,
        durable -> {
          if (durable && !deletedLogs.contains(log)) {
            durableSnapshotIndexes.put(log.getShardId(), snapshot.index());
          }
        });
  }

  private List<TestEntry> createEntries(ShardLog log, int count) {
    List<TestEntry> entries = new ArrayList<>();
    long offset = log.getEndOffset();
    for (int i = 1; i <= count; i++) {
      int payloadBytes = random.nextInt(random.nextInt(30) == 0 ? 8000 : 400);
      entries.add(
          new TestEntry(
              epoch,
              log.getLastIndex() + i,
              offset,
              random.nextInt(4),
              random.nextLong(MAX_TIMESTAMP),
              payloadBytes));
      offset = entries.getLast().getEndOffset();
    }
    return entries;
  }

  private static Snapshot createSnapshot(long index) {
    return new Snapshot(index, ("state " + index).repeat(100).getBytes(UTF_8));
  }
}
