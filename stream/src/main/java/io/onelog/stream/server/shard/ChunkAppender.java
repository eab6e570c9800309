package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.stream.server.compaction.CompactionLog;
import io.onelog.stream.server.compaction.CompactionState;
import io.onelog.stream.server.compaction.PassResult;
import java.nio.ByteBuffer;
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
    return appendChange(log -> StateChanges.writeChunk(batch, log));
  }

  @Override
  public void appendPassResult(PassResult result) {
    appendChange(log -> state.getMutator().addPassResult(result, replica.getLogStartOffset(), log));
  }

  private long appendChange(Consumer<WireWriter> change) {
    appender.flush();
    change.accept(appender.getOpenEntry().changes());
    appender.flush();
    return replica.getLastIndex();
  }
}
