package io.onelog.storage.log;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.storage.Entry;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.LogChange.SetCommitPoint;
import io.onelog.storage.log.LogChange.SetStoreDamage;
import io.onelog.storage.segment.SegmentFiles;
import io.onelog.storage.wal.WalBuffer;
import io.onelog.storage.wal.WalFile;
import io.onelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The only way to change the {@link StoreState}: each change is appended to the write-ahead log,
 * then applied, and reported once its frame is durable.
 */
final class Journal implements WriteAheadLog.Listener {
  private static final byte ENTRY_RECORD = 1;
  private static final byte CHANGE_RECORD = 2;
  private static final ShardId WHOLE_STORE = new ShardId(-1, -1);
  private static final RecordCodec<LogChange> CODEC = RecordCodec.of(LogChange.class);

  /**
   * Damage to a frame looks like a tear until a later frame says that it was durable. So an idle
   * log follows its last change with this many more syncs, of empty frames if need be.
   */
  private static final int SUCCESSOR_COUNT = 2;

  /** Under load, commit points ride every this many group commits, at no further sync. */
  private static final int SYNCS_PER_COMMIT_POINT = 16;

  private record LogEnd(LogState log, long lastIndex, int truncationCount) {}

  private record FrameEffects(long endPosition, List<LogEnd> logEnds, List<Runnable> actions) {}

  private final Disk disk;
  private final StorageConfig config;
  private final WriteAheadLog wal;
  private final StoreState state;
  private final CommitLatency latency;
  private final Checkpointer checkpointer;
  private final Consumer<List<LogState>> onLogsDurable;
  private final List<LogState> openFrameLogs = new ArrayList<>();
  private final List<Runnable> openFrameActions = new ArrayList<>();
  private final ArrayDeque<FrameEffects> closedFrames = new ArrayDeque<>();
  private final List<LogState> unwrittenCommitPoints = new ArrayList<>();
  private final List<LogState> durableLogs = new ArrayList<>();
  private boolean lazySyncScheduled;
  private int syncsSinceCommitPoints;

  private int missingSuccessorCount;

  Journal(
      Environment environment,
      Disk disk,
      StorageConfig config,
      WalFile walFile,
      Consumer<List<LogState>> onLogsDurable) {
    this.disk = disk;
    this.config = config;
    this.onLogsDurable = onLogsDurable;
    wal = new WriteAheadLog(walFile, disk.createExecutor("wal"), this);
    SegmentFiles files =
        new SegmentFiles(
            walFile.getNextGeneration(),
            config.maxIndexBytes(),
            this::runWhenDurable,
            disk::deleteFile);
    state = new StoreState(files, config, path -> runWhenDurable(() -> disk.deleteFile(path)));
    latency = new CommitLatency(environment, config.slowCommitThreshold());
    checkpointer = new Checkpointer(environment, disk, config, wal, state);
  }

  /** Rebuilds the state. With {@code walDamaged}, it records that durably before it returns. */
  void recover(Manifest manifest, boolean walDamaged) throws IOException {
    state.restoreManifest(manifest);
    wal.replay(createReplayHandler(state));
    for (LogState log : state.getLogs()) {
      log.getDurability().raiseTo(log.getLastIndex(), log.getDurability().getTruncationCount());
    }
    if (walDamaged) {
      // Alone in a one-block frame, which cannot overwrite the later frames that prove the damage.
      setStoreDamaged(true);
      wal.syncAtStartup();
    }
    missingSuccessorCount = SUCCESSOR_COUNT;
    scheduleLazySync();
  }

  /** Returns a handler that applies recovered records to {@code state}. */
  static WalBuffer.RecordHandler createReplayHandler(StoreState state) {
    Entry entry = new Entry();
    return (position, kind, key, payload) -> {
      if (kind == ENTRY_RECORD) {
        state.getLog(ShardId.fromLong(key)).append(entry.wrap(payload, 0), position);
      } else {
        state.apply(ShardId.fromLong(key), CODEC.decode(payload));
      }
    };
  }

  StoreState getState() {
    return state;
  }

  WriteAheadLog getWal() {
    return wal;
  }

