package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.LossRecovery;
import io.onelog.replication.RemovedRecords;
import io.onelog.replication.Replica;
import io.onelog.replication.RetentionPolicy;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.compaction.CompactedChunkIndex;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What compaction and retained messages require of a stream shard's retention, and of its recovery
 * from an accepted loss, which may take the copies that compaction has made.
 */
final class StreamRetention implements RetentionPolicy, LossRecovery {
  private final StreamShardContext context;
  private final Replica replica;
  private final Supplier<StreamShardState> state;
  private final Supplier<@Nullable EntryAppender> appender;
  private final Supplier<StreamConfig> config;
  private final Runnable lossListener;
  private long compactionIndex;

  /** {@code appender} supplies null unless the replica is a ready leader. */
  StreamRetention(
      StreamShardContext context,
      Replica replica,
      Supplier<StreamShardState> state,
      Supplier<@Nullable EntryAppender> appender,
      Supplier<StreamConfig> config,
      Runnable lossListener) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    this.lossListener = lossListener;
    this.config = () -> protectTombstones(config.get());
  }

  void setCompactionIndex(long index) {
    compactionIndex = index;
  }

  @Override
  public long compactLog(StreamConfig settings) {
    StreamConfig stream = protectTombstones(settings);
    EntryAppender current = appender.get();
    return current == null
        ? state.get().getCompaction().getCoveredEndOffset(stream)
        : context.compactor().compactLog(replica, createChunkAppender(current), stream);
  }

  /**
   * Earlier releases let a split stream become compacted. A child's tombstone then never expires,
   * because the parent keeps the key's old record.
   */
  private StreamConfig protectTombstones(StreamConfig stream) {
    return stream.cleanup().isCompacted() && state.get().getGrowth().isChild()
        ? stream.withCleanup(stream.cleanup().withTombstoneRetentionMs(Long.MAX_VALUE))
        : stream;
  }

  private ChunkAppender createChunkAppender(EntryAppender current) {
    return new ChunkAppender(
        replica, state.get(), current, config, index -> compactionIndex = index);
  }

  @Override
  public long getUnstableOffset() {
    return state.get().getTransactions().findUnstableOffset(replica.getCommitOffset());
  }

  @Override
  public long getCompactionIndex() {
    return compactionIndex;
  }

  @Override
  public long getCompactedEndOffset() {
    return state.get().getCompaction().getCoveredEndOffset(config.get());
  }

  @Override
  public ByteBuffer encodeEmptyBatch(long baseOffset, int offsetCount, int leaderEpoch) {
    return RecordBatch.encodeEmptyBatch(baseOffset, offsetCount, leaderEpoch);
  }

  @Override
  public boolean toleratesLostEntries() {
    return true;
  }

  @Override
  public void onEntriesLost() {
    EntryAppender current = appender.get();
    unlistEvictedTransactions(current);
    if (current == null) {
      state
          .get()
          .getCompactionPart()
          .recordLostEntries(replica.getLogStartOffset(), new WireWriter());
    } else {
      createChunkAppender(current).appendLossRecord();
    }
    lossListener.run();
  }

  /**
   * Only a snapshot, which may be lost, lists the transactions whose markers have left the disk.
   */
  @Since(V3)
  private void unlistEvictedTransactions(@Nullable EntryAppender current) {
    if (replica.getVersionGate().isActive(V3)
        && replica.getLocalStartOffset() > replica.getLogStartOffset()) {
      state
          .get()
          .getTransactionPart()
          .raiseListedStartOffset(
              replica.getLocalStartOffset(),
              current == null ? new WireWriter() : current.getOpenEntry().changes());
    }
  }

  @Override
  public boolean keepsCompactedRecords() {
    return config.get().cleanup().isCompacted()
        || state.get().getCompaction().getLatestIndex().coversLogStart(replica.getLogStartOffset());
  }

  @Override
  public long prepareDeletion(long expiredOffset) {
    EntryAppender current = appender.get();
    if (current != null) {
      current.prepareDeletion(expiredOffset);
    }
    return state.get().getRetainedPart().getSpans().findRequiredReadOffset(expiredOffset);
  }

  @Override
  public long findFirstNeededOffset(long readOffset) {
    return state.get().getRetainedPart().getSpans().findFirstNeededOffset(readOffset);
  }

  @Override
  public RemovedRecords getRecordsAwaitingRemoval() {
    return state.get().getCompaction().getRecordsAwaitingRemoval(replica.getLogStartOffset());
  }

  @Override
  public long findOffsetAppendedSince(long timeMillis) {
    return state.get().findOffsetAppendedSince(timeMillis, replica);
  }

  @Override
  public long findLogStartLimit(StreamConfig stream) {
    CompactedChunkIndex compacted = state.get().getCompaction().getLatestIndex();
    // The segments after the chunks were appended later, so only a chunk's timestamp can keep it.
    ClusterClock clock = context.loop().getClock();
    long oldestKeptMillis =
        clock.getRetentionReference().subtractAge(stream.retentionMs())
            + clock.getStepOffsetMillis();
    boolean isKept =
        compacted.coversLogStart(replica.getLogStartOffset())
            && compacted.chunks().stream()
                .anyMatch(chunk -> chunk.maxTimestamp() >= oldestKeptMillis);
    return isKept ? compacted.endOffset() : Long.MAX_VALUE;
  }
}
