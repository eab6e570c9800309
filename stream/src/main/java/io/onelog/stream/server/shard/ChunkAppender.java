package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.compaction.CompactionLog;
import io.onelog.stream.server.compaction.CompactionPart;
import io.onelog.stream.server.compaction.CompactionState;
import io.onelog.stream.server.compaction.IndexPart;
import io.onelog.stream.server.compaction.PassResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Appends the results of compaction as entries of their own, for one leader epoch. */
record ChunkAppender(
    Replica replica, StreamShardState state, EntryAppender appender, Supplier<StreamConfig> config)
    implements CompactionLog {
  @Override
  public CompactionState getState() {
    return state.getCompaction();
  }

  @Override
  public StreamConfig getConfig() {
    return config.get();
  }

  @Override
  public long findOffsetAppendedSince(long timeMillis) {
    return state.findOffsetAppendedSince(timeMillis, replica);
  }

  @Override
  public long appendChunk(ByteBuffer batch) {
    return appendChange(log -> CompactionPart.writeChunk(batch, log));
  }

  @Override
  public void appendPassResult(PassResult result) {
    List<CompactedChunk> chunks = result.chunkIndex().chunks();
    int position = 0;
    // The first part, even an empty one, discards what an earlier leader may have staged.
    do {
      int endPosition = Math.min(chunks.size(), position + IndexPart.MAX_CHUNK_COUNT);
      appendIndexPart(position, new IndexPart(chunks.subList(position, endPosition)));
      position = endPosition;
    } while (position < chunks.size());
    PassResult header = result.withChunks(List.of());
    appendChange(
        log -> state.getCompactionPart().addPassResult(header, replica.getLogStartOffset(), log));
  }

  private void appendIndexPart(int position, IndexPart part) {
    appendChange(log -> state.getCompactionPart().stageChunks(position, part, log));
  }

  private long appendChange(Consumer<WireWriter> change) {
    appender.flush();
    change.accept(appender.getOpenEntry().changes());
    appender.flush();
    return replica.getLastIndex();
  }
}
