package io.onelog.replication;

import io.onelog.metadata.StreamConfig;

/** A state machine's part in deciding which records are deleted. */
public interface RetentionPolicy {
  /** Leaves the decision to the limits of age and size, and to the readers. */
  RetentionPolicy DEFAULT = new RetentionPolicy() {};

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

  /** Returns the offset from which open transactions hide the records, which retention keeps. */
  default long getUnstableOffset() {
    return Long.MAX_VALUE;
  }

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
}
