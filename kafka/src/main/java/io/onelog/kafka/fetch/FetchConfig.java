package io.onelog.kafka.fetch;

import java.time.Duration;

/**
 * The limits and timing of Fetch.
 *
 * @param minPacingInterval the least interval of a {@link FetchPacer}, which rounds it down; zero
 *     disables pacing
 * @param maxPacingInterval its greatest interval
 * @param maxWait the cap on a request's {@code max_wait_ms}
 * @param maxResponseBytes the cap on a request's {@code max_bytes}
 * @param maxColdFetches the number of requests on this node that read from disk at one time
 * @param maxColdPartitions the number of partitions that one request reads from disk
 * @param parentCommitTimeout how long a group's fetches in a split's child wait while that group
 *     commits no record from before the split. Zero sets no limit. A limit is for groups that never
 *     commit, and can give a slow group a key out of order.
 * @param offloadsPartitions whether a node that cannot send its share of a site's reads passes
 *     partitions to its neighbors; set it alike on all nodes of a site
 */
public record FetchConfig(
    Duration minPacingInterval,
    Duration maxPacingInterval,
    Duration maxWait,
    int maxResponseBytes,
    int maxColdFetches,
    int maxColdPartitions,
    Duration parentCommitTimeout,
    boolean offloadsPartitions) {
  public static final FetchConfig DEFAULT =
      new FetchConfig(
          Duration.ofMillis(20),
          Duration.ofMillis(140),
          Duration.ofSeconds(60),
          8 << 20,
          4,
          8,
          // See journal/3532-timeout-reorders-slow-group.md.
          Duration.ZERO,
          // It cuts a lag of 20 s to 0.3 s beside a node that sends slowly, so turn it on for that
          // case. It is off because no run at full size has shown the gain. See
          // journal/3464-offload-outlasts-demotion.md.
          false);

  public FetchConfig withOffload() {
    return new FetchConfig(
        minPacingInterval,
        maxPacingInterval,
        maxWait,
        maxResponseBytes,
        maxColdFetches,
        maxColdPartitions,
        parentCommitTimeout,
        true);
  }
}
