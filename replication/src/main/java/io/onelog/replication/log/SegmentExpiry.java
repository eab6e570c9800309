package io.onelog.replication.log;

import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.StreamConfig;
import io.onelog.storage.SegmentSummary;
import java.util.List;
import java.util.function.Predicate;

/** Applies limits of age and size to the segments of a log, oldest first. */
public final class SegmentExpiry {
  private SegmentExpiry() {}

  /**
   * Returns the time before which records are older than {@code maxAgeMs}, which may be unlimited.
   */
  public static long computeOldestKeptMillis(ClusterClock clock, long maxAgeMs) {
    return maxAgeMs == StreamConfig.UNLIMITED
        ? Long.MIN_VALUE
        : clock.getRetentionReference().subtractAge(maxAgeMs);
  }

  /** Returns the end of the first segments that are too old, or that {@code maxBytes} can spare. */
  public static long findExpiredOffset(
      List<SegmentSummary> segments, Predicate<SegmentSummary> isTooOld, long maxBytes) {
    long remainingBytes = segments.stream().mapToLong(SegmentSummary::sizeBytes).sum();
    long expiredOffset = 0;
    for (SegmentSummary segment : segments) {
      remainingBytes -= segment.sizeBytes();
      boolean isOverSize = maxBytes != StreamConfig.UNLIMITED && remainingBytes >= maxBytes;
      if (!isOverSize && !isTooOld.test(segment)) {
        break;
      }
      expiredOffset = segment.endOffset();
    }
    return expiredOffset;
  }
}
