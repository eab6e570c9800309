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
 */
public record ControllerEntry(
    long runningTimeMs,
    List<ControllerRecord> records,
    @AddedIn(formatVersion = 4) long groupProtectionAgeMs) {
  public static final VersionedCodec<ControllerEntry> CODEC =
      new VersionedCodec<>(ControllerEntry.class, 3, 4);

  public ControllerEntry(long runningTimeMs, List<ControllerRecord> records) {
    this(runningTimeMs, records, MetadataConfig.DEFAULT.groupProtectionAge().toMillis());
  }
}
