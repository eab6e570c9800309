package io.onelog.kafka.protocol;

import io.onelog.core.net.RateLimit;
import java.time.Duration;

/**
 * The bounds on client connections.
 *
 * @param maxConnections the number of connections to one node
 * @param maxRequestBytes the size of a request frame, and of the Produce requests in progress on a
 *     connection
 * @param maxRequestFields the number of integers, byte arrays and UUIDs in a request, with each
 *     string counted as ten
 * @param maxPipelinedProduces the number of Produce requests in progress on a connection
 * @param maxQueuedResponseBytes the unsent bytes above which a connection starts no request
 * @param maxMemoryBytes the received bytes, decoded requests and unsent bytes of all connections
 * @param rate the request rates of a connection, where Produce and Fetch count as data
 * @param idleTimeout how long a connection may go without starting or completing a request
 */
public record ConnectionLimits(
    int maxConnections,
    int maxRequestBytes,
    int maxRequestFields,
    int maxPipelinedProduces,
    int maxQueuedResponseBytes,
    long maxMemoryBytes,
    RateLimit rate,
    Duration idleTimeout) {
  public static final ConnectionLimits DEFAULT =
      new ConnectionLimits(
          4_096,
          16 << 20,
          100_000,
          256,
          256 << 10,
          128 << 20,
          RateLimit.DEFAULT,
          Duration.ofMinutes(10));
}
