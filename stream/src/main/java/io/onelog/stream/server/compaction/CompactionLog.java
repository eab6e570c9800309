package io.onelog.stream.server.compaction;

import io.onelog.metadata.StreamConfig;
import java.nio.ByteBuffer;

/** The part of a leader's shard that compaction writes to. */
public interface CompactionLog {
  CompactionState getState();

  /** Returns the stream's current settings. */
  StreamConfig getConfig();

  /** See {@link io.onelog.replication.ShardStateMachine#findOffsetAppendedSince}. */
  long findOffsetAppendedSince(long timeMillis);

  /** Appends an entry whose state bytes end with {@code batch}, and returns its index. */
  long appendChunk(ByteBuffer batch);

  /** Logs {@code result} and makes it the latest one. */
  void appendPassResult(PassResult result);
}
