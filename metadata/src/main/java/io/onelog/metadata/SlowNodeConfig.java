package io.onelog.metadata;

import java.time.Duration;

/**
 * When the controller demotes a node. See journal/2260-slow-nodes.md.
 *
 * @param probeInterval how often a node measures the round trip to each probed peer. It reports
 *     after every five probes, and the last six reports count.
 * @param minDelay the least round trip or loop delay that can count as slow
 * @param minSyncDelay the same for a disk, which commits do not wait for while two others are fast
 * @param outlierFactor how many times its peers' median a node's delay must be
 * @param recoveryTime how long a demoted node must be as fast as its peers. It doubles with each
 *     relapse, up to 64 times this value.
 */
public record SlowNodeConfig(
    Duration probeInterval,
    Duration minDelay,
    Duration minSyncDelay,
    int outlierFactor,
    Duration recoveryTime) {
  public static final SlowNodeConfig DEFAULT =
      new SlowNodeConfig(
          Duration.ofMillis(100),
          Duration.ofMillis(40),
          Duration.ofMillis(200),
          4,
          Duration.ofSeconds(10));
}
