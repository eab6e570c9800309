package io.onelog.stream.server.compaction;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.time.AgeReference;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decides when the shards that a loop leads are compacted. */
public final class Compactor {
  /** The delay after a failed pass, whose next attempt reads all keys again. */
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int BACKOFF_FACTOR = 4;

  /** The last pass of a shard, if it failed. A new leader or new settings end the backoff. */
  private record Failure(int leaderEpoch, StreamConfig stream, long timeNanos, long backoffNanos) {}

  private final Environment environment;
  private final CompactionConfig config;
  private final Decompressor decompressor;
  private final Compressor compressor;

  private final PassQueue passQueue;

  /** The shards whose pass is queued or running. */
  private final Set<ShardId> dueShardIds = new HashSet<>();

  private final Map<ShardId, Failure> failuresByShardId = new HashMap<>();

  public Compactor(
      Environment environment,
      CompactionConfig config,
      Decompressor decompressor,
      Compressor compressor) {
    this.compressor = compressor;
    this.environment = environment;
    this.config = config;
    this.decompressor = decompressor;
    passQueue = environment.getShared(PassQueue.class, PassQueue::new);
  }

  /**
   * Queues a pass over the shard of the leader {@code replica}, if one is due. Returns the greatest
   * log start for which the chunks hold all that {@code stream} requires.
   */
  public long compactLog(Replica replica, CompactionLog log, StreamConfig stream) {
    PassResult previous = log.getState().getUsableResult(replica.getLogStartOffset(), stream);
    Failure failure =
        failuresByShardId.computeIfPresent(
            replica.getShardId(),
            (_, last) ->
                last.leaderEpoch() == replica.getLeaderEpoch() && last.stream().equals(stream)
                    ? last
                    : null);
    boolean isBackingOff =
        failure != null
            && environment.loop().getMonotonicNanos() - failure.timeNanos()
                < failure.backoffNanos();
    if (!dueShardIds.contains(replica.getShardId()) && !isBackingOff) {
      requestPass(replica, log, stream, previous);
    }
    return previous.chunkIndex().endOffset();
  }

  private void requestPass(
      Replica replica, CompactionLog log, StreamConfig stream, PassResult previousResult) {
    CompactedChunkIndex previous = previousResult.chunkIndex();
    long maxRecordCount = Math.min((long) Byte.SIZE * config.maxKeyBytes(), Integer.MAX_VALUE);
    long endOffset =
        Math.min(
            findEndOffset(replica, log, previous, stream.cleanup()),
            replica.skipRestoreGap(previous.endOffset()) + maxRecordCount);
    // A deletion up to the end of the latest index may be under way.
    if (endOffset <= previous.endOffset()
        || endOffset < log.getState().getLatestIndex().endOffset()) {
      return;
    }
    // A pass takes its memory only when its turn has come.
    int leaderEpoch = replica.getLeaderEpoch();
    long logStartOffset = replica.getLogStartOffset();
    Runnable starter =
        () -> {
          if (replica.getLeaderEpoch() == leaderEpoch) {
            UnfinishedPass pass = selectPass(replica, log, previous, endOffset, stream);
            new CompactionPass(
                    environment,
                    config,
                    new RecordReader(decompressor),
                    new ChunkWriter(
                        environment,
                        config,
                        log,
                        pass.start().pass(),
                        new BatchConverter(decompressor, compressor)),
                    replica,
                    log,
                    new CompactionPass.Plan(previousResult, logStartOffset, pass),
                    outcome -> {
                      updateBackoff(replica.getShardId(), leaderEpoch, stream, outcome);
                      finishPass(replica);
                    })
                .start();
          } else {
            finishPass(replica);
          }
        };
    dueShardIds.add(replica.getShardId());
    passQueue.addPass(environment.loop(), starter);
  }

  /**
   * Continues the pass that has failed or lost its leader, so that its chunks are not written
   * again.
   */
  private static UnfinishedPass selectPass(
      Replica replica,
      CompactionLog log,
      CompactedChunkIndex previous,
      long endOffset,
      StreamConfig stream) {
    RemovalAges ages = RemovalAges.fromConfig(stream);
    UnfinishedPass unfinished = log.findUnfinishedPass();
    if (unfinished != null
        && !unfinished.chunks().isEmpty()
        && unfinished.start().canBeContinued(previous, ages)) {
      return unfinished;
    }
    PassIdentity pass = new PassIdentity(replica.getLastIndex(), previous.startOffset(), endOffset);
    return new UnfinishedPass(new PassStart(pass, previous.endOffset(), ages), List.of());
  }

  private void updateBackoff(
      ShardId shardId, int leaderEpoch, StreamConfig stream, CompactionPass.PassOutcome outcome) {
    if (outcome == CompactionPass.PassOutcome.COMPLETED) {
      failuresByShardId.remove(shardId);
    } else if (outcome == CompactionPass.PassOutcome.FAILED) {
      Failure last = failuresByShardId.get(shardId);
      long backoffNanos =
          last == null
              ? MIN_BACKOFF_NANOS
              : Math.min(BACKOFF_FACTOR * last.backoffNanos(), MAX_BACKOFF_NANOS);
      failuresByShardId.put(
          shardId,
          new Failure(leaderEpoch, stream, environment.loop().getMonotonicNanos(), backoffNanos));
    }
  }

  private void finishPass(Replica replica) {
    dueShardIds.remove(replica.getShardId());
    passQueue.finishPass();
  }

  /**
   * Returns the end of the segments that are old enough and that a stable record follows, or 0 if
   * too few of their bytes are new since the last pass and none is overdue. An overdue last segment
   * counts too, except for its last committed record.
   */
  private long findEndOffset(
      Replica replica, CompactionLog log, CompactedChunkIndex compacted, CleanupConfig cleanup) {
    AgeReference now = environment.loop().getClock().getRetentionReference();
    long newestMillis = now.subtractAge(cleanup.minCompactionLagMs());
    long recentOffset = log.findOffsetAppendedSince(newestMillis);
    long maxEndOffset =
        VisibleRecords.ofOriginals(replica, ReadIsolation.COMMITTED).getEndOffset() - 1;
    boolean isOverdue = false;
    long endOffset = 0;
    long lastIndex = 0;
    long segmentBytes = 0;
    for (SegmentSummary segment : replica.listSegmentsOfBothTiers()) {
      boolean isSegmentOverdue =
          segment.endOffset() > segment.baseOffset()
              && now.computeAgeMillis(segment.maxElapsedMillis())
                  >= cleanup.maxCompactionLagMs() / 2;
      if ((segment.endOffset() > maxEndOffset && !isSegmentOverdue)
          || (cleanup.minCompactionLagMs() > 0
              && (segment.maxElapsedMillis() > newestMillis
                  || segment.endOffset() > recentOffset))) {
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
    // A hold keeps the replaced chunks too, so a pass must not copy more bytes than are new.
    if (compacted.endOffset() > replica.getLogStartOffset() && 2 * dirtyBytes < totalBytes) {
      return 0;
    }
    return isOverdue || dirtyBytes >= cleanup.minDirtyRatio() * totalBytes ? endOffset : 0;
  }
}
