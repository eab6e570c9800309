package io.onelog.stream.protocol;

import java.time.Duration;

/**
 * When a gateway writes through a relay, and how the relay batches. A gateway-only node does so
 * while it meets the first three limits. Any gateway does so for a leader that it cannot reach.
 *
 * @param minPublishGap the least typical gap between two publishes of one connection
 * @param minBatchesPerRound the least mean number of shard batches in a round of sends
 * @param maxBytesPerSecondPerNode the rate per storage node from which direct frames are so large
 *     that they cost less than a relay's copies. With 0, a relay only replaces a cut link.
 * @param silenceTimeout how long a relay may leave requests unanswered before another one is used
 * @param minPeriod the least period of a gateway's frames while they are aligned with its relay.
 *     With 10 ms, acknowledgments take longer, and gateways and storage nodes have half as many
 *     frames.
 * @param forwardAdvance how long before the leaders' commit round a relay forwards its batches,
 *     until it has measured the delay
 * @param maxResultDelay how long a relay may hold results to complete the answer to a request
 */
public record RelayConfig(
    Duration minPublishGap,
    int minBatchesPerRound,
    int maxBytesPerSecondPerNode,
    Duration silenceTimeout,
    Duration minPeriod,
    Duration forwardAdvance,
    Duration maxResultDelay) {

  public static final RelayConfig DEFAULT =
      new RelayConfig(
          Duration.ofMillis(500),
          3,
          512 << 10,
          Duration.ofMillis(100),
          Duration.ofMillis(5),
          Duration.ofMillis(3),
          Duration.ofMillis(10));
}
