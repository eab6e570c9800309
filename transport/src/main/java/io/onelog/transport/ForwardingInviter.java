package io.onelog.transport;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.transport.ForwardingFrames.Invitation;
import java.time.Duration;
import org.agrona.collections.Long2LongHashMap;

/**
 * Measures the packets that a node's small forwardable frames need on direct connections, and
 * invites their receivers while that exceeds the limits of {@link ForwardingConfig}.
 */
final class ForwardingInviter {
  /** A frame that follows another this soon is assumed to share its packet. */
  private static final long PACKET_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** Exceeds the interval of the session channels' heartbeats, so that each peer is counted. */
  private static final Duration WINDOW = Duration.ofSeconds(2);

  private static final int HYSTERESIS = 2;

  /** An invitation outlasts this many intervals. */
  private static final int INVITATION_INTERVAL_COUNT = 3;

  private final NetworkMessenger messenger;
  private final ForwardingConfig config;
  private final long windowsPerInvitation;
  private final Long2LongHashMap packetNanosByPeerId = new Long2LongHashMap(Long.MIN_VALUE);
  private long packetCount;
  private long windowCount;
  private boolean isInviting;

  ForwardingInviter(NetworkMessenger messenger) {
    this.messenger = messenger;
    config = messenger.getConfig().forwarding();
    windowsPerInvitation = Math.max(1, config.invitationInterval().dividedBy(WINDOW));
    messenger.getLoop().schedulePeriodic(WINDOW, this::endWindow);
  }

  boolean isInviting() {
    return isInviting;
  }

  /** Counts a forwardable frame, whichever path it takes. */
  void countFrame(int peerId, int frameBytes, long nowNanos) {
    if (frameBytes <= ForwardingFrames.MAX_FRAME_BYTES
        && packetNanosByPeerId.get(peerId) <= nowNanos - PACKET_GAP_NANOS) {
      packetNanosByPeerId.put(peerId, nowNanos);
      packetCount++;
    }
  }

  private void endWindow() {
    long tolerance = isInviting ? HYSTERESIS : 1;
    isInviting =
        packetNanosByPeerId.size() * tolerance >= config.minPeerCount()
            && packetCount * tolerance >= config.minPacketsPerSecond() * WINDOW.toSeconds()
            && messenger.getVersionGate().isActive(ClusterVersion.V5);
    if (isInviting) {
      sendInvitations();
    }
    packetNanosByPeerId.clear();
    packetCount = 0;
  }

  /** Each window invites another part of the peers. */
  private void sendInvitations() {
    windowCount++;
    Invitation invitation =
        new Invitation(INVITATION_INTERVAL_COUNT * windowsPerInvitation * WINDOW.toNanos());
    for (long peerId : packetNanosByPeerId.keySet()) {
      if ((peerId + windowCount) % windowsPerInvitation == 0
          && messenger.isConnected((int) peerId)) {
        messenger.send(Endpoint.ofNode((int) peerId), invitation);
      }
    }
  }
}
