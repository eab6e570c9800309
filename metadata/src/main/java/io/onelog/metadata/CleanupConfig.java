package io.onelog.metadata;

import java.time.Duration;

/**
 * How the log of a stream is divided and compacted.
 *
 * @param policy fixed at creation
 * @param segmentBytes the size of a segment, or {@link #NODE_SEGMENT_BYTES}
 * @param tombstoneRetentionMs how long a record with a null value stays after its first compaction
 * @param minCompactionLagMs the age below which a record is not compacted
 * @param minDirtyRatio the uncompacted fraction of a shard's bytes at which compaction starts
 */
public record CleanupConfig(
    Policy policy,
    long segmentBytes,
    long tombstoneRetentionMs,
    long minCompactionLagMs,
    double minDirtyRatio) {
  /** The value of {@code segmentBytes} that leaves the size to each node's storage settings. */
  public static final long NODE_SEGMENT_BYTES = -1;

  public static final CleanupConfig DEFAULT =
      new CleanupConfig(Policy.DELETE, NODE_SEGMENT_BYTES, Duration.ofDays(1).toMillis(), 0, 0.5);

  /** Which records may be removed. */
  public enum Policy {
    /** Those beyond the retention limits. */
    DELETE,
    /** Those that a later record with the same key supersedes. */
    COMPACT,
    /** Superseded records, and those beyond the retention time. */
    COMPACT_AND_DELETE
  }

  public boolean isCompacted() {
    return policy != Policy.DELETE;
  }

  public CleanupConfig withPolicy(Policy newPolicy) {
    return new CleanupConfig(
        newPolicy, segmentBytes, tombstoneRetentionMs, minCompactionLagMs, minDirtyRatio);
  }

  public CleanupConfig withSegmentBytes(long newSegmentBytes) {
    return new CleanupConfig(
        policy, newSegmentBytes, tombstoneRetentionMs, minCompactionLagMs, minDirtyRatio);
  }

  public CleanupConfig withTombstoneRetentionMs(long newTombstoneRetentionMs) {
    return new CleanupConfig(
        policy, segmentBytes, newTombstoneRetentionMs, minCompactionLagMs, minDirtyRatio);
  }

  public CleanupConfig withMinCompactionLagMs(long newMinCompactionLagMs) {
    return new CleanupConfig(
        policy, segmentBytes, tombstoneRetentionMs, newMinCompactionLagMs, minDirtyRatio);
  }

  public CleanupConfig withMinDirtyRatio(double newMinDirtyRatio) {
    return new CleanupConfig(
        policy, segmentBytes, tombstoneRetentionMs, minCompactionLagMs, newMinDirtyRatio);
  }
}
