package io.onelog.transport;

import java.time.Duration;

/**
 * Limits of a {@link NetworkMessenger}.
 *
 * @param pingInterval how long a connection may be idle before a ping is sent
 * @param silenceTimeout how long a peer may be silent before its connection is closed
 * @param reconnectBackoff the delay before another attempt after a failed connect
 * @param maxQueuedBytes unsent bytes for one peer and lane beyond which the connection is closed
 */
public record TransportConfig(
    Duration pingInterval, Duration silenceTimeout, Duration reconnectBackoff, int maxQueuedBytes) {
  public static final TransportConfig DEFAULT =
      new TransportConfig(
          Duration.ofMillis(500), Duration.ofSeconds(3), Duration.ofMillis(50), 128 << 20);
}
