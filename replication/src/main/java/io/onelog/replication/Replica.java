package io.onelog.replication;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.time.AppendTime;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard. An <em>index</em> numbers entries, from 1. An <em>offset</em>
 * numbers records, from 0; end offsets are exclusive.
 */
public interface Replica extends RecordSource {

  /** The greatest leader epoch not above a requested one, and the offset at which it ends. */
  record EpochEnd(int epoch, long endOffset) {}

  ShardId getShardId();

  /** Returns the gate that decides which formats new entries and snapshots may use. */
  VersionGate getVersionGate();

  /** Returns the guard that this node's retention asks. */
  RetentionGuard getRetentionGuard();

  ShardStateMachine getStateMachine();

  /**
   * Returns whether the state machine has applied the whole log and the entry that set {@link
   * #getLogStartOffset}, as a ready leader's has. A follower may learn that offset before the
   * entry. An elected leader needs no such entry, because it has all that precede the offset.
   */
  boolean isStateCurrent();

  /** Returns the last entry that the state machine has, which shows the progress of a replay. */
  default long getAppliedIndex() {
    return getLastIndex();
  }

  /**
   * Returns whether this replica is a ready leader: see {@link
   * ShardStateMachine#onLeadershipAcquired}. A deposed leader may not know it yet.
   */
  boolean isLeader();

  /**
   * Returns whether new writes should be accepted: this is a ready leader with at least two
   * responsive in-sync replicas, the disks accept writes, uncommitted bytes are within their limit
   * and no handover is in progress. After a false result, {@link ShardStateMachine#onWritable}
   * signals the change.
   */
  boolean isWritable();

  /**
   * Like {@link #isWritable}, but ignores the limit on uncommitted bytes, which a healthy leader
   * reaches under load. It signals nothing.
   */
  boolean isAvailableForWrites();

  /**
   * Returns whether an operator's removal of state should be accepted. Unlike {@link #isWritable}
   * it holds on full disks, for which a removal is the remedy: its entry needs only the
   * preallocated write-ahead log, whose last part is kept for retention.
   */
  boolean isAvailableForRemovals();

  /** Returns the disk space that both this leader and an in-sync follower last had for records. */
  long getWritableBytes();

  /** Returns the greatest leader epoch that this replica knows. */
  int getLeaderEpoch();

  long getLastIndex();

  /** Returns the greatest index that this replica knows to be committed. */
  long getCommitIndex();

  /** Returns the offset of the next appended record. */
  long getEndOffset();

  /**
   * Makes the next commit round call {@link ShardStateMachine#flush}. It should be called for each
   * request, because the calls measure the node's load. Repeated calls are cheap.
   */
  void requestFlush();

  /**
   * As {@link #requestFlush}, but a busy node may choose a later round, which makes fewer and
   * larger entries. That round is at most {@code maxDelayNanos} and {@link
   * ReplicationConfig#maxFlushDeferral} away.
   */
  void requestDeferredFlush(long maxDelayNanos);

  /**
   * As {@link #requestDeferredFlush}, for a shard that has many small writes, none of them urgent.
   * A busy node waits for up to twice {@link ReplicationConfig#maxFlushDeferral}, whatever other
   * shards request.
   */
  default void requestBulkFlush() {
    requestDeferredFlush(Long.MAX_VALUE);
  }

  /**
   * Returns a detector that shares its rate with the node's other session shards, or other stream
   * shards.
   */
  default BulkWriteDetector createBulkWriteDetector() {
    return new BulkWriteDetector(null);
  }

  /**
   * As {@link #requestDeferredFlush}, for writers that do not wait for the commit before their next
   * write. A lightly loaded node defers these too, unless they are rare.
   */
  default void requestPeriodicFlush(long maxDelayNanos) {
    requestDeferredFlush(maxDelayNanos);
  }

  /**
   * Appends one data entry and returns its index. It requires {@link #isLeader} and never fails,
   * whatever {@link #isWritable} says. It calls nothing on the state machine.
   *
   * @param state the state changes; the remaining bytes are copied
   * @param records Kafka record batches whose offsets start at {@link #getEndOffset}; the remaining
   *     bytes are copied
   * @param maxTimestamp the greatest record timestamp, or -1 if {@code recordCount} is 0
   * @param appendTime the reading of the leader's clock on which the records' ages rest
   */
  long append(
      ByteBuffer state,
      ByteBuffer records,
      int recordCount,
      long maxTimestamp,
      AppendTime appendTime);

