package io.onelog.transport;

import java.time.Duration;

/**
 * Limits of a {@link NetworkMessenger} and of the event loops.
 *
 * @param pingInterval how long a connection may be idle before a ping is sent
 * @param silenceTimeout how long a peer may be silent before its connection is closed
 * @param reconnectBackoff the delay before another attempt after a failed connect
 * @param maxQueuedBytes unsent bytes for one peer and lane beyond which the connection is closed
 * @param shardLoopCount the number of loops among which a storage node divides its shards, or 0 for
 *     the main loop. Nodes with different counts refuse each other.
 * @param mainPollInterval the least time between two polls of a busy main loop
 * @param gatewayPollInterval the same for a gateway's own loop
 * @param maxGatewayPollInterval the limit of {@link #computeGatewayPollInterval}
 */
public record TransportConfig(
    Duration pingInterval,
    Duration silenceTimeout,
    Duration reconnectBackoff,
    int maxQueuedBytes,
    int shardLoopCount,
    Duration mainPollInterval,
    Duration gatewayPollInterval,
    Duration maxGatewayPollInterval) {
  private static final int GATEWAYS_PER_POLL_INTERVAL = 32;

  public static final TransportConfig DEFAULT =
      new TransportConfig(
          Duration.ofMillis(500),
          Duration.ofSeconds(3),
          Duration.ofMillis(50),
          128 << 20,
          0,
          Duration.ofNanos(500_000),
          Duration.ofMillis(2),
          Duration.ofMillis(6));

  public TransportConfig withShardLoopCount(int count) {
    return new TransportConfig(
        pingInterval,
        silenceTimeout,
        reconnectBackoff,
        maxQueuedBytes,
        count,
        mainPollInterval,
        gatewayPollInterval,
        maxGatewayPollInterval);
  }

  /**
   * Returns the poll interval of a gateway-only node in a cluster of {@code gatewayCount} gateways.
   * Each poll sends a frame to every storage node, so the interval grows with the count, up to
   * {@code maxGatewayPollInterval}. Beyond that limit, the frame rate of a storage node rises with
   * the count. See journal/18-fleet-scale.md.
   */
  public Duration computeGatewayPollInterval(int gatewayCount) {
    Duration scaled =
        gatewayPollInterval.multipliedBy(Math.ceilDiv(gatewayCount, GATEWAYS_PER_POLL_INTERVAL));
    return scaled.compareTo(maxGatewayPollInterval) < 0 ? scaled : maxGatewayPollInterval;
  }
}
