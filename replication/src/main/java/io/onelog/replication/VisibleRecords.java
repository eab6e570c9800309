package io.onelog.replication;

import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.storage.IoClass;
import java.util.function.LongConsumer;

/**
 * The records of one shard that a client may read, wherever they are stored. Kafka consumers,
 * sessions and the HTTP API all read through it, and only an offset below {@link #getStartOffset}
 * is deleted. A view should not be kept for long, because compaction makes its reads fail.
 */
public final class VisibleRecords {
  private final RecordSource source;

  public VisibleRecords(RecordSource source) {
    this.source = source;
  }

  /** Returns the records of {@code replica}, including the copies that compaction has kept. */
  public static VisibleRecords of(Replica replica) {
    return new VisibleRecords(replica.getStateMachine().extendRecords(replica));
  }

  /** As {@link #of}, as far as {@code isolation} admits them. */
  public static VisibleRecords ofIsolated(Replica replica, ReadIsolation isolation) {
    ShardStateMachine shard = replica.getStateMachine();
    return new VisibleRecords(shard.isolateRecords(shard.extendRecords(replica), isolation));
  }

  /** As {@link #of}, without the records of aborted transactions, up to the last stable offset. */
  public static VisibleRecords ofCommitted(Replica replica) {
    return ofIsolated(replica, ReadIsolation.COMMITTED);
  }

  /** As {@link #of}, without compacted copies. Sessions treat a compacted record as deleted. */
  public static VisibleRecords ofOriginals(Replica replica) {
    return new VisibleRecords(replica.getStateMachine().extendRecords(replica).getOriginals());
  }

  /** As {@link #ofOriginals(Replica)}, as far as {@code isolation} admits them. */
  public static VisibleRecords ofOriginals(Replica replica, ReadIsolation isolation) {
    ShardStateMachine shard = replica.getStateMachine();
    return new VisibleRecords(
        shard.isolateRecords(shard.extendRecords(replica).getOriginals(), isolation));
  }

  /** Returns the first offset that has not been deleted. */
  public long getStartOffset() {
    return source.getLogStartOffset();
  }

  /** Returns the offset after the last visible record. */
  public long getEndOffset() {
    return source.getCommitOffset();
  }

  /** Returns whether the view starts with copies that compaction has kept. */
  public boolean hasCompactedCopies() {
    return !source.getOriginals().equals(source);
  }

  /** See {@link RecordSource#readCachedRecords}. */
  public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
    return source.readCachedRecords(offset, maxBytes, visitor);
  }

  /** See {@link RecordSource#readRecords}. */
  public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    source.readRecords(offset, maxBytes, ioClass, listener);
  }

  /** As {@link #readRecords}, but records in memory reach {@code listener} during the call. */
  public void readPreferringCache(
      long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
    long nextOffset = readCachedRecords(offset, maxBytes, listener);
    if (nextOffset == RecordSource.CACHE_MISS) {
      readRecords(offset, maxBytes, ioClass, listener);
    } else {
      listener.onReadCompleted(nextOffset);
    }
  }

  /** See {@link RecordSource#prefetchRecords}. */
  public PrefetchStatus prefetchRecords(long offset, int maxBytes, Runnable onChange) {
    return source.prefetchRecords(offset, maxBytes, onChange);
  }

  /** See {@link RecordSource#findOffsetByTimestamp}. */
  public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
    source.findOffsetByTimestamp(timestampMillis, callback);
  }
}
