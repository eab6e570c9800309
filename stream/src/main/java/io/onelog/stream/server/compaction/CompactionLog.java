package io.onelog.stream.server.compaction;

import io.onelog.metadata.StreamConfig;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The part of a leader's shard that compaction writes to. */
public interface CompactionLog {
  CompactionState getState();

  /** Returns the stream's current settings. */
  StreamConfig getConfig();

  /** See {@link io.onelog.replication.RetentionPolicy#findOffsetAppendedSince}. */
  long findOffsetAppendedSince(long timeMillis);

  /** See {@link CompactionPart#findUnfinishedPass}. */
  @Nullable UnfinishedPass findUnfinishedPass();

  /** Makes a pass resumable, if the cluster version allows that. */
  void appendPassStart(PassStart start);

  /** Appends an entry whose state bytes end with {@code batch}. */
  CompactedChunk appendChunk(
      ByteBuffer batch, PassIdentity pass, long endOffset, long maxTimestamp);

  /** Logs {@code result} and makes it the latest one. */
  void appendPassResult(PassIdentity pass, PassResult result);
}
