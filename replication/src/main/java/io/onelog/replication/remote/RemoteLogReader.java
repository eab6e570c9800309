package io.onelog.replication.remote;

import io.onelog.core.ShardId;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;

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
}
