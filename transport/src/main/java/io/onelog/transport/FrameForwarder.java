package io.onelog.transport;

import static io.onelog.core.codec.ClusterVersion.V5;
import static io.onelog.transport.Messenger.NO_RELAY;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.codec.WireWriter;
import io.onelog.transport.ForwardingFrames.ForwardRequest;
import io.onelog.transport.ForwardingFrames.ForwardedSegment;
import io.onelog.transport.ForwardingFrames.Invitation;
import io.onelog.transport.ForwardingFrames.Seek;
import io.onelog.transport.ForwardingFrames.Segment;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends, relays and receives the {@link Segment}s of a node. A relay keeps no state and may drop
 * any of them, because their sender resends on its own connection. See
 * journal/3480-forwarded-session-frames.md.
 */
final class FrameForwarder {
  /** Segments use only this fraction of a queue, so that they never make it overflow. */
  private static final int MAX_QUEUED_DIVISOR = 32;

  private static final ByteBuffer NO_FRAME = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private final NetworkMessenger messenger;
  private final ForwardingInviter inviter;
  private final ResendTimer resendTimer;
  private final Counter forwardedFrames;

  /** Not the messenger's, which may hold the frame that a segment or a {@link Seek} accompanies. */
  private final WireWriter writer = new WireWriter();

  private final NavigableMap<Integer, Integer> relayIdsByInstance = new TreeMap<>();
  private int ownRelayId = NO_RELAY;

  /** Such a node never follows its peer's relay, or each would keep the other on that relay. */
  private boolean hasHadOwnRelay;

  FrameForwarder(NetworkMessenger messenger, MeterRegistry metrics) {
    this.messenger = messenger;
    inviter = new ForwardingInviter(messenger);
    resendTimer =
        new ResendTimer(
            messenger.getLoop(),
            messenger.getConfig().forwarding(),
            metrics.counter("onelog.transport.forwarding_timeouts"));
    forwardedFrames = metrics.counter("onelog.transport.frames.forwarded");
    messenger.register(ForwardRequest.class, this::relaySegment);
    messenger.register(ForwardedSegment.class, this::receiveSegment);
    messenger.register(Invitation.class, this::acceptInvitation);
  }

  ForwardingInviter getInviter() {
    return inviter;
  }

  /** The first endpoint that has a relay decides for the node. */
  void setRelayId(int instance, int relayId) {
    if (relayId == NO_RELAY) {
      relayIdsByInstance.remove(instance);
    } else {
      relayIdsByInstance.put(instance, relayId);
      hasHadOwnRelay = true;
    }
    ownRelayId =
        relayIdsByInstance.isEmpty() ? NO_RELAY : relayIdsByInstance.firstEntry().getValue();
  }

  /** Returns the connection to the relay of {@code route}, or null for the direct path. */
  @Nullable PeerConnection findRelay(ForwardingRoute route, int peerId, long nowNanos) {
    int relayId =
        route.selectRelayId(ownRelayId, inviter.isInviting() && !hasHadOwnRelay, nowNanos);
    return relayId == NO_RELAY || relayId == peerId ? null : findUsableConnection(relayId);
  }

  void forwardFrame(
      PeerConnection relay, int peerId, Segment segment, OutboundStream.PendingFrame pending) {
    forwardedFrames.increment();
    resendTimer.addFrame(pending);
    relay.deferFrame(encodeFrame(new ForwardRequest(peerId, segment)));
  }

  void sendAcknowledgment(int relayId, int peerId, long streamId, long position, long sentAtNanos) {
    sendDeferred(
        relayId,
        new ForwardRequest(peerId, new Segment(streamId, position, sentAtNanos, NO_FRAME)));
  }

  /** Returns a view that is valid until the next call of this object. */
  ByteBuffer encodeSeek(Seek seek) {
    return encodeFrame(seek);
  }

  private void relaySegment(Endpoint sender, ForwardRequest request) {
    if (request.segment().frame().remaining() > ForwardingFrames.MAX_FRAME_BYTES) {
      messenger.countEvent("malformed_frames");
      messenger.disconnectNode(sender.nodeId());
    } else {
      sendDeferred(request.targetId(), new ForwardedSegment(sender.nodeId(), request.segment()));
    }
  }

  private void receiveSegment(Endpoint relay, ForwardedSegment forwarded) {
    PeerLink link = messenger.findLiveLink(forwarded.sourceId());
    PeerConnection sendConnection = link == null ? null : link.getSendConnection();
    if (link == null || sendConnection == null || !messenger.getVersionGate().isActive(V5)) {
      return;
    }
    Segment segment = forwarded.segment();
    OutboundStream outbound = sendConnection.getOutboundStream();
    long nowNanos = messenger.getLoop().getCycleNanos();
    if (!segment.isAcknowledgment()) {
      if (link.receiveSegment(relay.nodeId(), segment)) {
        outbound.getRoute().recordPeerRelay(relay.nodeId(), nowNanos);
      }
    } else if (outbound.handleAcknowledgment(segment)) {
      resendTimer.recordRoundTrip(nowNanos - segment.sentAtNanos());
    }
  }

  private void acceptInvitation(Endpoint sender, Invitation invitation) {
    PeerConnection connection = findUsableConnection(sender.nodeId());
    if (connection != null) {
      long endNanos = messenger.getLoop().getCycleNanos() + invitation.durationNanos();
      connection.getOutboundStream().getRoute().recordInvitation(endNanos);
    }
  }

  private void sendDeferred(int nodeId, Message message) {
    PeerConnection connection = findUsableConnection(nodeId);
    if (connection != null) {
      connection.deferFrame(encodeFrame(message));
    }
  }

  /** A node with an empty disk may have yet to learn the cluster version. */
  private @Nullable PeerConnection findUsableConnection(int nodeId) {
    PeerLink link = messenger.findLiveLink(nodeId);
    PeerConnection connection = link == null ? null : link.getSendConnection();
    return connection != null
            && connection.getQueuedBytes()
                < messenger.getConfig().maxQueuedBytes() / MAX_QUEUED_DIVISOR
            && !messenger.isSilent(nodeId)
            && messenger.getVersionGate().isActive(V5)
        ? connection
        : null;
  }

  private ByteBuffer encodeFrame(Message message) {
    return messenger.encodeMainFrame(writer, message);
  }
}
