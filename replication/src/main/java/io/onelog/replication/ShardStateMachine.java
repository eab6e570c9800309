package io.onelog.replication;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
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

  default RetentionPolicy getRetentionPolicy() {
    return RetentionPolicy.DEFAULT;
  }

  default LossRecovery getLossRecovery() {
    return LossRecovery.DEFAULT;
  }

  /** Returns the records of {@code log}, preceded by the copies that compaction has kept. */
  default RecordSource extendRecords(Replica log) {
    return log;
  }

  /** Returns the part of this shard's {@code records} that {@code isolation} admits. */
  default RecordSource isolateRecords(RecordSource records, ReadIsolation isolation) {
    return records;
  }

  /** Returns whether a sealed shard must remain, because a QoS 2 publisher may still resend. */
  default boolean holdsPacketIds() {
    return false;
  }

  /** Returns the cluster time at which the oldest transaction without a marker began, or 0. */
  default long getOpenTransactionStartMillis() {
    return 0;
  }

  /** The replica was removed. On a leader, {@link #onLeadershipLost} has run. */
  void close();
}
