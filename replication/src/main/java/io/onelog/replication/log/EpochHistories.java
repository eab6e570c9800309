package io.onelog.replication.log;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica.EpochEnd;
import io.onelog.replication.SkippedOffsets;
import io.onelog.storage.EpochStart;
import io.onelog.storage.ShardLog;
import java.util.List;

/** Searches in a log's epoch history. */
public final class EpochHistories {
  private EpochHistories() {}

  /**
   * Returns the greatest index, at most {@code maxIndex}, at which {@code log} can equal another
   * log that has {@code epoch} at {@code maxIndex}. Leader and follower apply this in turn, and
   * each step discards at least one epoch until they agree.
   */
  public static long findPossibleMatch(ShardLog log, long maxIndex, int epoch) {
    long index = Math.min(maxIndex, log.getLastIndex());
    for (EpochStart start : log.getEpochHistory()) {
      if (start.epoch() > epoch) {
        return Math.min(index, start.firstIndex() - 1);
      }
    }
    return index;
  }

  /** Returns the epoch of the entry at {@code index}, or 0 if {@code history} starts after it. */
  public static int findEpochAt(List<EpochStart> history, long index) {
    int epoch = 0;
    for (EpochStart start : history) {
      if (start.firstIndex() <= index) {
        epoch = start.epoch();
      }
    }
    return epoch;
  }

  /** Returns the offsets that {@code log} has skipped after restores and accepted losses. */
  public static SkippedOffsets findSkippedOffsets(ShardLog log, ClusterMetadata metadata) {
    StreamInfo stream = metadata.getStoredStream(log.getShardId().streamId());
    return stream == null
        ? SkippedOffsets.NONE
        : SkippedOffsets.fromGaps(
            stream.listShardGaps(log.getShardId().index()),
            epoch -> findEpochEnd(log, epoch).endOffset());
  }

  /**
   * Returns the last epoch in {@code log} that is not above {@code epoch}, and where it ends. If
   * the log has no such epoch, {@code epoch} itself ends where the log's first epoch starts.
   */
  public static EpochEnd findEpochEnd(ShardLog log, int epoch) {
    int foundEpoch = epoch;
    for (EpochStart start : log.getEpochHistory()) {
      if (start.epoch() > epoch) {
        return new EpochEnd(foundEpoch, start.firstOffset());
      }
      foundEpoch = start.epoch();
    }
    return new EpochEnd(foundEpoch, log.getEndOffset());
  }
}
