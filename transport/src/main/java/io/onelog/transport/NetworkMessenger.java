package io.onelog.transport;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.LoopCounter;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.PeerIdentity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Messenger} over a {@link Network}: it dispatches messages and keeps one {@link PeerLink}
 * per peer and lane.
 */
public final class NetworkMessenger implements Messenger {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkMessenger.class);
  private static final String FRAMES_METER = "onelog.transport.frames.sent";
  private static final Duration MIN_LOG_INTERVAL = Duration.ofSeconds(5);

  private record LinkKey(Endpoint peer, Lane lane) {}

  private record Registration<M>(RecordCodec<M> codec, BiConsumer<Endpoint, M> handler) {
    Runnable decodeMessage(Endpoint sender, WireReader frame) {
      M message = codec.read(frame);
      return () -> handler.accept(sender, message);
    }
  }

  private final Environment environment;
  private final Network network;
  private final Endpoint localEndpoint;
  private final TransportConfig config;
  private final long bootId;
  private final Map<LinkKey, PeerLink> links = new LinkedHashMap<>();
  private final Set<PeerConnection> connections = new LinkedHashSet<>();
  private final Map<Integer, HostPort> addresses = new HashMap<>();
  private final Map<Integer, Registration<?>> registrations = new HashMap<>();
  private final List<PeerListener> listeners = new ArrayList<>();
  private final WireWriter frameWriter = new WireWriter();
  private final LoopbackQueue loopback;
  private final LoopCounter localFrames;
  private final LoopCounter remoteFrames;
  private long earliestLogNanos;
  private @Nullable PeerFilter peerFilter;

  public NetworkMessenger(
      Environment environment, Network network, Endpoint localEndpoint, TransportConfig config) {
    this.environment = environment;
    this.network = network;
    this.localEndpoint = localEndpoint;
    this.config = config;
    this.bootId = environment.loop().getRandom().nextLong();
    this.localFrames = LoopCounter.register(environment.metrics(), FRAMES_METER, "peer", "local");
    this.remoteFrames = LoopCounter.register(environment.metrics(), FRAMES_METER, "peer", "remote");
    this.loopback =
        new LoopbackQueue(
            environment.loop(),
            frame -> decodeMessage(localEndpoint, frame.readUnsignedShort(), frame).run());
    environment
        .loop()
        .schedulePeriodic(
            config.pingInterval(),
            () -> List.copyOf(connections).forEach(PeerConnection::checkLiveness));
  }

  /**
   * Accepts other endpoints on {@code bindAddress}, and tells those that it dials to use {@code
   * advertisedAddress}.
   */
  public Listener listen(HostPort bindAddress, HostPort advertisedAddress) {
    setAddress(localEndpoint.nodeId(), advertisedAddress);
    return network.listen(bindAddress, this::acceptConnection);
  }

  /** Returns the handler of a connection that another endpoint opened. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return trackConnection(connection, null);
  }

  @Override
  public Endpoint getLocalEndpoint() {
    return localEndpoint;
  }

  @Override
  public void setAddress(int nodeId, HostPort address) {
    addresses.put(nodeId, address);
  }

  @Override
  public void send(Endpoint peer, Lane lane, Message message) {
    (peer.nodeId() == localEndpoint.nodeId() ? localFrames : remoteFrames).increment();
    if (peer.equals(localEndpoint)) {
      loopback.add(message);
    } else {
      getLink(peer, lane).send(message);
    }
  }

  @Override
  public <M extends Message> void register(Class<M> type, BiConsumer<Endpoint, M> handler) {
    int typeId = RecordCodec.getTypeId(type);
    Registration<?> previous =
        registrations.put(typeId, new Registration<>(RecordCodec.of(type), handler));
    checkInvariant(previous == null, "typeId=%d already has a handler", typeId);
  }

  @Override
  public void probeNode(int nodeId, HostPort defaultAddress) {
    if (nodeId != localEndpoint.nodeId()) {
      addresses.putIfAbsent(nodeId, defaultAddress);
      getLink(Endpoint.ofNode(nodeId), Lane.LIVE).ensureConnection();
    }
  }

  @Override
  public boolean isRefusingConnections(Endpoint peer) {
    PeerLink link = links.get(new LinkKey(peer, Lane.LIVE));
    return link != null && link.isRefused();
  }

  @Override
  public void addListener(PeerListener listener) {
    listeners.add(listener);
  }

  @Override
  public void setPeerFilter(PeerFilter filter) {
    peerFilter = filter;
  }

  @Nullable Message createHandshakeMessage(Endpoint peer) {
    return peerFilter != null && peer.isMain() ? peerFilter.createHandshakeMessage() : null;
  }

  PeerLink getLink(Endpoint peer, Lane lane) {
    return links.computeIfAbsent(new LinkKey(peer, lane), _ -> new PeerLink(this, peer, lane));
  }

  PeerConnection trackConnection(Connection connection, @Nullable PeerLink link) {
    PeerConnection tracked = new PeerConnection(this, connection, link);
    connections.add(tracked);
    return tracked;
  }

  /**
   * Returns whether the peer of {@code connection} may speak as {@code nodeId}, and counts a
   * refusal. Plaintext connections exist only within a process, or if the cluster port has no TLS.
   */
  boolean checkPeerIdentity(Connection connection, int nodeId) {
    PeerIdentity identity = connection.getPeerIdentity();
    if (!connection.isEncrypted() || (identity != null && identity.isNode(nodeId))) {
      return true;
    }
    countEvent("identity_mismatches");
    if (getLoop().getMonotonicNanos() >= earliestLogNanos) {
      earliestLogNanos = getLoop().getMonotonicNanos() + MIN_LOG_INTERVAL.toNanos();
      LOGGER.warn(
          "Refusing {} as node {}: its certificate is for {}",
          connection.getRemoteAddress(),
          nodeId,
          identity);
    }
    return false;
  }

  void removeConnection(PeerConnection connection) {
    connections.remove(connection);
  }

  /**
   * Returns the call of the handler, so that the caller can tell a malformed frame from a failed
   * handler.
   */
  Runnable decodeMessage(Endpoint sender, int typeId, WireReader frame) {
    if (peerFilter != null && !peerFilter.isAccepted(sender, typeId)) {
      return () -> countEvent("filtered_messages");
    }
    Registration<?> registration = registrations.get(typeId);
    return registration == null
        ? () -> countEvent("unhandled_messages")
        : registration.decodeMessage(sender, frame);
  }

  /** Returns the frame of {@code message}, valid until the next call. */
  ByteBuffer encodeFrame(Message message) {
    Frames.writeFrame(frameWriter.clear(), message);
    return frameWriter.getView();
  }

  void notifyListeners(Consumer<PeerListener> event) {
    List.copyOf(listeners).forEach(event);
  }

  void countEvent(String name) {
    environment.metrics().counter("onelog.transport." + name).increment();
  }

  @Nullable HostPort getAddress(Endpoint endpoint) {
    return endpoint.isMain() ? addresses.get(endpoint.nodeId()) : null;
  }

  EventLoop getLoop() {
    return environment.loop();
  }

  Network getNetwork() {
    return network;
  }

  TransportConfig getConfig() {
    return config;
  }

  long getBootId() {
    return bootId;
  }
}
