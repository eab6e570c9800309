package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.replication.Replica;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import io.onelog.stream.server.compaction.CompactionLog;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Appends the results of compaction as entries of their own, for one leader epoch. */
record ChunkAppender(Replica replica, StreamShardState state, EntryAppender appender)
    implements CompactionLog {
  @Override
  public CompactedChunkIndex getChunkIndex() {
    return state.getChunkIndex();
  }

  @Override
  public long findOffsetAppendedSince(long timeMillis) {
    return state.findOffsetAppendedSince(timeMillis, replica);
  }

  @Override
  public long appendChunk(ByteBuffer batch) {
    return appendChange(log -> StateChanges.writeChunk(batch, log));
  }

  @Override
  public void appendChunkIndex(CompactedChunkIndex chunkIndex) {
    appendChange(log -> state.getMutator().setChunkIndex(chunkIndex, log));
  }

  private long appendChange(Consumer<WireWriter> change) {
    appender.flush();
    change.accept(appender.getOpenEntry().changes());
    appender.flush();
    return replica.getLastIndex();
  }
}
