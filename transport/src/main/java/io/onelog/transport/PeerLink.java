package io.onelog.transport;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The ordered message stream to and from one peer on one lane. It sends on one connection, opened
 * by either side, until that closes. If both sides connect at once, each direction uses its own.
 */
final class PeerLink {
  private final NetworkMessenger messenger;
  private final int nodeId;
  private final Lane lane;
  private @Nullable PeerConnection sendConnection;
  private @Nullable PeerConnection receiveConnection;
  private Frames.Select receiveSelection = new Frames.Select(0, 0);
  private WireWriter pendingFrames = new WireWriter();
  private long sendGeneration;
  private boolean dialing;
  private boolean isRefused;

  private long earliestDialNanos;

  /** The last process that has advertised another address than the known one, or 0. */
  private long candidateBootId;

  /** The address at which the peer has reached this process, and by which it therefore knows it. */
  private @Nullable HostPort localAlias;

  PeerLink(NetworkMessenger messenger, int nodeId, Lane lane) {
    this.messenger = messenger;
    this.nodeId = nodeId;
    this.lane = lane;
  }

  int getNodeId() {
    return nodeId;
  }

  Lane getLane() {
    return lane;
  }

  /** As {@link Messenger#isRefusingConnections}. */
  boolean isRefused() {
    return isRefused;
  }

  void ensureConnection() {
    if (sendConnection == null) {
      startDial();
    }
  }

  /** Returns whether {@code bootId} is the process that has last been accepted as the peer. */
  boolean isAcceptedProcess(long bootId) {
    return bootId == receiveSelection.bootId();
  }

  void setLocalAlias(@Nullable HostPort address) {
    localAlias = address;
  }

  /**
   * Dials the known address, which shows whether the process {@code bootId} advertises an alias of
   * it. Returns whether that has been tried before.
   */
  boolean checkAlias(long bootId) {
    boolean isRepeated = bootId == candidateBootId;
    candidateBootId = bootId;
    ensureConnection();
    return isRepeated;
  }

  @Nullable PeerConnection getSendConnection() {
    return sendConnection;
  }

  /** {@code isForwardable} is {@link Message#isForwardable} of the frame. */
  void sendFrame(ByteBuffer frame, boolean isForwardable) {
    if (isForwardable && lane == Lane.LIVE && sendConnection != null) {
      long nowNanos = messenger.getLoop().getCycleNanos();
      messenger.getForwarder().getInviter().countFrame(nodeId, frame.remaining(), nowNanos);
      sendConnection.sendForwardableFrame(frame);
    } else {
      sendFrame(frame);
    }
  }

  /** Returns whether {@code segment} has a new frame of the peer's current connection. */
  boolean receiveSegment(int relayId, ForwardingFrames.Segment segment) {
    return receiveConnection != null
        && segment.streamId() == receiveSelection.computeStreamId()
        && receiveConnection.receiveSegment(relayId, segment);
  }

  private void sendFrame(ByteBuffer frame) {
    if (sendConnection != null) {
      sendConnection.writeFrames(frame);
      return;
    }
    pendingFrames.writeRaw(frame);
    if (pendingFrames.getSize() > messenger.getConfig().maxQueuedBytes()) {
      // Nothing may follow a gap unannounced, so the whole queue goes.
      pendingFrames = new WireWriter();
      messenger.countEvent("overflows");
      messenger.getLoop().execute(this::reportLoss);
    }
    startDial();
  }

  /** Adopts {@code connection} for sending unless another one is in use. */
  void offerConnection(PeerConnection connection) {
    if (sendConnection != null) {
      return;
    }
    sendConnection = connection;
    setRefused(false);
    Frames.Select selection = new Frames.Select(messenger.getBootId(), ++sendGeneration);
    connection.getOutboundStream().setStreamId(selection.computeStreamId());
    sendFrame(messenger.encodeControlFrame(selection));
    Message handshake = messenger.createHandshakeMessage();
    if (handshake != null) {
      sendFrame(messenger.encodeControlFrame(handshake));
    }
    connection.writeFrames(pendingFrames.getView());
    pendingFrames = new WireWriter();
  }

