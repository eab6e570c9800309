package io.onelog.stream.server.compaction;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import java.util.HashSet;
import java.util.Set;

/** Decides when the shards that a loop leads are compacted. */
public final class Compactor {
  private final Environment environment;
  private final CompactionConfig config;
  private final Decompressor decompressor;

  private final PassQueue passQueue;

  /** The shards whose pass is queued or running. */
  private final Set<ShardId> dueShardIds = new HashSet<>();

  public Compactor(Environment environment, CompactionConfig config, Decompressor decompressor) {
    this.environment = environment;
    this.config = config;
    this.decompressor = decompressor;
    passQueue = environment.getShared(PassQueue.class, PassQueue::new);
  }

  /** Queues a pass over the shard of the leader {@code replica}, if one is due. */
  public void requestPass(Replica replica, CompactionLog log, StreamConfig stream) {
    if (dueShardIds.contains(replica.getShardId())) {
      return;
    }
    CompactedChunkIndex previous =
        log.getChunkIndex().coversLogStart(replica)
            ? log.getChunkIndex()
            : CompactedChunkIndex.createEmpty(replica.getLogStartOffset());
    long maxRecordCount = Math.min((long) Byte.SIZE * config.maxKeyBytes(), Integer.MAX_VALUE);
    long endOffset =
        Math.min(
            findEndOffset(replica, log, previous, stream.cleanup()),
            previous.endOffset() + maxRecordCount);
    if (endOffset <= previous.endOffset()) {
      return;
    }
    // A pass takes its memory only when its turn has come.
    int leaderEpoch = replica.getLeaderEpoch();
    Runnable starter =
        () -> {
          if (replica.getLeaderEpoch() == leaderEpoch) {
            new CompactionPass(
                    environment,
                    config,
                    new RecordReader(decompressor),
                    replica,
                    log,
                    stream,
                    previous,
                    endOffset,
                    () -> finishPass(replica))
                .start();
          } else {
            finishPass(replica);
          }
        };
    dueShardIds.add(replica.getShardId());
    passQueue.addPass(environment.loop(), starter);
  }

  private void finishPass(Replica replica) {
    dueShardIds.remove(replica.getShardId());
    passQueue.finishPass();
  }

  /**
   * Returns the end of the segments that are old enough and that a committed record follows, or 0
   * if too few of their bytes are new since the last pass and none is overdue. An overdue last
   * segment counts too, except for its last committed record.
   */
  private long findEndOffset(
      Replica replica, CompactionLog log, CompactedChunkIndex compacted, CleanupConfig cleanup) {
    long nowMillis = environment.loop().getClock().getAgreedMillis();
    long newestMillis = nowMillis - cleanup.minCompactionLagMs();
    long recentOffset = log.findOffsetAppendedSince(newestMillis);
    long maxEndOffset = replica.getCommitOffset() - 1;
    boolean isOverdue = false;
    long endOffset = 0;
    long lastIndex = 0;
    long segmentBytes = 0;
    for (SegmentSummary segment : replica.getSegments()) {
      boolean isSegmentOverdue =
          segment.endOffset() > segment.baseOffset()
              && nowMillis - segment.maxTimestamp() >= cleanup.maxCompactionLagMs() / 2;
      if ((segment.endOffset() > maxEndOffset && !isSegmentOverdue)
          || (cleanup.minCompactionLagMs() > 0
              && (segment.maxTimestamp() > newestMillis || segment.endOffset() > recentOffset))) {
        break;
      }
      if (segment.endOffset() > compacted.endOffset()) {
        endOffset = Math.min(segment.endOffset(), maxEndOffset);
        lastIndex = segment.lastIndex();
        isOverdue |= isSegmentOverdue;
        segmentBytes += segment.sizeBytes();
      }
    }
    // The segments may also hold chunks of the last pass.
    long dirtyBytes = Math.max(0, segmentBytes - compacted.sumBytesUpTo(lastIndex));
    long totalBytes = dirtyBytes + compacted.sumBytesUpTo(Long.MAX_VALUE);
    return isOverdue || dirtyBytes >= cleanup.minDirtyRatio() * totalBytes ? endOffset : 0;
  }
}
