package io.onelog.replication.log;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import java.util.List;

/** A stored log together with the state, commit point and start offset that follow it. */
public final class ReplicaLog {
  private final ReplicationContext context;
  private final ShardLog storedLog;
  private final Runnable progressListener;
  private final ShardStateMachine stateMachine;
  private final RemoteTier remoteTier;
  private final LogRepairer repairer;
  private final StateMachineDriver driver;
  private final SnapshotWriter snapshotWriter;
  private long logStartOffset;
  private long lostIndex = ShardLog.NO_INDEX;

  /**
   * Creates the replica's log. {@link StateMachineDriver#restoreState} must follow.
   *
   * @param progressListener runs when the commit index rises or a replay reaches the log's end; it
   *     must defer its work
   */
  public ReplicaLog(
      ReplicationContext context,
      ShardLog storedLog,
      ShardStateMachine stateMachine,
      Runnable progressListener) {
    this.context = context;
    this.storedLog = storedLog;
    this.stateMachine = stateMachine;
    this.progressListener = progressListener;
    remoteTier = new RemoteTier(context, storedLog);
    repairer = new LogRepairer(context, storedLog, remoteTier);
    driver =
        new StateMachineDriver(
            context, storedLog, stateMachine, remoteTier, repairer, progressListener);
    snapshotWriter = new SnapshotWriter(context, storedLog, driver, remoteTier, repairer);
  }

  public ShardId getShardId() {
    return storedLog.getShardId();
  }

  /** Returns the stored log. Its entries and commit point are changed only through this class. */
  public ShardLog getStoredLog() {
    return storedLog;
  }

  public ShardStateMachine getStateMachine() {
    return stateMachine;
  }

  public StateMachineDriver getDriver() {
    return driver;
  }

  public RemoteTier getRemoteTier() {
    return remoteTier;
  }

  public LogRepairer getRepairer() {
    return repairer;
  }

  public SnapshotWriter getSnapshotWriter() {
    return snapshotWriter;
  }

  public long getLastIndex() {
    return storedLog.getLastIndex();
  }

  public long getCommitIndex() {
    return storedLog.getCommitIndex();
  }

  public long getCommitOffset() {
    return storedLog.getCommitOffset();
  }

  /** Returns whether the log holds, or once held, the entry with this index and epoch. */
  public boolean hasEntry(long index, int epoch) {
    return index <= getLastIndex() && storedLog.getEpochAt(index) == epoch;
  }

  /**
   * Returns an offset below which the records are deleted. Until the state is current, those below
   * the disk's first one may be in objects that the replica has yet to learn of.
   */
  public long getLogStartOffset() {
    long committedStart = Math.max(logStartOffset, driver.getCommittedLogStartOffset());
    long minOffset = driver.isCurrent() ? remoteTier.getFirstOffset() : 0;
    return Math.clamp(committedStart, minOffset, getCommitOffset());
  }

  /**
   * Records that the start offset {@code offset} is committed. It covers only the stored records,
   * because an accepted loss may give the later offsets to new ones.
   */
  public void advanceLogStart(long offset) {
    logStartOffset = Math.max(logStartOffset, Math.min(offset, storedLog.getEndOffset()));
  }

  /** Appends {@code entry} and applies it, unless the state is being replayed. */
  public void appendAndApply(Entry entry) {
    remoteTier.prepareAppend(entry);
    storedLog.append(entry);
    driver.applyIfNext(entry);
  }

  /** Appends a data entry whose effect the leader's state machine already has. */
  public void appendApplied(Entry entry) {
    storedLog.append(entry);
    driver.markApplied(entry);
  }

  /** Raises the commit point; a lower {@code index} is ignored. */
  public void commit(long index, long endOffset) {
    if (index > getCommitIndex()) {
      storedLog.setCommitPoint(index, endOffset);
      progressListener.run();
    }
  }

  /** Notes that entry {@code index} is damaged, and that no live peer has a copy. */
  public void markEntryLost(long index) {
    lostIndex = index;
  }

  public void clearLostEntry() {
    lostIndex = ShardLog.NO_INDEX;
  }

  /** Returns whether the log holds an entry that can be neither replicated nor committed. */
  public boolean hasLostUncommittedEntry() {
    return lostIndex > getCommitIndex() && lostIndex <= getLastIndex();
  }

