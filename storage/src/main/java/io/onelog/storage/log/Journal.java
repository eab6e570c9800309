package io.onelog.storage.log;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.storage.Entry;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.LogChange.SetCommitPoint;
import io.onelog.storage.log.Manifest.LogImage;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.segment.SegmentRun;
import io.onelog.storage.wal.TailCache;
import io.onelog.storage.wal.WalClient;
import io.onelog.storage.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only way to change one loop's {@link StoreState}: each change is appended to the write-ahead
 * log, then applied, and reported once it is durable.
 */
final class Journal {
  static final byte ENTRY_RECORD = 1;
  static final ShardId WHOLE_STORE = new ShardId(-1, -1);
  static final RecordCodec<LogChange> CODEC = RecordCodec.of(LogChange.class);
  private static final byte CHANGE_RECORD = 2;

  /** Under load, commit points ride every this many group commits, at no further sync. */
  private static final int SYNCS_PER_COMMIT_POINT = 16;

  /** One loop's logs at a checkpoint's position. The files of {@code runs} are retained. */
  record CheckpointPart(
      Journal journal, boolean damaged, List<LogImage> images, List<SegmentRun> runs) {}

  private record LogEnd(long walEnd, LogState log, long lastIndex, int truncationCount) {}

  private record DurableAction(long walEnd, Runnable action) {}

  private final StoreLoop loop;
  private final SharedJournal shared;
  private final WriteAheadLog wal;
  private final WalClient client;
  private final StoreState state;
  private final Consumer<List<LogState>> onLogsDurable;
  private final ArrayDeque<LogEnd> pendingEnds = new ArrayDeque<>();
  private final ArrayDeque<DurableAction> pendingActions = new ArrayDeque<>();
  private final List<LogState> unwrittenCommitPoints = new ArrayList<>();
  private final List<LogState> durableLogs = new ArrayList<>();
  private @Nullable CheckpointPart earlyCheckpointPart;
  private int syncsSinceCommitPoints;

  Journal(
      StoreLoop loop,
      SharedJournal shared,
      StorageConfig config,
      long maxIndexBytes,
      Consumer<List<LogState>> onLogsDurable) {
    this.loop = loop;
    this.shared = shared;
    this.onLogsDurable = onLogsDurable;
    wal = shared.getWal();
    client = wal.addClient(loop, this::reportDurableChanges);
    Disk disk = loop.getDisk();
    SegmentFiles files =
        new SegmentFiles(
            shared.getFileIds(), maxIndexBytes, this::runWhenDurable, disk::deleteFile);
    state = new StoreState(files, config, path -> runWhenDurable(() -> disk.deleteFile(path)));
  }

  /** Declares that all of the recovered state is durable. */
  void completeRecovery() {
    for (LogState log : state.getLogs()) {
      log.getDurability().raiseTo(log.getLastIndex(), log.getDurability().getTruncationCount());
    }
    loop.execute(this::reportDurableChanges);
  }

  StoreLoop getLoop() {
    return loop;
  }

  StoreState getState() {
    return state;
  }

  TailCache getCache() {
    return client;
  }

  void appendEntry(LogState log, Entry entry) {
    log.append(
        entry,
        writeRecord(
            ENTRY_RECORD,
            log.getWalKey(),
            entry.getBuffer(),
            entry.getPosition(),
            entry.getLength()));
    addPendingEnd(log);
    shared.scheduleLazySync();
  }

  void applyChange(ShardId shardId, LogChange change) {
    writeChange(shardId, change);
    state.apply(shardId, change);
    LogState log = state.findLog(shardId);
    if (log != null) {
      addPendingEnd(log);
    }
    shared.scheduleLazySync();
  }

  /** Applies a commit point now, and writes the log's latest one by the next lazy sync. */
  void setCommitPoint(LogState log, long index, long offset) {
    log.setCommitPoint(index, offset);
    if (log.getDurability().setCommitPointUnwritten(true)) {
      unwrittenCommitPoints.add(log);
      shared.scheduleLazySync();
    }
  }

  /** Runs {@code action} once the change that has just been applied is durable. */
  void runWhenDurable(Runnable action) {
    pendingActions.add(new DurableAction(client.getEndPosition(), action));
  }

  void sync() {
    // The commit points lie after this position, so they cannot cause a sync of their own.
    long position = client.getEndPosition();
    if (++syncsSinceCommitPoints >= SYNCS_PER_COMMIT_POINT) {
      writeCommitPoints();
    }
    shared.requestSync(loop, position);
  }

  /** Also writes the commit points, and the empty frame that may be open. */
  void syncLazily() {
    writeCommitPoints();
    shared.requestSync(loop, wal.getHead());
  }

  /** Returns the state at the position of the running checkpoint. Each checkpoint asks once. */
  CheckpointPart takeCheckpointPart() {
    CheckpointPart part =
        earlyCheckpointPart == null ? captureCheckpointPart() : earlyCheckpointPart;
    earlyCheckpointPart = null;
    return part;
  }

  void trimMemory() {
    state.getFiles().trimMemory(wal.getFirstCachedPosition());
  }

  private CheckpointPart captureCheckpointPart() {
    client.joinCheckpoint();
    SegmentFiles files = state.getFiles();
    List<SegmentRun> runs =
        files.takeWalRuns(wal.getBuffer(), loop.getDisk().getFileSystem().getBlockSize());
    runs.forEach(run -> files.retain(run.file()));
    return new CheckpointPart(this, state.isDamaged(), state.createImages(), runs);
  }

  private long writeRecord(byte kind, long key, ByteBuffer source, int start, int length) {
    long position = client.append(kind, key, source, start, length);
    if (client.hasPassedCheckpoint()) {
      // The record is not applied yet, so the state is still that at the checkpoint's position.
      earlyCheckpointPart = captureCheckpointPart();
    }
    return position;
  }

  private void writeChange(ShardId shardId, LogChange change) {
    byte[] payload = CODEC.encode(change);
    writeRecord(CHANGE_RECORD, shardId.toLong(), ByteBuffer.wrap(payload), 0, payload.length);
  }

  private void writeCommitPoints() {
    syncsSinceCommitPoints = 0;
    for (LogState log : unwrittenCommitPoints) {
      log.getDurability().setCommitPointUnwritten(false);
      if (!log.isDeleted()) {
        writeChange(
            log.getShardId(), new SetCommitPoint(log.getCommitIndex(), log.getCommitOffset()));
      }
    }
    unwrittenCommitPoints.clear();
  }

  private void addPendingEnd(LogState log) {
    pendingEnds.add(
        new LogEnd(
            client.getEndPosition(),
            log,
            log.getLastIndex(),
            log.getDurability().getTruncationCount()));
  }

  private void reportDurableChanges() {
    long position = wal.getDurablePosition();
    durableLogs.clear();
    if (!pendingEnds.isEmpty() && pendingEnds.getFirst().walEnd <= position) {
      shared.requireSuccessorFrames();
    }
    while (!pendingEnds.isEmpty() && pendingEnds.getFirst().walEnd <= position) {
      LogEnd end = pendingEnds.removeFirst();
      Durability durability = end.log.getDurability();
      if (durability.raiseTo(end.lastIndex, end.truncationCount)
          && durability.markReported(position)) {
        durableLogs.add(end.log);
      }
    }
    if (!durableLogs.isEmpty()) {
      onLogsDurable.accept(durableLogs);
    }
    while (!pendingActions.isEmpty() && pendingActions.getFirst().walEnd <= position) {
      pendingActions.removeFirst().action.run();
    }
  }
}