  CommitLatency getLatency() {
    return latency;
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  void appendEntry(LogState log, Entry entry) {
    long key = log.getShardId().toLong();
    log.append(
        entry,
        wal.append(ENTRY_RECORD, key, entry.getBuffer(), entry.getPosition(), entry.getLength()));
    addToOpenFrame(log);
  }

  void applyChange(ShardId shardId, LogChange change) {
    writeChange(shardId, change);
    state.apply(shardId, change);
    LogState log = state.findLog(shardId);
    if (log != null) {
      addToOpenFrame(log);
    }
    scheduleLazySync();
  }

  void setStoreDamaged(boolean damaged) {
    applyChange(WHOLE_STORE, new SetStoreDamage(damaged));
  }

  /** Applies a commit point now, and writes the log's latest one by the next lazy sync. */
  void setCommitPoint(LogState log, long index, long offset) {
    log.setCommitPoint(index, offset);
    if (log.getDurability().setCommitPointUnwritten(true)) {
      unwrittenCommitPoints.add(log);
      scheduleLazySync();
    }
  }

  /** Runs {@code action} once the change that has just been applied is durable. */
  void runWhenDurable(Runnable action) {
    openFrameActions.add(action);
  }

  void sync() {
    if (disk.isInService()) {
      if (++syncsSinceCommitPoints >= SYNCS_PER_COMMIT_POINT) {
        writeCommitPoints();
      }

      wal.sync();
      checkpointer.startIfDue();
    }
  }

  @Override
  public void onFrameClosed(long endPosition) {
    List<LogEnd> logEnds = new ArrayList<>(openFrameLogs.size());
    for (LogState log : openFrameLogs) {
      log.getDurability().setInOpenFrame(false);
      logEnds.add(new LogEnd(log, log.getLastIndex(), log.getDurability().getTruncationCount()));
    }
    closedFrames.add(new FrameEffects(endPosition, logEnds, List.copyOf(openFrameActions)));
    openFrameLogs.clear();
    openFrameActions.clear();
  }

  @Override
  public void onSyncStarted() {
    latency.recordSyncStart();
  }

  @Override
  public void onDurable(long position) {
    latency.recordSyncEnd(position);
    missingSuccessorCount = Math.max(0, missingSuccessorCount - 1);
    while (!closedFrames.isEmpty() && closedFrames.getFirst().endPosition <= position) {
      FrameEffects frame = closedFrames.removeFirst();
      if (!frame.logEnds.isEmpty()) {
        missingSuccessorCount = SUCCESSOR_COUNT;
      }
      reportDurableLogs(frame.logEnds);
      frame.actions.forEach(Runnable::run);
    }
    if (missingSuccessorCount > 0) {
      scheduleLazySync();
    }
    checkpointer.startIfDue();
  }

  @Override
  public void onFailure(IOException cause) {
    disk.fail(cause);
  }

  private void reportDurableLogs(List<LogEnd> logEnds) {
    durableLogs.clear();
    for (LogEnd end : logEnds) {
      if (end.log.getDurability().raiseTo(end.lastIndex, end.truncationCount)) {
        durableLogs.add(end.log);
      }
    }
    if (!durableLogs.isEmpty()) {
      onLogsDurable.accept(durableLogs);
    }
  }

  private void addToOpenFrame(LogState log) {
    if (log.getDurability().setInOpenFrame(true)) {
      openFrameLogs.add(log);
      scheduleLazySync();
    }
  }

  private void writeChange(ShardId shardId, LogChange change) {
    byte[] payload = CODEC.encode(change);
    wal.append(CHANGE_RECORD, shardId.toLong(), ByteBuffer.wrap(payload), 0, payload.length);
  }

  private void scheduleLazySync() {
    if (!lazySyncScheduled) {
      lazySyncScheduled = true;
      disk.schedule(config.lazySyncDelay(), this::syncLazily);
    }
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

  private void syncLazily() {
    lazySyncScheduled = false;
    writeCommitPoints();
    if (missingSuccessorCount > 0) {
      wal.appendEmptyFrame();
    }
    sync();
  }
}