  /** As {@link #append}, for an entry without records. */
  default long appendState(ByteBuffer state) {
    return append(state, Entry.NO_BYTES, 0, Entry.NO_TIMESTAMP, AppendTime.NONE);
  }

  /**
   * Checks, by one round trip and no disk write, that no newer leader existed when this call was
   * made. After success, {@link #getCommitOffset} as of the call covers every write acknowledged
   * before it. The callback fails on a timeout or the loss of leadership, and never runs during the
   * call.
   */
  void confirmLeadership(ResultCallback callback);

  /**
   * Raises the log start to {@code offset}, at most {@link #getCommitOffset}, whoever still reads
   * below it. The callback succeeds on commit, and fails if this replica does not or no longer
   * lead. It never runs during the call.
   */
  void advanceLogStart(long offset, ResultCallback callback);

  /**
   * Returns the offset below which this leader's retention is deleting records, or 0. A rewind may
   * be too late to hold those records, so reads of them wait for the outcome. Without a responsive
   * follower no outcome is near, and this returns 0 so that reads continue.
   */
  long getPendingLogStartOffset();

  /**
   * Returns whether this is an intact member of the in-sync set, in any role, and so may serve
   * records below {@link #getCommitOffset}.
   */
  boolean canServeReads();

  /**
   * Returns whether this replica is outside the in-sync set, but holds intact records below {@link
   * #getCommitOffset} and the state that describes them.
   */
  default boolean canServeStaleReads() {
    return false;
  }

  /** Returns whether this replica was elected, or its elected leader's node is connected. */
  boolean isLeaderReachable();

  /** Returns whether the node of another replica of this shard is connected. */
  boolean hasConnectedPeer();

  /** Returns the first offset on this replica's disk. Reads below it go to the object store. */
  default long getLocalStartOffset() {
    return getLogStartOffset();
  }

  /** Returns an upper bound of the time for which a deleted stream can be restored, or zero. */
  default Duration getStreamRestorePeriod() {
    return Duration.ZERO;
  }

  /** Returns the time between two backups, or zero without an object store. */
  default Duration getBackupInterval() {
    return Duration.ZERO;
  }

  /** Returns the ranges that the object store holds. */
  default RemoteIndex getRemoteIndex() {
    return RemoteIndex.EMPTY;
  }

  /** As {@link #getSegments}, preceded on a leader by the ranges that only the store holds. */
  default List<SegmentSummary> listSegmentsOfBothTiers() {
    return getSegments();
  }

  /**
   * Searches the indexes of the objects from {@code fromOffset}, which must be below {@link
   * #getLocalStartOffset}. {@code callback} gets null if the store cannot be read at present.
   */
  default void findRemoteSpans(
      RecordQuery query, long fromOffset, Consumer<@Nullable CandidateSpans> callback) {
    callback.accept(CandidateSpans.ofUnindexed(fromOffset, getLocalStartOffset()));
  }

  /** Returns this replica's segments, oldest first. Other replicas divide the log differently. */
  List<SegmentSummary> getSegments();

  /**
   * Gives {@code callback} the borrowed state bytes of the committed entry {@code index}, or null
   * if the entry is uncommitted, deleted, or damaged beyond repair. The callback never runs during
   * the call.
   */
  void readState(long index, Consumer<@Nullable ByteBuffer> callback);

  /**
   * Returns whether retention has removed entry {@code index} from both the disk and the object
   * store.
   */
  boolean isEntryDeleted(long index);

  /**
   * Answers Kafka's OffsetForLeaderEpoch, also for epochs without entries. The latest epoch ends at
   * {@link #getEndOffset}. Returns null if {@code epoch} exceeds {@link #getLeaderEpoch}.
   */
  @Nullable EpochEnd getEndOffsetForEpoch(int epoch);

  /**
   * Returns {@code offset}, or the end of the {@link io.onelog.metadata.OffsetGap} that holds it.
   */
  default long skipRestoreGap(long offset) {
    return offset;
  }

  /** Returns the offsets that restores have skipped, as far as this log has reached them. */
  default SkippedOffsets getSkippedOffsets() {
    return SkippedOffsets.NONE;
  }

  /** Returns the committed entries that a read has found damaged, and that no live peer has. */
  default List<EntrySpan> listUnreadableSpans() {
    return List.of();
  }

  /**
   * Makes this leader, which must be writable, replace the entries that no replica can read with
   * empty ones, where they overlap or adjoin {@code spans}. It waits for every dead replica but
   * those on {@code lostNodeIds}. The request ends with the leadership.
   */
  default void acceptSpanLoss(List<EntrySpan> spans, List<Integer> lostNodeIds) {}
}
