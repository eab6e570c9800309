package io.onelog.stream.compaction;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Decides when the shards that a node leads are compacted, one at a time. */
public final class Compactor {
  private final Environment environment;
  private final CompactionConfig config;
  private final Decompressor decompressor;

  /** The passes that are due, in order of arrival. The first one is running. */
  private final SequencedMap<ShardId, CompactionPass> passes = new LinkedHashMap<>();

  public Compactor(Environment environment, CompactionConfig config, Decompressor decompressor) {
    this.environment = environment;
    this.config = config;
    this.decompressor = decompressor;
  }

  /** Queues a pass over the shard of the leader {@code replica}, if one is due. */
  public void requestPass(Replica replica, CompactionLog log, StreamConfig stream) {
    if (passes.containsKey(replica.getShardId())) {
      return;
    }
    long endOffset = findEndOffset(replica, log.getChunkIndex(), stream.cleanup());
    if (endOffset > log.getChunkIndex().endOffset()) {
      CompactionPass pass =
          new CompactionPass(
              environment,
              config,
              new RecordReader(decompressor),
              replica,
              log,
              stream,
              endOffset,
              this::startNextPass);
      passes.put(replica.getShardId(), pass);
      if (passes.size() == 1) {
        pass.start();
      }
    }
  }

  private void startNextPass() {
    passes.pollFirstEntry();
    if (!passes.isEmpty()) {
      environment.loop().execute(passes.firstEntry().getValue()::start);
    }
  }

  /**
   * Returns the end of the segments that are old enough and that a committed record follows, or 0
   * if too few of their bytes are new since the last pass.
   */
  private long findEndOffset(Replica replica, ChunkIndex compacted, CleanupConfig cleanup) {
    long newestMillis = environment.loop().getWallClockMillis() - cleanup.minCompactionLagMs();
    long endOffset = 0;
    long lastIndex = 0;
    long segmentBytes = 0;
    for (SegmentSummary segment : replica.getSegments()) {
      if (segment.endOffset() >= replica.getCommitOffset()
          || (cleanup.minCompactionLagMs() > 0 && segment.maxTimestamp() > newestMillis)) {
        break;
      }
      if (segment.endOffset() > compacted.endOffset()) {
        endOffset = segment.endOffset();
        lastIndex = segment.lastIndex();
        segmentBytes += segment.sizeBytes();
      }
    }
    // The segments may also hold chunks of the last pass.
    long dirtyBytes = Math.max(0, segmentBytes - compacted.sumBytesUpTo(lastIndex));
    long totalBytes = dirtyBytes + compacted.sumBytesUpTo(Long.MAX_VALUE);
    return dirtyBytes >= cleanup.minDirtyRatio() * totalBytes ? endOffset : 0;
  }
}
