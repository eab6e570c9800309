package io.onelog.transport;

import static io.onelog.transport.Messenger.NO_RELAY;

import java.time.Duration;

/**
 * Which relay forwards the frames of one connection. An invited node uses its own, and the inviting
 * node the one through which the peer's frames arrive.
 */
final class ForwardingRoute {
  /** Exceeds the longest gap between a peer's pings. */
  private static final long PEER_RELAY_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(16).toNanos();

  private long invitationEndNanos;
  private int peerRelayId = NO_RELAY;
  private long peerRelayEndNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long backoffEndNanos;

  void recordInvitation(long endNanos) {
    invitationEndNanos = endNanos;
  }

  void recordPeerRelay(int relayId, long nowNanos) {
    peerRelayId = relayId;
    peerRelayEndNanos = nowNanos + PEER_RELAY_RETENTION_NANOS;
  }

  /** Each retry of a broken path delays frames by a timeout, so the retries become rare. */
  void recordTimeout(long nowNanos) {
    peerRelayId = NO_RELAY;
    backoffEndNanos = nowNanos + backoffNanos;
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
  }

  void recordSuccess() {
    backoffNanos = MIN_BACKOFF_NANOS;
  }

  /** Returns {@link Messenger#NO_RELAY} for the direct path. */
  int selectRelayId(int ownRelayId, boolean isInviting, long nowNanos) {
    if (nowNanos < backoffEndNanos) {
      return NO_RELAY;
    }
    if (ownRelayId != NO_RELAY) {
      return nowNanos < invitationEndNanos ? ownRelayId : NO_RELAY;
    }
    return isInviting && nowNanos < peerRelayEndNanos ? peerRelayId : NO_RELAY;
  }
}
