package io.onelog.stream.server.shard;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.stream.server.compaction.ChunkHeader;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.compaction.CompactionLog;
import io.onelog.stream.server.compaction.CompactionState;
import io.onelog.stream.server.compaction.PassIdentity;
import io.onelog.stream.server.compaction.PassResult;
import io.onelog.stream.server.compaction.PassStart;
import io.onelog.stream.server.compaction.UnfinishedPass;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends the results of compaction as entries of their own, for one leader epoch. */
record ChunkAppender(
    Replica replica,
    StreamShardState state,
    EntryAppender appender,
    Supplier<StreamConfig> config,
    LongConsumer resultIndexListener)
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
  public @Nullable UnfinishedPass findUnfinishedPass() {
    return state.getCompactionPart().findUnfinishedPass();
  }

  @Override
  @Since(ClusterVersion.V3)
  public void appendPassStart(PassStart start) {
    if (replica.getVersionGate().isActive(ClusterVersion.V3)) {
      appender.flush();
      state
          .getCompactionPart()
          .getPassStartPart()
          .startPass(start, replica.getVersionGate(), appender.getOpenEntry().changes());
      appender.flush();
    }
  }

  @Override
  public CompactedChunk appendChunk(
      ByteBuffer batch, PassIdentity pass, long endOffset, long maxTimestamp) {
    appender.flush();
    CompactedChunk chunk =
        new CompactedChunk(replica.getLastIndex() + 1, batch.remaining(), endOffset, maxTimestamp);
    appendChange(
        log -> state.getCompactionPart().addChunk(new ChunkHeader(pass, chunk), batch, log));
    checkInvariant(
        replica.getLastIndex() == chunk.entryIndex(),
        "a chunk with entryIndex=%d was appended at index=%d",
        chunk.entryIndex(),
        replica.getLastIndex());
    return chunk;
  }

  @Override
  public void appendPassResult(PassIdentity pass, PassResult result) {
    appendChange(
        log -> state.getCompactionPart().endPass(pass, result, replica.getLogStartOffset(), log));
    resultIndexListener.accept(replica.getLastIndex());
  }

  void appendLossRecord() {
    appendChange(
        log -> state.getCompactionPart().recordLostEntries(replica.getLogStartOffset(), log));
    resultIndexListener.accept(replica.getLastIndex());
  }

  private void appendChange(Consumer<WireWriter> change) {
    appender.flush();
    change.accept(appender.getOpenEntry().changes());
    appender.flush();
  }
}
