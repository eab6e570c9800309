package io.onelog.metadata;

import java.time.Duration;

/**
 * When the controller moves replicas by itself.
 *
 * @param repairDelay how long a node is dead before its replicas and its vote are replaced
 * @param loadReportInterval how often a storage node reports its disk and its shards
 * @param profileInterval the time over which traffic is averaged, and the least time between two
 *     {@link LoadProfile}s
 * @param minStreamBytes the size from which a stream's bytes are balanced
 * @param minStreamBytesPerSecond the rate from which its traffic is
 */
public record PlacementConfig(
    Duration repairDelay,
    Duration loadReportInterval,
    Duration profileInterval,
    long minStreamBytes,
    long minStreamBytesPerSecond) {
  public static final PlacementConfig DEFAULT =
      new PlacementConfig(
          Duration.ofMinutes(30),
          Duration.ofSeconds(5),
          Duration.ofMinutes(10),
          1L << 30,
          1L << 20);

  public PlacementConfig withRepairDelay(Duration delay) {
    return new PlacementConfig(
        delay, loadReportInterval, profileInterval, minStreamBytes, minStreamBytesPerSecond);
  }
}