  /** Removes the uncommitted entries after {@code index}, and their effect on the state. */
  public void truncateAfter(long index, long endOffset) {
    checkInvariant(
        index >= getCommitIndex(),
        "truncation to index=%d is below commitIndex=%d, shardId=%s",
        index,
        getCommitIndex(),
        getShardId());
    context.countEvent(ReplicationEvent.TRUNCATIONS);
    storedLog.truncateAfter(index, endOffset);
    clearLostEntry();
    snapshotWriter.discardPendingSnapshot();
    driver.rollBackTo(index);
  }

  /**
   * Deletes the segments that lie below {@code startOffset}, the snapshot and {@code
   * retainedIndex}, and asks for a snapshot if only the lack of one keeps a segment.
   */
  public void deleteObsoleteSegments(long startOffset, long retainedIndex) {
    driver.adoptLogStart(startOffset);
    long lastObsoleteIndex = findLastObsoleteIndex(startOffset, retainedIndex);
    long deletableEndOffset = driver.getDeletableEndOffset();
    long lastCoveredIndex =
        deletableEndOffset < startOffset
            ? findLastObsoleteIndex(deletableEndOffset, retainedIndex)
            : lastObsoleteIndex;
    if (lastObsoleteIndex > Math.min(lastCoveredIndex, storedLog.getSnapshotIndex())) {
      snapshotWriter.requestSnapshot();
    }
    long lastDeletedIndex = Math.min(lastCoveredIndex, driver.getLastDeletableIndex());
    if (lastDeletedIndex >= storedLog.getFirstIndex()) {
      storedLog.deleteSegmentsBefore(lastDeletedIndex + 1);
    }
  }

  /** As {@link #deleteObsoleteSegments}, for the uploaded segments that the disk need not keep. */
  public void evictUploadedSegments(StreamConfig config, long retainedIndex) {
    if (!driver.isCurrent()) {
      return;
    }
    long lastEvictableIndex =
        Math.min(remoteTier.findLastEvictableIndex(config, getLogStartOffset()), retainedIndex - 1);
    if (lastEvictableIndex > remoteTier.getLastStoredIndex()) {
      snapshotWriter.requestSnapshot();
    }
    long lastEvictedIndex =
        Math.min(Math.min(lastEvictableIndex, getCommitIndex()), remoteTier.getLastStoredIndex());
    if (lastEvictedIndex >= storedLog.getFirstIndex()) {
      long startOffset = Math.max(getLogStartOffset(), remoteTier.getIndex().startOffset());
      storedLog.deleteSegmentsBefore(lastEvictedIndex + 1);
      checkInvariant(
          getLogStartOffset() <= startOffset,
          "evicting up to index=%d has raised logStartOffset=%d, shardId=%s",
          lastEvictedIndex,
          startOffset,
          getShardId());
    }
  }

  /** The record at {@code startOffset} may refer to the entries without records that precede it. */
  public long findFirstKeptOffset(long startOffset) {
    return stateMachine.getRetentionPolicy().findFirstNeededOffset(startOffset) == startOffset - 1
        ? startOffset - 1
        : startOffset;
  }

  /** Returns whether neither the disk nor the object store holds entry {@code index} any longer. */
  public boolean isEntryDeleted(long index) {
    RemoteIndex remote = remoteTier.getIndex();
    return index < storedLog.getFirstIndex()
        && (index > remote.getLastIndex()
            || index < remote.ranges().getFirst().entries().firstIndex());
  }

  private long findLastObsoleteIndex(long logStart, long retainedIndex) {
    long startOffset = findFirstKeptOffset(logStart);
    long lastObsoleteIndex = 0;
    List<SegmentSummary> segments = storedLog.getSegments();
    for (SegmentSummary segment : segments) {
      // An open segment without records would otherwise cost a snapshot at every check.
      boolean isOpenWithoutRecords =
          segment.lastIndex() == getLastIndex() && segment.baseOffset() == segment.endOffset();
      if (segment.endOffset() > startOffset
          || segment.lastIndex() >= Math.min(retainedIndex, getCommitIndex() + 1)
          || isOpenWithoutRecords) {
        break;
      }
      lastObsoleteIndex = segment.lastIndex();
    }
    return lastObsoleteIndex;
  }

  /** Stops replay, repair and snapshots, and closes the state machine. */
  public void close() {
    snapshotWriter.discardPendingSnapshot();
    driver.close();
    repairer.close();
  }
}
