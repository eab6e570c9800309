package io.onelog.storage.wal;

import io.onelog.storage.Entry;

/** The records of the write-ahead log that are still in memory, by log position. */
public interface TailCache {
  /**
   * Returns whether the record at {@code position} is in memory. If so, it and all later records
   * stay there until the caller's next append or the end of its loop task.
   */
  boolean pinRecord(long position);

  /** Points {@code target} at the payload of a record for which {@link #pinRecord} was true. */
  Entry wrapEntry(long position, Entry target);
}
