package io.onelog.metadata;

import java.time.Duration;

/**
 * How a stream uses the object store. Without a store it has no effect, as on a compacted stream.
 *
 * @param isEnabled whether records are uploaded. Those that have been stay readable without it.
 * @param localRetentionMs the age after which uploaded records leave the disks, {@link
 *     StreamConfig#UNLIMITED} or {@link #SAME_AS_RETENTION}
 * @param localRetentionBytes the size per shard above which they do, with the same special values
 */
public record TieringConfig(boolean isEnabled, long localRetentionMs, long localRetentionBytes) {
  public static final long SAME_AS_RETENTION = -2;
  public static final TieringConfig DEFAULT =
      new TieringConfig(true, Duration.ofHours(1).toMillis(), SAME_AS_RETENTION);

  /** Returns {@code localLimit}, or {@code retentionLimit} if it refers to that. */
  public static long resolveLimit(long localLimit, long retentionLimit) {
    return localLimit == SAME_AS_RETENTION ? retentionLimit : localLimit;
  }

  public TieringConfig withEnabled(boolean newIsEnabled) {
    return new TieringConfig(newIsEnabled, localRetentionMs, localRetentionBytes);
  }

  public TieringConfig withLocalRetentionMs(long newLocalRetentionMs) {
    return new TieringConfig(isEnabled, newLocalRetentionMs, localRetentionBytes);
  }

  public TieringConfig withLocalRetentionBytes(long newLocalRetentionBytes) {
    return new TieringConfig(isEnabled, localRetentionMs, newLocalRetentionBytes);
  }
}
