package io.onelog.replication.remote;

import io.onelog.core.ShardId;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads uploaded entries for the replicas of one loop. The methods correspond to those of {@link
 * ShardLog}. A callback never runs during the call. It gets {@link ReadCallback#onNotFound} only if
 * {@code index} has no such entry, and {@link ReadCallback#onDamaged} for every failure of the
 * store.
 */
public interface RemoteLogReader {
  void readByOffset(
      ShardId shardId,
      RemoteIndex index,
      long offset,
      int maxBytes,
      IoClass ioClass,
      ReadCallback callback);

  void readByIndex(
      ShardId shardId, RemoteIndex index, long entryIndex, int maxBytes, ReadCallback callback);

  void findByTimestamp(
      ShardId shardId, RemoteIndex index, long timestamp, long minOffset, ReadCallback callback);

  /**
   * Starts to load what {@link #readByOffset} would read, unless it is in memory.
   *
   * @param onChange unless the result is {@link PrefetchStatus#READY}, it runs once when another
   *     call is worthwhile. Equal listeners of one offset run once together.
   */
  PrefetchStatus prefetch(
      ShardId shardId, RemoteIndex index, long offset, int maxBytes, Runnable onChange);

  /**
   * Searches a part of {@code index} from {@code fromOffset}, which must be below its end. {@code
   * callback} gets null after a failure of the store.
   */
  void findSpans(
      ShardId shardId,
      RemoteIndex index,
      RecordQuery query,
      long fromOffset,
      Consumer<@Nullable CandidateSpans> callback);
}
