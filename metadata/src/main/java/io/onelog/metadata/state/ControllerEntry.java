package io.onelog.metadata.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.metadata.MetadataConfig;
import java.util.List;

/**
 * The contents of one consensus log entry.
 *
 * @param runningTimeMs the time for which the cluster has had a controller. Expiry uses it, so
 *     neither a wall-clock jump nor a long shutdown expires anything.
 * @param groupProtectionAgeMs the proposer's {@link MetadataConfig#groupProtectionAge}. It is 0
 *     before format version 4, which makes the groups of those entries established.
 * @param activityTimeMs as {@code runningTimeMs}, but it also advances while the clocks disagree.
 *     One monotonic clock can raise it, so it establishes groups and expires nothing.
 */
public record ControllerEntry(
    long runningTimeMs,
    List<ControllerRecord> records,
    @AddedIn(formatVersion = 4) long groupProtectionAgeMs,
    @AddedIn(formatVersion = 4) long activityTimeMs) {
  public static final VersionedCodec<ControllerEntry> CODEC =
      new VersionedCodec<>(ControllerEntry.class, 3, 4);

  public ControllerEntry(long runningTimeMs, List<ControllerRecord> records) {
    this(
        runningTimeMs,
        records,
        MetadataConfig.DEFAULT.groupProtectionAge().toMillis(),
        runningTimeMs);
  }
}
