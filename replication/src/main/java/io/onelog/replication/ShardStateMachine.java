package io.onelog.replication;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamConfig;
import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a shard's log describes. It reflects the end of the log, uncommitted entries
 * included, so a reply that depends on it must wait for {@link #onCommit}.
 *
 * <p>A leader changes its state as it accepts requests, buffers the matching bytes, calls {@link
 * Replica#requestFlush}, and appends the bytes in {@link #flush}. Those entries are not passed to
 * {@link #apply}. Followers and recovery get the same state from {@link #apply}. After a
 * truncation, the replica restores the last snapshot and applies the remaining entries again.
 */
public interface ShardStateMachine {
  /** Applies the next data entry, which is borrowed. It is never called on a ready leader. */
  void apply(Entry entry);

  /** Encodes the state. On a leader, {@link #flush} has just run. */
  byte[] takeSnapshot();

  /**
   * Like {@link #takeSnapshot}, for a state that is too large for one loop cycle. The task appends
   * the state as of this call to {@code output}, although the state may change between slices. It
   * may be abandoned, and is never run after the next call. Between slices, the caller may remove
   * what the task has appended, but {@code output} is never empty.
   */
  default SlicedTask beginSnapshot(WireWriter output) {
    output.writeRaw(takeSnapshot());
    return SlicedTask.COMPLETE;
  }

  /**
   * Replaces the whole state with {@code snapshot}, or with the initial state if that is null. It
   * runs before the first {@link #apply}, and never on a ready leader.
   */
  void restoreSnapshot(byte @Nullable [] snapshot);

  /**
   * Like {@link #restoreSnapshot}, in slices. Until the task is complete, only {@link #onCommit}
   * may be called, or this method or {@link #close}, both of which abandon it.
   */
  default SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    restoreSnapshot(
        snapshot == null ? null : new WireReader(snapshot).readBytes(snapshot.remaining()));
    return SlicedTask.COMPLETE;
  }

  /**
   * Appends everything that the leader has buffered. It runs at the group commit after {@link
   * Replica#requestFlush}, and always before a snapshot, a control entry or the loss of leadership,
   * so state and log never diverge.
   */
  void flush();

  /**
   * This replica leads, its state covers the whole log, and the whole log is committed. {@link
   * Replica#isLeader} is true from here until {@link #onLeadershipLost}.
   */
  void onLeadershipAcquired();

  /**
   * Nothing may be appended any more. The outcome of every uncommitted entry is unknown: its index
   * may later commit with other contents, so all waiting requests must fail.
   */
  void onLeadershipLost();

  /** Entries up to {@code commitIndex} are committed. It runs on leaders and on followers. */
  void onCommit(long commitIndex);

  /** {@link Replica#isWritable} is true again after a call to it returned false on this leader. */
  default void onWritable() {}

  /**
   * Runs at each retention check on the ready leader of a compacted stream. Returns the offset
   * below which the state machine has logged a copy of every record that must be kept.
   */
  default long compactLog(StreamConfig config) {
    return 0;
  }

  /**
   * Runs at each retention check on a ready leader, which may then delete below {@code
   * expiredOffset}. Returns the least position, at least that offset, from which a reader needs
   * none of those entries.
   */
  default long prepareDeletion(long expiredOffset) {
    return expiredOffset;
  }

  /** Returns the first offset that a reader at {@code readOffset} may need. */
  default long findFirstNeededOffset(long readOffset) {
    return readOffset;
  }

  /** Returns the compacted records that stop being served when the log start next advances. */
  default RemovedRecords getRecordsAwaitingRemoval() {
    return RemovedRecords.NONE;
  }

  /**
   * Returns the first offset that may have been appended at or after {@code timeMillis} although
   * its timestamp is earlier, or {@link Long#MAX_VALUE}. Retention by age keeps it and all later
   * ones.
   */
  default long findOffsetAppendedSince(long timeMillis) {
    return Long.MAX_VALUE;
  }

  /**
   * Runs at each retention check on the ready leader of a stream that is not compacted. Returns the
   * greatest log start that keeps the copies which an earlier compaction made and which have yet to
   * expire by age. It does not limit deletion by size.
   */
  default long findLogStartLimit(StreamConfig config) {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the record bytes of an entry that covers {@code offsetCount} offsets with no record.
   */
  default ByteBuffer encodeEmptyBatch(long baseOffset, int offsetCount, int leaderEpoch) {
    return ByteBuffer.allocate(0);
  }

  /**
   * Returns whether {@link #apply} accepts an entry although earlier ones have been lost. If not,
   * an accepted loss of one entry or of the snapshot discards the effect of all later entries.
   */
  default boolean toleratesLostEntries() {
    return false;
  }

  /**
   * Runs before the snapshot that follows an accepted loss of entries or of a snapshot. A state
   * machine that has acquired leadership must log any change.
   */
  default void onEntriesLost() {}

  /** Returns whether the state may hold the only references to records below the log start. */
  default boolean keepsCompactedRecords() {
    return false;
  }

  /** Returns the index of the last entry that has changed which copies are served, or 0. */
  default long getCompactionIndex() {
    return 0;
  }

  /**
   * Returns the greatest log start below which the state refers to all the records that are kept.
   */
  default long getCompactedEndOffset() {
    return 0;
  }

  /** Returns the records of {@code log}, preceded by the copies that compaction has kept. */
  default RecordSource extendRecords(Replica log) {
    return log;
  }

  /** Returns whether a sealed shard must remain, because a QoS 2 publisher may still resend. */
  default boolean holdsPacketIds() {
    return false;
  }

  /** The replica was removed. On a leader, {@link #onLeadershipLost} has run. */
  void close();
}
