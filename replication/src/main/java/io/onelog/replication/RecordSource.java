package io.onelog.replication;

import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.IoClass;
import java.util.function.LongConsumer;

/** The committed records of one shard, by offset. End offsets are exclusive. */
public interface RecordSource {
  /** The result of {@link #readCachedRecords} when the first entry is not in memory. */
  long CACHE_MISS = -1;

  /** The result of {@link #findOffsetByTimestamp} when no committed record is that recent. */
  long OFFSET_NOT_FOUND = -1;

  /** The result of {@link #findOffsetByTimestamp} when the log cannot be read at present. */
  long OFFSET_UNAVAILABLE = -2;

  /** Returns the end offset of the committed records: the high watermark. */
  long getCommitOffset();

  /** Returns the committed start offset of the log. */
  long getLogStartOffset();

  /**
   * Visits committed entries from memory, starting with the one that holds {@code offset}, until
   * the visitor stops, the cache misses or the next entry's records would exceed {@code maxBytes}.
   * The first entry is visited whatever its size. Within one loop task, equal calls give equal
   * results.
   *
   * @return the offset after the last visited entry; {@code offset} if it is not below {@link
   *     #getCommitOffset}; or {@link #CACHE_MISS}
   */
  long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor);

  /**
   * As {@link #readCachedRecords}, but from disk if necessary. Checksums are verified, and damage
   * is repaired from a peer and never served. The listener never runs during the call.
   */
  void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener);

  /**
   * Starts to load what {@link #readRecords} would need from the object store. A reader that must
   * not wait for the store reads only after {@link PrefetchStatus#READY}.
   *
   * @param onChange after any other result, it runs once when another call is worthwhile. Equal
   *     listeners of one offset run once together.
   */
  default PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return PrefetchStatus.READY;
  }

  /**
   * Gives {@code callback} the base offset of the first retained, committed entry with a record at
   * or after {@code timestampMillis}, raised to the log start; or {@link #OFFSET_NOT_FOUND} or
   * {@link #OFFSET_UNAVAILABLE}. The callback never runs during the call.
   */
  void findOffsetByTimestamp(long timestampMillis, LongConsumer callback);

  /** Returns these records without the copies that compaction has kept. */
  default RecordSource getOriginals() {
    return this;
  }
}
