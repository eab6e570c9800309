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
 * @param minPollInterval the least time between two polls of a loop whose sockets are busy
 * @param maxGatewayPollInterval the time between two polls of a busy gateway whose connections each
 *     send rarely. It is shorter for connections that send more often.
 * @param forwarding when session frames pass through relays
 */
public record TransportConfig(
    Duration pingInterval,
    Duration silenceTimeout,
    Duration reconnectBackoff,
    int maxQueuedBytes,
    int shardLoopCount,
    Duration minPollInterval,
    Duration maxGatewayPollInterval,
    ForwardingConfig forwarding) {

  public static final TransportConfig DEFAULT =
      new TransportConfig(
          Duration.ofMillis(500),
          Duration.ofSeconds(3),
          Duration.ofMillis(50),
          128 << 20,
          4,
          Duration.ofNanos(500_000),
          Duration.ofMillis(16),
          ForwardingConfig.DEFAULT);

  public TransportConfig withShardLoopCount(int count) {
    return new TransportConfig(
        pingInterval,
        silenceTimeout,
        reconnectBackoff,
        maxQueuedBytes,
        count,
        minPollInterval,
        maxGatewayPollInterval,
        forwarding);
  }
}
