package io.onelog.transport;

import java.time.Duration;

/**
 * When the session frames and heartbeats between a storage node and its gateways pass through the
 * gateways' relays, where they share the packets of other traffic. A node starts that at both of
 * the first two limits, and ends it below half of either.
 *
 * @param minPeerCount the least number of gateways to which the node sends small frames of those
 *     kinds
 * @param minPacketsPerSecond the least rate of the packets that those frames would need
 * @param maxDelay how long a forwarded frame may wait for another frame, on each of its two hops
 * @param minResendTimeout the least time after which an unacknowledged frame is resent directly
 * @param maxResendTimeout the limit to which long round trips raise that time. A gateway is
 *     declared dead if its heartbeat is too late.
 * @param invitationInterval how often the node invites each gateway, which also tests their
 *     connection
 */
public record ForwardingConfig(
    int minPeerCount,
    int minPacketsPerSecond,
    Duration maxDelay,
    Duration minResendTimeout,
    Duration maxResendTimeout,
    Duration invitationInterval) {

  public static final ForwardingConfig DEFAULT =
      new ForwardingConfig(
          256,
          2000,
          Duration.ofMillis(20),
          Duration.ofMillis(100),
          Duration.ofMillis(600),
          Duration.ofSeconds(10));
}