  /**
   * Makes {@code connection} the source of the peer's messages, unless the peer has already moved
   * on.
   */
  void selectConnection(PeerConnection connection, Frames.Select selection) {
    if (selection.bootId() == receiveSelection.bootId()
        && selection.generation() <= receiveSelection.generation()) {
      connection.abort();
      return;
    }
    candidateBootId = 0;

    PeerConnection previous = receiveConnection;
    receiveSelection = selection;
    receiveConnection = connection;
    if (previous != null && !previous.equals(connection)) {
      previous.abort();
      removeConnection(previous, true);
    }
    offerConnection(connection);
    // The TCP handshake alone proves nothing: the kernel of a paused process completes it too.
    if (lane == Lane.LIVE) {
      messenger.publishLinkEvent(this, LinkEvent.CONNECTED);
    }
  }

  boolean isReceivingOn(PeerConnection connection) {
    return connection.equals(receiveConnection);
  }

  /** Publishes {@code event} if {@code connection} carries the peer's live messages. */
  void reportSilence(PeerConnection connection, LinkEvent event) {
    if (lane == Lane.LIVE && isReceivingOn(connection)) {
      messenger.publishLinkEvent(this, event);
    }
  }

  void removeConnection(PeerConnection connection, boolean carriedMessages) {
    boolean wasReceiving = connection.equals(receiveConnection);
    boolean wasSending = connection.equals(sendConnection);
    if (wasReceiving) {
      receiveConnection = null;
    }
    if (wasSending) {
      sendConnection = null;

      if (receiveConnection != null) {
        receiveConnection.abort();
      }
      // The answer to a new attempt tells a dead process from a broken connection.
      if (lane == Lane.LIVE) {
        startDial();
      }
    }
    if (carriedMessages || wasReceiving || wasSending) {
      messenger.countEvent("disconnects");
      reportLoss();
    }
  }

  private void startDial() {
    if (dialing) {
      return;
    }
    dialing = true;
    long delayNanos = Math.max(0, earliestDialNanos - messenger.getLoop().getMonotonicNanos());
    messenger.getLoop().schedule(Duration.ofNanos(delayNanos), this::openConnection);
  }

  private void openConnection() {
    HostPort address = messenger.getAddress(nodeId);
    earliestDialNanos =
        messenger.getLoop().getMonotonicNanos()
            + messenger.getConfig().reconnectBackoff().toNanos();
    if (address == null || sendConnection != null) {
      failDial(false);
    } else {
      messenger
          .getNetwork()
          .connect(
              address,
              connection -> completeDial(connection, address),
              error -> failDial(error instanceof ConnectException));
    }
  }

  private ConnectionHandler completeDial(Connection connection, HostPort address) {
    dialing = false;

    PeerConnection dialed = messenger.trackConnection(connection, this);
    if (sendConnection != null || !messenger.checkPeerIdentity(connection, nodeId)) {
      dialed.abort();
      failDial(false);
      return dialed;
    }
    HostPort alias = messenger.getLink(nodeId, Lane.LIVE).localAlias;
    int localNodeId = messenger.getLocalEndpoint().nodeId();
    dialed.writeFrames(
        messenger.encodeControlFrame(
            new Frames.Hello(
                Frames.MAGIC,
                localNodeId,
                nodeId,
                lane,
                alias == null ? messenger.getAddress(localNodeId) : alias,
                messenger.createProfile(),
                address)));
    offerConnection(dialed);
    return dialed;
  }

  private void failDial(boolean refused) {
    dialing = false;
    if (sendConnection != null) {
      return;
    }

    setRefused(refused);
    if (pendingFrames.getSize() > 0) {
      pendingFrames = new WireWriter();
      reportLoss();
    }
    if (refused) {
      messenger.publishLinkEvent(this, LinkEvent.REFUSED);
    }
  }

  private void setRefused(boolean refused) {
    if (refused != isRefused && lane == Lane.LIVE) {
      messenger.publishRefusalState(nodeId, refused);
    }
    isRefused = refused;
  }

  private void reportLoss() {
    messenger.publishLinkEvent(
        this, lane == Lane.LIVE ? LinkEvent.DISCONNECTED : LinkEvent.BULK_DISCONNECTED);
  }
}
