package io.onelog.storage.log;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.LogChange.SetStoreDamage;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.wal.WalFile;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * What the {@link Journal}s of all loops have in common: the write-ahead log, and the decisions
 * when to sync it and when to start a checkpoint. It is thread-safe, and its timer runs on the main
 * loop.
 */
final class SharedJournal implements WriteAheadLog.Listener {
  /**
   * Damage to a frame looks like a tear until a later frame says that it was durable. So an idle
   * log follows its last change with this many more syncs, of empty frames if need be.
   */
  private static final int SUCCESSOR_COUNT = 2;

  private final StoreLoop mainLoop;
  private final Disk disk;
  private final Duration lazySyncDelay;
  private final WriteAheadLog wal;
  private final LongSupplier fileIds;
  private final CommitLatency latency;
  private final Checkpointer checkpointer;
  private final List<Journal> journals = new CopyOnWriteArrayList<>();
  private final AtomicBoolean lazySyncScheduled = new AtomicBoolean();
  private final AtomicInteger missingSuccessorCount = new AtomicInteger();

  /**
   * The loops that have not yet opened all logs which may have existed before the store's damage.
   */
  private final AtomicInteger damagedLoopCount = new AtomicInteger();

  SharedJournal(Environment environment, Disk disk, StorageConfig config, WalFile walFile) {
    this.disk = disk;
    mainLoop = new StoreLoop(environment.loop(), disk);
    lazySyncDelay = config.lazySyncDelay();
    IoExecutor executor = disk.createExecutor("wal");
    wal =
        new WriteAheadLog(
            walFile,
            (task, onSuccess) -> executor.submit(task, disk::runIfInService, onSuccess, disk::fail),
            this);
    fileIds = SegmentFiles.createFileIds(walFile.getNextGeneration());
    latency = new CommitLatency(environment, config.slowCommitThreshold());
    checkpointer = new Checkpointer(environment, mainLoop, config, wal, journals);
  }

  void addJournal(Journal journal) {
    journals.add(journal);
  }

  /** Rebuilds all states. With {@code walDamaged}, it records that durably before it returns. */
  void recover(Manifest manifest, boolean walDamaged, ToIntFunction<ShardId> getLoopIndex)
      throws IOException {
    List<StoreState> states = journals.stream().map(Journal::getState).toList();
    Recovery recovery = new Recovery(states, getLoopIndex);
    recovery.restoreManifest(manifest);
    wal.replay(recovery);
    Set<String> usedPaths = new HashSet<>();
    states.forEach(state -> usedPaths.addAll(state.collectRecoveredPaths()));
    StoreFiles.checkShardFiles(disk.getFileSystem(), usedPaths);
    if (walDamaged) {
      // Alone in a one-block frame, which cannot overwrite the later frames that prove the damage.
      journals.getFirst().applyChange(Journal.WHOLE_STORE, new SetStoreDamage(true));
      wal.syncAtStartup();
      recovery.setStoreDamaged(true);
    }
    damagedLoopCount.set(states.getFirst().isDamaged() ? states.size() : 0);
    StoreFiles.deleteUnusedFiles(disk.getFileSystem(), usedPaths);
    StoreFiles.markMissingSegments(disk.getFileSystem(), states);
    journals.forEach(Journal::completeRecovery);
    requireSuccessorFrames();
  }

  void startLoops() {
    mainLoop.start();
    journals.forEach(journal -> journal.getLoop().start());
  }

  WriteAheadLog getWal() {
    return wal;
  }

  LongSupplier getFileIds() {
    return fileIds;
  }

  CommitLatency getLatency() {
    return latency;
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  /**
   * Clears the flag of one loop. The stored flag is cleared by the last loop, after the records of
   * all others.
   */
  void clearDamaged(Journal journal) {
    journal.getState().clearDamaged();
    if (damagedLoopCount.decrementAndGet() == 0) {
      journal.applyChange(Journal.WHOLE_STORE, new SetStoreDamage(false));
    }
  }

  /**
   * Makes the records before {@code position} durable. With several loops, the sync starts after
   * the cycles of all loops on the thread of {@code loop}, so that it includes their records.
   */
  void requestSync(StoreLoop loop, long position) {
    if (!disk.isInService()) {
      return;
    }
    if (journals.size() == 1) {
      wal.sync(position);
    } else {
      loop.getEventLoop().executeAfterAllCycles(() -> wal.sync(position));
    }
    checkpointer.startIfDue();
  }

  /** Ensures that all changes and commit points so far are synced within {@code lazySyncDelay}. */
  void scheduleLazySync() {
    if (!lazySyncScheduled.get() && lazySyncScheduled.compareAndSet(false, true)) {
      mainLoop.execute(() -> mainLoop.schedule(lazySyncDelay, this::syncLazily));
    }
  }

  /** Declares that a change to a log has just become durable. */
  void requireSuccessorFrames() {
    missingSuccessorCount.set(SUCCESSOR_COUNT);
    scheduleLazySync();
  }

  @Override
  public void onSyncStarted() {
    latency.recordSyncStart();
  }

  @Override
  public void onDurable(long position) {
    latency.recordSyncEnd(position);
    if (missingSuccessorCount.updateAndGet(count -> Math.max(0, count - 1)) > 0) {
      scheduleLazySync();
    }
    checkpointer.startIfDue();
  }

  private void syncLazily() {
    lazySyncScheduled.set(false);
    if (missingSuccessorCount.get() > 0) {
      wal.appendEmptyFrame();
    }
    journals.forEach(journal -> journal.getLoop().execute(journal::syncLazily));
  }
}
