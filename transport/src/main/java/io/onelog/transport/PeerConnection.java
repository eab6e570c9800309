package io.onelog.transport;

import io.onelog.core.HostPort;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.PeerIdentity;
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

  private final NetworkMessenger messenger;
  private final Connection connection;
  private @Nullable PeerLink link;
  private @Nullable HostPort advertisedAddress;
  private @Nullable Long peerBootId;
  private int silentIntervalCount;
  private boolean wroteInInterval;
  private boolean isSilent;
  private boolean aborted;
  private boolean hasDroppedFrame;
  private boolean readEnabled = true;

  /** {@code link} is null for an accepted connection, whose first frame names the peer. */
  PeerConnection(NetworkMessenger messenger, Connection connection, @Nullable PeerLink link) {
    this.messenger = messenger;
    this.connection = connection;
    this.link = link;
  }

  void writeFrames(ByteBuffer frames) {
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
      writeFrames(messenger.encodeControlFrame(new Frames.Ping()));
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
    silentIntervalCount = 0;
    if (isSilent && link != null) {
      isSilent = false;
      link.reportSilence(this, LinkEvent.RESUMED);
    }
    boolean isProvisional = connection.isPeerProvisional();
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
        messageLink = handleControlFrame(frame);
      } catch (DecodeException e) {
        LOGGER.debug("Closing the connection from {}", connection.getRemoteAddress(), e);
        messenger.countEvent("malformed_frames");
        abort();
        return;
      }
      if (messageLink != null && isProvisional && !isClockFrame(frame)) {
        hasDroppedFrame = true;
        messenger.countEvent("provisional_drops");
        messenger.logRefusal(
            connection,
            messageLink.getNodeId(),
            "its certificate has expired by this host's clock");
      } else if (messageLink != null) {
        messenger.routeFrame(this, messageLink.getNodeId(), frame);
      }
    }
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
          "it advertises %2$s instead of %3$s; if it has moved and is no copy, run `onelog node set-address %1$d %2$s`"
              .formatted(nodeId, advertisedAddress, knownAddress));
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
