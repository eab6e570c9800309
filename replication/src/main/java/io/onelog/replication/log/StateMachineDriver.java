package io.onelog.replication.log;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.SlicedTask;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a state machine at the end of its log. After a restart or a truncation it restores the
 * snapshot and replays in the background, while the log goes on accepting entries.
 *
 * <p>A snapshot from the leader may lie beyond the log's end. The state then waits until the log
 * holds the snapshot's own entry, so that entries of an abandoned epoch are never applied to it.
 */
public final class StateMachineDriver {
  private enum Phase {
    /** The snapshot is being read, or the driver is closed. */
    UNLOADED,
    /** The snapshot is being decoded, or the entries after it are being read or applied. */
    REPLAYING,
    /** The state is valid, and the next entry is applied when it is appended. */
    FOLLOWING_LOG,
    /** The last attempt failed and is repeated after a delay. */
    FAILED
  }

  private final ReplicationContext context;
  private final ShardLog log;
  private final ShardStateMachine stateMachine;
  private final RemoteTier remoteTier;
  private final LogRepairer repairer;
  private final Runnable progressListener;
  private Phase phase = Phase.UNLOADED;

  /** Raised to make the callbacks of an abandoned attempt do nothing. */
  private int attempt;

  /** The index at which a running {@link #rebuildState} stores its snapshot. */
  private long rebuildIndex = ShardLog.NO_INDEX;

  private boolean hasSkippedChanges;
  private long failedAtNanos;
  private boolean stateLost;
  private long appliedIndex;
  private int appliedEpoch;
  private long appliedBytes;
  private long logStartOffset;
  private long logStartIndex;
  private long committedLogStartOffset;
  private UnreportedDeletions unreportedDeletions = UnreportedDeletions.EMPTY;

  /** A lower bound of the log start offset in the stored snapshot. */
  private long snapshotLogStartOffset;

  StateMachineDriver(
      ReplicationContext context,
      ShardLog log,
      ShardStateMachine stateMachine,
      RemoteTier remoteTier,
      LogRepairer repairer,
      Runnable progressListener) {
    this.context = context;
    this.log = log;
    this.stateMachine = stateMachine;
    this.remoteTier = remoteTier;
    this.repairer = repairer;
    this.progressListener = progressListener;
  }

