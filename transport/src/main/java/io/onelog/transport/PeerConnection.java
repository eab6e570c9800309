package io.onelog.transport;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.PeerIdentity;
import io.onelog.transport.ForwardingFrames.Seek;
import io.onelog.transport.ForwardingFrames.Segment;
import io.onelog.transport.migration.UnversionedHello;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node-to-node connection: its handshake, framing and liveness. */
final class PeerConnection implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);
  private static final RecordCodec<Frames.Hello> HELLO_CODEC = RecordCodec.of(Frames.Hello.class);
  private static final RecordCodec<Frames.Select> SELECT_CODEC =
      RecordCodec.of(Frames.Select.class);
  private static final int HELLO_TYPE = RecordCodec.getTypeId(Frames.Hello.class);
  private static final int SELECT_TYPE = RecordCodec.getTypeId(Frames.Select.class);
  private static final RecordCodec<Frames.Refusal> REFUSAL_CODEC =
      RecordCodec.of(Frames.Refusal.class);
  private static final int REFUSAL_TYPE = RecordCodec.getTypeId(Frames.Refusal.class);
  private static final int PING_TYPE = RecordCodec.getTypeId(Frames.Ping.class);
  private static final RecordCodec<Seek> SEEK_CODEC = RecordCodec.of(Seek.class);
  private static final int SEEK_TYPE = RecordCodec.getTypeId(Seek.class);

  private final NetworkMessenger messenger;
  private final Connection connection;
  private final InboundStream inbound = new InboundStream();
  private final OutboundStream outbound;
  private final DeferredOutput deferredOutput;
  private @Nullable PeerLink link;
  private @Nullable HostPort advertisedAddress;
  private @Nullable Long peerBootId;
  private int silentIntervalCount;
  private boolean wroteInInterval;
  private boolean isSilent;
  private boolean aborted;
  private boolean hasDroppedFrame;
  private boolean isProvisional;
  private boolean readEnabled = true;

  // What the next acknowledgment returns of the last forwarded segment.
  private int lastRelayId;
  private long lastStreamId;
  private long lastSentAtNanos;
  private boolean isAcknowledgmentDue;

  /** {@code link} is null for an accepted connection, whose first frame names the peer. */
  PeerConnection(NetworkMessenger messenger, Connection connection, @Nullable PeerLink link) {
    this.messenger = messenger;
    this.connection = connection;
    this.link = link;
    outbound = new OutboundStream(messenger.getForwarder(), this::writeToSocket);
    deferredOutput =
        new DeferredOutput(
            messenger.getLoop(),
            messenger.getConfig().forwarding().maxDelay(),
            outbound::writeFrames);
  }

  OutboundStream getOutboundStream() {
    return outbound;
  }

  long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  void writeFrames(ByteBuffer frames) {
    outbound.writeFrames(frames);
    deferredOutput.flush();
  }

  /** Writes {@code frame} with the connection's next packet. Later frames may overtake it. */
  void deferFrame(ByteBuffer frame) {
    deferredOutput.addFrame(frame);
  }

  /** Sends {@code frame} through a relay if the connection has one, and otherwise writes it. */
  void sendForwardableFrame(ByteBuffer frame) {
    if (link != null
        && !aborted
        && outbound.tryForwardFrame(link.getNodeId(), frame, messenger.getLoop().getCycleNanos())) {
      wroteInInterval = true;
    } else {
      writeFrames(frame);
    }
  }

  private void writeToSocket(ByteBuffer frames) {
    wroteInInterval = true;
    connection.write(frames);
    if (!aborted && connection.getQueuedBytes() > messenger.getConfig().maxQueuedBytes()) {
      messenger.countEvent("overflows");
      abort();
    }
  }

  void abort() {
    aborted = true;
    connection.abort();
  }

  /**
   * Runs once per ping interval. It counts intervals, not time, so this process's own pause is not
   * taken for silence.
   */
  void checkLiveness() {
    TransportConfig config = messenger.getConfig();
    long maxIntervalCount = config.silenceTimeout().dividedBy(config.pingInterval());
    if (++silentIntervalCount > maxIntervalCount / 2 && !isSilent && link != null) {
      isSilent = true;
      link.reportSilence(this, LinkEvent.SILENT);
    }
    if (silentIntervalCount > maxIntervalCount) {
      messenger.countEvent("silence_timeouts");

      abort();
    } else if (!wroteInInterval) {
      sendForwardableFrame(messenger.encodeControlFrame(new Frames.Ping()));
    }
    wroteInInterval = false;
  }

  boolean isLinkedTo(int nodeId) {
    return link != null && link.getNodeId() == nodeId;
  }

  @Nullable PeerIdentity getPeerIdentity() {
    return connection.getPeerIdentity();
  }

  boolean hasOtherBootId(long bootId) {
    return peerBootId != null && peerBootId != bootId;
  }

  void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    connection.setReadEnabled(enabled);
  }

  @Override
  public void onData(ByteBuffer data) {
    outbound.onDirectInput();
    recordInput();
    isProvisional = connection.isPeerProvisional();
    if (hasDroppedFrame && !isProvisional) {
      // Only a disconnect tells the endpoints that messages were lost.
      abort();
    }
    while (!aborted && readEnabled) {
      ByteBuffer frame;
      PeerLink messageLink;
      try {
        frame =
            Frames.readFrame(
                data, link == null ? Frames.MAX_HELLO_BYTES : Messenger.MAX_MESSAGE_BYTES);
        if (frame == null) {
          return;
        }
        messageLink = acceptDirectFrame(frame) ? handleControlFrame(frame) : null;
      } catch (DecodeException e) {
        abortMalformed(e);
        return;
      }
      if (messageLink != null) {
        routeFrame(messageLink, frame);
      }
      if (routeEarlyFrames()) {
        requestAcknowledgment();
      }
    }
  }

  /**
   * Handles the frame of {@code segment} in its turn, as if it had arrived on this connection.
   * Returns whether it is new. The sender resends a frame that this method drops.
   */
  boolean receiveSegment(int relayId, Segment segment) {
    ByteBuffer frame = segment.frame().slice();
    isProvisional = connection.isPeerProvisional();
    if (aborted || !readEnabled || hasDroppedFrame || isProvisional) {
      return false;
    }
    if (!Frames.isWholeFrame(frame)) {
      abortMalformed(new DecodeException("a segment does not hold exactly one frame"));
      return false;
    }
    lastRelayId = relayId;
    lastStreamId = segment.streamId();
    lastSentAtNanos = segment.sentAtNanos();
    boolean isNew = segment.position() >= inbound.getHandledPosition();
    if (segment.position() <= inbound.getHandledPosition()) {
      requestAcknowledgment();
    }
    if (inbound.acceptForwardedFrame(segment.position(), frame)) {
      routeForwardedFrame(frame);
      routeEarlyFrames();
    }
    return isNew;
  }

  private void recordInput() {
    silentIntervalCount = 0;
    if (isSilent && link != null) {
      isSilent = false;
      link.reportSilence(this, LinkEvent.RESUMED);
    }
  }

  private void abortMalformed(DecodeException error) {
    LOGGER.debug("Closing the connection from {}", connection.getRemoteAddress(), error);
    messenger.countEvent("malformed_frames");
    abort();
  }

  /** Returns false after handling a {@link Seek}, and for a frame that a relay has delivered. */
  private boolean acceptDirectFrame(ByteBuffer frame) {
    if (Frames.getTypeId(frame) != SEEK_TYPE || link == null) {
      return inbound.acceptDirectFrame(frame.remaining());
    }
    Seek seek = SEEK_CODEC.read(Frames.openMessage(frame, messenger.getVersionGate()));
    inbound.seek(seek.position());
    if (seek.needsPing()) {
      writeFrames(messenger.encodeControlFrame(new Frames.Ping()));
    }
    return false;
  }

  private void routeFrame(PeerLink messageLink, ByteBuffer frame) {
    if (isProvisional && !isClockFrame(frame)) {
      hasDroppedFrame = true;
      messenger.countEvent("provisional_drops");
      messenger.logRefusal(
          connection, messageLink.getNodeId(), "its certificate has expired by this host's clock");
    } else {
      messenger.routeFrame(this, messageLink.getNodeId(), frame);
    }
  }

  /** After a timeout, forwarded frames must not hide the failure of this connection. */
  private void routeForwardedFrame(ByteBuffer frame) {
    if (!outbound.isAwaitingDirectInput()) {
      recordInput();
    }
    if (Frames.getTypeId(frame) != PING_TYPE) {
      routeFrame(requireNonNull(link), frame);
    }
  }

  /** Returns whether there was such a frame whose turn had come. */
  private boolean routeEarlyFrames() {
    boolean hasRoutedFrame = false;
    for (ByteBuffer frame = inbound.pollEarlyFrame();
        frame != null && !aborted;
        frame = inbound.pollEarlyFrame()) {
      routeForwardedFrame(frame);
      hasRoutedFrame = true;
    }
    return hasRoutedFrame;
  }

  private void requestAcknowledgment() {
    if (!isAcknowledgmentDue) {
      isAcknowledgmentDue = true;
      messenger.getLoop().execute(this::sendAcknowledgment);
    }
  }

  private void sendAcknowledgment() {
    isAcknowledgmentDue = false;
    messenger
        .getForwarder()
        .sendAcknowledgment(
            lastRelayId,
            requireNonNull(link).getNodeId(),
            lastStreamId,
            inbound.getHandledPosition(),
            lastSentAtNanos);
  }

  private static boolean isClockFrame(ByteBuffer frame) {
    int typeId = Frames.getTypeId(frame);
    return typeId == Message.CLOCK_REQUEST_TYPE || typeId == Message.CLOCK_RESPONSE_TYPE;
  }

  /** Returns null after handling a control frame, and the link of any other frame. */
  private @Nullable PeerLink handleControlFrame(ByteBuffer frame) {
    int typeId = Frames.getTypeId(frame);
    if (link == null && typeId == HELLO_TYPE) {
      UnversionedHello unversioned = UnversionedHello.tryRead(Frames.openBody(frame));
      if (unversioned == null) {
        acceptHello(HELLO_CODEC.read(Frames.openBody(frame)));
      } else {
        refuseUnversionedPeer(unversioned);
      }
    } else if (link != null && typeId == REFUSAL_TYPE) {
      checkProfile(link.getNodeId(), REFUSAL_CODEC.read(Frames.openBody(frame)).profile());
      abort();
    } else if (link != null && typeId == SELECT_TYPE) {
      acceptSelection(link, SELECT_CODEC.read(Frames.openBody(frame)));
    } else if (typeId != PING_TYPE) {
      if (link == null || !link.isReceivingOn(this)) {
        throw new DecodeException("typeId=" + typeId + " arrived before the handshake");
      }
      return link;
    }
    return null;
  }

  private void refuseUnversionedPeer(UnversionedHello hello) {
    if (!hello.isProbe() && messenger.checkPeerIdentity(connection, hello.sourceNodeId())) {
      messenger.recordIncompatibility(
          connection, hello.sourceNodeId(), UnversionedHello.INCOMPATIBILITY);
    }
    abort();
  }

  /** Returns whether this node can work with {@code nodeId}, and records the reason if not. */
  private boolean checkProfile(int nodeId, NodeProfile profile) {
    String reason = messenger.createProfile().findIncompatibility(profile);
    if (reason != null) {
      messenger.recordIncompatibility(connection, nodeId, reason);
    }
    return reason == null;
  }

  private void acceptHello(Frames.Hello hello) {
    if (hello.magic() != Frames.MAGIC
        || hello.targetNodeId() != messenger.getLocalEndpoint().nodeId()) {
      throw new DecodeException("the handshake is for another protocol or node: " + hello);
    }
    int nodeId = hello.sourceNodeId();
    if (!messenger.checkPeerIdentity(connection, nodeId)) {
      abort();
      return;
    }
    if (!checkProfile(nodeId, hello.profile())) {
      writeFrames(messenger.encodeControlFrame(new Frames.Refusal(messenger.createProfile())));
      aborted = true;
      connection.close();
      return;
    }
    connection.markAuthenticated();
    if (hello.sourceAddress() != null && messenger.getAddress(nodeId) == null) {
      messenger.setMovableAddress(nodeId, hello.sourceAddress());
    }
    messenger.getLink(nodeId, Lane.LIVE).setLocalAlias(hello.targetAddress());
    advertisedAddress = hello.sourceAddress();
    link = messenger.getLink(nodeId, hello.lane());
  }

  /**
   * Returns whether the process {@code bootId} may speak for {@code nodeId}. One at the known
   * address is a restart. One at another address may run on a copy of the node's directory.
   */
  private boolean checkAddress(int nodeId, long bootId) {
    HostPort knownAddress = messenger.getAddress(nodeId);
    PeerLink liveLink = messenger.getLink(nodeId, Lane.LIVE);
    if (advertisedAddress == null
        || advertisedAddress.equals(knownAddress)
        || liveLink.isAcceptedProcess(bootId)) {
      return true;
    }
    if (messenger.isConnectedToOtherProcess(nodeId, bootId)) {
      messenger.logRefusal(
          connection,
          nodeId,
          "it advertises %s, and another process with that node id is connected at %s"
              .formatted(advertisedAddress, knownAddress));
      return false;
    }
    if (!messenger.hasFixedAddress(nodeId)) {
      messenger.setMovableAddress(nodeId, advertisedAddress);
      return true;
    }
    if (liveLink.checkAlias(bootId)) {
      messenger.recordIncompatibility(
          connection,
          nodeId,
          Messenger.describeAddressChange(nodeId, advertisedAddress, knownAddress));
    }
    return false;
  }

  private void acceptSelection(PeerLink peerLink, Frames.Select selection) {
    int nodeId = peerLink.getNodeId();
    if (!checkAddress(nodeId, selection.bootId())) {
      abort();
      return;
    }
    peerBootId = selection.bootId();
    messenger.clearIncompatibility(nodeId);
    peerLink.selectConnection(this, selection);
  }

  @Override
  public void onClosed() {
    messenger.removeConnection(this);
    if (link != null) {
      link.removeConnection(this, false);
    }
  }
}
