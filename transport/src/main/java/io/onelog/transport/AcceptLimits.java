package io.onelog.transport;

import java.time.Duration;

/**
 * What one listener allows before a peer has authenticated. A connection over a limit is closed
 * before any of its bytes is read.
 *
 * @param connectionsPerSecond the rate of new connections, and the size of a burst
 * @param maxUnauthenticated the connections that have not yet authenticated
 * @param maxUnauthenticatedPerAddress the same for one IP address, which behind a load balancer is
 *     the balancer's; 0 means no limit
 * @param authenticationTimeout the time from accepting a connection to its authentication,
 *     including the TLS handshake
 * @param maxDescriptor the file descriptor from which a connection is refused. Linux assigns the
 *     lowest free one, so the higher ones stay free for more important listeners and for files.
 */
public record AcceptLimits(
    int connectionsPerSecond,
    int maxUnauthenticated,
    int maxUnauthenticatedPerAddress,
    Duration authenticationTimeout,
    int maxDescriptor) {

  public AcceptLimits {
    if (connectionsPerSecond < 1 || maxUnauthenticated < 1 || !authenticationTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "connectionsPerSecond=%d, maxUnauthenticated=%d and authenticationTimeout=%s must be positive"
              .formatted(connectionsPerSecond, maxUnauthenticated, authenticationTimeout));
    }
  }

  /** Creates limits that allow any descriptor. */
  public AcceptLimits(
      int connectionsPerSecond,
      int maxUnauthenticated,
      int maxUnauthenticatedPerAddress,
      Duration authenticationTimeout) {
    this(
        connectionsPerSecond,
        maxUnauthenticated,
        maxUnauthenticatedPerAddress,
        authenticationTimeout,
        Integer.MAX_VALUE);
  }

  /** Returns the share of one of {@code loopCount} loops that listen on the same port. */
  public AcceptLimits divideAmong(int loopCount) {
    return new AcceptLimits(
        Math.ceilDiv(connectionsPerSecond, loopCount),
        Math.ceilDiv(maxUnauthenticated, loopCount),
        Math.ceilDiv(maxUnauthenticatedPerAddress, loopCount),
        authenticationTimeout,
        maxDescriptor);
  }
}