  public ShardStateMachine getStateMachine() {
    return stateMachine;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the state reflects exactly the whole log. */
  public boolean isCurrent() {
    return phase == Phase.FOLLOWING_LOG
        && appliedIndex == log.getLastIndex()
        && appliedEpoch == log.getLastEpoch();
  }

  /** Returns whether the state cannot be rebuilt from this disk, even with repairs from peers. */
  public boolean isStateLost() {
    return stateLost;
  }

  /** Returns the total length of the entries that have been applied, replays included. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns the greatest start offset among the applied entries. */
  public long getAppliedLogStartOffset() {
    return logStartOffset;
  }

  /** Returns those of the last applied log-start entry. */
  public UnreportedDeletions getUnreportedDeletions() {
    return unreportedDeletions;
  }

  /** Returns the greatest start offset among the applied entries that are known committed. */
  long getCommittedLogStartOffset() {
    if (logStartIndex <= log.getCommitIndex()) {
      committedLogStartOffset = Math.max(committedLogStartOffset, logStartOffset);
    }
    return committedLogStartOffset;
  }

  /** Returns the last entry that neither a running nor a future replay needs. */
  long getLastDeletableIndex() {
    return phase == Phase.FOLLOWING_LOG ? log.getSnapshotIndex() : 0;
  }

  /**
   * Returns the offset up to which segments may be deleted. Compaction's originals stay until the
   * snapshot includes their removal, so that no single entry holds the only reference to the
   * copies.
   */
  long getDeletableEndOffset() {
    return phase == Phase.FOLLOWING_LOG && stateMachine.getRetentionPolicy().keepsCompactedRecords()
        ? snapshotLogStartOffset
        : Long.MAX_VALUE;
  }

  /**
   * Applies as much of the committed log start {@code offset} as the state's copies allow. A
   * follower with a full disk needs the space before it can receive the log-start entry.
   */
  void adoptLogStart(long offset) {
    if (isCurrent()
        && stateMachine.getRetentionPolicy().getCompactionIndex() <= log.getCommitIndex()) {
      logStartOffset =
          Math.max(
              logStartOffset,
              Math.min(offset, stateMachine.getRetentionPolicy().getCompactedEndOffset()));
    }
  }

  void setSnapshotLogStartOffset(long offset) {
    snapshotLogStartOffset = offset;
  }

  /** Rebuilds the state from the stored snapshot and the entries after it. */
  public void restoreState() {
    int startedAttempt = ++attempt;
    phase = Phase.UNLOADED;
    context.getRestoringShards().add(log.getShardId());
    log.readSnapshot(
        stored -> {
          if (startedAttempt == attempt) {
            onSnapshotRead(stored);
          }
        });
  }

  private void onSnapshotRead(@Nullable Snapshot stored) {
    ShardSnapshot snapshot = stored == null ? ShardSnapshot.INITIAL : ShardSnapshot.decode(stored);
    hasSkippedChanges = snapshot.getIndex() + 1 < log.getFirstIndex();
    if (!hasSkippedChanges) {
      loadSnapshot(snapshot);
    } else if (isRebuilding()) {
      loadSnapshot(ShardSnapshot.createEmpty(log));
    } else {
      failAttempt(true);
    }
  }

  /**
   * Stores the best remaining state as of entry {@code index}, after an accepted loss: the current
   * one, or else one built from what is left of the snapshot and the entries. That entry counts as
   * committed from then on. At least one must follow it, and none of those may change the state.
   */
  public void rebuildState(long index) {
    if (!isCurrent()) {
      startRebuild(index);
      return;
    }
    int startedAttempt = attempt;
    log.readByIndex(
        index + 1,
        1,
        IoClass.REDELIVERY,
        new ReadCallback() {
          @Override
          public void onEntries(ByteBuffer entries) {
            if (startedAttempt == attempt && log.getCommitIndex() <= index) {
              storeRebuiltState(new Entry().wrap(entries, entries.position()));
            }
          }

          @Override
          public void onNotFound() {}

          @Override
          public void onDamaged(long firstIndex, long lastIndex) {}
        });
  }

  private void startRebuild(long index) {
    rebuildIndex = index;
    restoreState();
  }

  public boolean isRebuilding() {
    return rebuildIndex != ShardLog.NO_INDEX;
  }

  /** Abandons a running {@link #rebuildState}. */
  public void cancelRebuild() {
    if (isRebuilding()) {
      startRebuild(ShardLog.NO_INDEX);
    }
  }

  /** Stores the state as that of the entry before {@code next}. */
  private void storeRebuiltState(Entry next) {
    rebuildIndex = ShardLog.NO_INDEX;
    long index = next.getIndex() - 1;
    long endOffset = next.getBaseOffset();
    // The LOG_START entry for the deleted segments may have been lost.
    logStartOffset = Math.max(logStartOffset, remoteTier.getFirstOffset());
    WireWriter output =
        ShardSnapshot.beginEncoding(
            log.getEpochAt(index),
            endOffset,
            logStartOffset,
            remoteTier.getIndex(),
            unreportedDeletions);
    log.setCommitPoint(index, endOffset);
    stateMachine.getLossRecovery().onEntriesLost();
    int startedAttempt = attempt;
    log.writeSnapshot(
        new Snapshot(index, output.writeRaw(stateMachine.takeSnapshot()).toByteArray()),
        isWritten -> {
          if (!isWritten && startedAttempt == attempt) {
            restoreState();
          }
        });
  }

  /** Replaces the state with {@code snapshot}, which the log must reach back to. */
  public void loadLeaderSnapshot(ShardSnapshot snapshot) {
    // Otherwise each append that arrives during the decoding would request the snapshot again.
    stateLost = false;
    loadSnapshot(snapshot);
  }

  private void loadSnapshot(ShardSnapshot snapshot) {
    int startedAttempt = ++attempt;
    phase = Phase.REPLAYING;
    context.getRestoringShards().add(log.getShardId());
    SlicedTask restore = stateMachine.beginRestore(snapshot.getState());
    appliedIndex = snapshot.getIndex();
    appliedEpoch = snapshot.getEpoch();
    logStartOffset = snapshot.getLogStartOffset();
    snapshotLogStartOffset = logStartOffset;
    unreportedDeletions = snapshot.getUnreportedDeletions();
    remoteTier.setAppliedIndex(snapshot.getRemoteIndex());
    remoteTier.setStoredIndex(snapshot.getRemoteIndex());
    logStartIndex = appliedIndex;
    if (hasAppliedEntry()) {
      log.setCommitPoint(appliedIndex, snapshot.getEndOffset());
    }
    runAndContinueReplay(startedAttempt, restore, () -> {});
  }

  /**
   * Starts to encode the state, which must be {@linkplain #isCurrent current}. The last slice
   * passes the snapshot's parts and index to {@code callback}. One growing array would need up to
   * three times the memory.
   */
  SlicedTask beginSnapshot(ObjLongConsumer<List<byte[]>> callback) {
    long index = appliedIndex;
    List<byte[]> parts = new ArrayList<>();
    WireWriter output =
        ShardSnapshot.beginEncoding(
            appliedEpoch,
            log.getEndOffset(),
            logStartOffset,
            remoteTier.getIndex(),
            unreportedDeletions);
    int headerBytes = output.getSize();
    SlicedTask encoding = stateMachine.beginSnapshot(output);
    return sliceBytes -> {
      boolean isComplete = encoding.runSlice(sliceBytes);
      ByteBuffer encoded = output.getView().position(parts.isEmpty() ? 0 : headerBytes);
      parts.add(new WireReader(encoded).readBytes(encoded.remaining()));
      output.truncate(headerBytes);
      if (isComplete) {
        callback.accept(parts, index);
      }
      return isComplete;
    };
  }

  /**
   * Applies {@code entries}, which are borrowed and have just joined the log, if the state has
   * reached them. {@code callback} runs, possibly during this call, once they need no more work.
   */
  public void applyChunk(ByteBuffer entries, Runnable callback) {
    EntryCursor cursor = new EntryCursor(entries);
    while (cursor.advance()) {
      if (isNextEntry(cursor.getEntry())) {
        phase = Phase.REPLAYING;
        runAndContinueReplay(attempt, new ChunkReplay(cursor.sliceRemaining()), callback);
        return;
      }
    }
    callback.run();
  }

  /** Applies {@code entry}, which has just joined the log, if the state has reached it. */
  public void applyIfNext(Entry entry) {
    if (isNextEntry(entry)) {
      applyEntry(entry);
    }
  }

  /** Counts {@code entry} as applied. */
  void markApplied(Entry entry) {
    checkInvariant(
        entry.getIndex() == appliedIndex + 1,
        "index=%d does not follow appliedIndex=%d, shardId=%s",
        entry.getIndex(),
        appliedIndex,
        log.getShardId());
    appliedIndex++;
    appliedEpoch = entry.getEpoch();
    appliedBytes += entry.getLength();
  }

  /** Removes the effect of the entries after {@code index}, which the log no longer holds. */
  void rollBackTo(long index) {
    if (logStartIndex > index) {
      logStartOffset = 0;
    }
    if (phase == Phase.REPLAYING || (phase == Phase.FOLLOWING_LOG && appliedIndex > index)) {
      restoreState();
    }
  }

  /** Repeats a failed attempt when its delay has passed. */
  public void onTick() {
    if (phase == Phase.FAILED && context.isResponseOverdue(failedAtNanos)) {
      restoreState();
    }
  }

  void close() {
    attempt++;
    phase = Phase.UNLOADED;
    context.getRestoringShards().remove(log.getShardId());
    stateMachine.close();
  }

  private boolean isNextEntry(Entry entry) {
    return phase == Phase.FOLLOWING_LOG
        && entry.getIndex() == appliedIndex + 1
        && hasAppliedEntry();
  }

  /** Runs {@code callback} at the end of {@code task}, also if its attempt was abandoned. */
  private void runAndContinueReplay(int startedAttempt, SlicedTask task, Runnable callback) {
    context
        .getSlices()
        .startTask(
            sliceBytes -> {
              if (startedAttempt == attempt) {
                if (!task.runSlice(sliceBytes)) {
                  return false;
                }
                if (startedAttempt == attempt) {
                  continueReplay();
                }
              }
              callback.run();
              return true;
            });
  }

  private boolean hasAppliedEntry() {
    return appliedIndex <= log.getLastIndex() && log.getEpochAt(appliedIndex) == appliedEpoch;
  }

  private void applyEntry(Entry entry) {
    if (isRebuilding() && appliedIndex >= rebuildIndex) {
      storeRebuiltState(entry);
    }
    if (entry.getType() == EntryType.LOST && !isRebuilding()) {
      // Only a snapshot from after this entry gives the state that the other replicas have.
      attempt++;
      failAttempt(true);
      return;
    }
    markApplied(entry);
    hasSkippedChanges |= entry.getType() == EntryType.LOST;
    if (entry.getType() == EntryType.DATA) {
      if (!isRebuilding()
          || !hasSkippedChanges
          || stateMachine.getLossRecovery().toleratesLostEntries()) {
        stateMachine.apply(entry);
      }
    } else if (entry.getType() == EntryType.REMOTE_INDEX) {
      remoteTier.setAppliedIndex(RemoteIndex.decode(entry.sliceState()));
    } else if (entry.getType() == EntryType.LOG_START && !mayDependOnLostPass(entry)) {
      committedLogStartOffset = getCommittedLogStartOffset();
      ByteBuffer state = entry.sliceState();
      logStartOffset = Math.max(logStartOffset, state.getLong());
      unreportedDeletions =
          state.hasRemaining() ? UnreportedDeletions.decode(state) : UnreportedDeletions.EMPTY;
      logStartIndex = appliedIndex;
    }
  }

  /** Such a {@code logStartEntry} is ignored: the originals remain, while copies may be lost. */
  private boolean mayDependOnLostPass(Entry logStartEntry) {
    return isRebuilding()
        && hasSkippedChanges
        && logStartEntry.getIndex() > log.getSnapshotIndex()
        && stateMachine.getRetentionPolicy().keepsCompactedRecords();
  }

  private void continueReplay() {
    if (appliedIndex < log.getLastIndex() && hasAppliedEntry()) {
      phase = Phase.REPLAYING;
      int chunkBytes = context.getLimits().chunkBytes();
      log.readByIndex(appliedIndex + 1, chunkBytes, IoClass.REDELIVERY, new ReplayRead(attempt));
    } else {
      phase = Phase.FOLLOWING_LOG;
      stateLost = false;
      context.getRestoringShards().remove(log.getShardId());
      progressListener.run();
    }
  }

  private void failAttempt(boolean isPermanent) {
    phase = Phase.FAILED;
    failedAtNanos = context.getTickNanos();
    stateLost |= isPermanent;
    context.getRestoringShards().remove(log.getShardId());
  }

  /** Applies entries that are borrowed for its first slice. Only their state bytes cost time. */
  private final class ChunkReplay implements SlicedTask {
    private ByteBuffer entries;
    private boolean borrowed = true;

    ChunkReplay(ByteBuffer entries) {
      this.entries = entries;
    }

    @Override
    public boolean runSlice(int sliceBytes) {
      long stateBytes = 0;
      for (EntryCursor cursor = new EntryCursor(entries);
          phase != Phase.FAILED && cursor.advance(); ) {
        if (stateBytes >= sliceBytes) {
          ByteBuffer rest = cursor.sliceRemaining();
          entries = borrowed ? ByteBuffer.allocate(rest.remaining()).put(rest).flip() : rest;
          borrowed = false;
          return false;
        }
        stateBytes += cursor.getEntry().sliceState().remaining();
        applyEntry(cursor.getEntry());
      }
      return true;
    }
  }

  private final class ReplayRead implements ReadCallback {
    private final int startedAttempt;

    ReplayRead(int startedAttempt) {
      this.startedAttempt = startedAttempt;
    }

    @Override
    public void onEntries(ByteBuffer entries) {
      if (startedAttempt == attempt) {
        runAndContinueReplay(attempt, new ChunkReplay(entries), () -> {});
      }
    }

    @Override
    public void onNotFound() {
      if (startedAttempt == attempt) {
        failAttempt(false);
      }
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      if (startedAttempt == attempt) {
        repairer.repairEntries(firstIndex, lastIndex, this::onRepairEnded);
      }
    }

    private void onRepairEnded(LogRepairer.Outcome outcome) {
      if (startedAttempt != attempt) {
        return;
      }
      if (outcome == LogRepairer.Outcome.REPAIRED) {
        continueReplay();
      } else {
        failAttempt(outcome == LogRepairer.Outcome.NO_COPY);
      }
    }
  }
}
