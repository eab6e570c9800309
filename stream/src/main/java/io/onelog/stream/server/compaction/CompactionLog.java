package io.onelog.stream.server.compaction;

import java.nio.ByteBuffer;

/** The part of a leader's shard that compaction writes to. */
public interface CompactionLog {
  CompactedChunkIndex getChunkIndex();

  /** See {@link io.onelog.replication.ShardStateMachine#findOffsetAppendedSince}. */
  long findOffsetAppendedSince(long timeMillis);

  /** Appends an entry whose state bytes end with {@code batch}, and returns its index. */
  long appendChunk(ByteBuffer batch);

  /** Logs {@code chunkIndex} and makes it the current one. */
  void appendChunkIndex(CompactedChunkIndex chunkIndex);
}
