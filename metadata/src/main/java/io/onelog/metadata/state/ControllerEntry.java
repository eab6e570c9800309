package io.onelog.metadata.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ProtocolConstant;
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
 * @param rulesVersion selects the rules that apply the records, so that an entry of an older
 *     release is replayed to the state that it gave then
 */
public record ControllerEntry(
    long runningTimeMs,
    List<ControllerRecord> records,
    @AddedIn(formatVersion = 4) long groupProtectionAgeMs,
    @AddedIn(formatVersion = 4) long activityTimeMs,
    @AddedIn(formatVersion = 5, defaultValue = 4) int rulesVersion) {
  private static final int FORMAT_VERSION = 6;

  /** Later changes of the rules test the cluster version in the state instead. */
  @ProtocolConstant static final int RULES_VERSION = 7;

  public static final VersionedCodec<ControllerEntry> CODEC =
      new VersionedCodec<>(ControllerEntry.class, 3, FORMAT_VERSION);

  public ControllerEntry(
      long runningTimeMs,
      List<ControllerRecord> records,
      long groupProtectionAgeMs,
      long activityTimeMs) {
    this(runningTimeMs, records, groupProtectionAgeMs, activityTimeMs, RULES_VERSION);
  }

  public ControllerEntry(long runningTimeMs, List<ControllerRecord> records) {
    this(
        runningTimeMs,
        records,
        MetadataConfig.DEFAULT.groupProtectionAge().toMillis(),
        runningTimeMs);
  }
}
