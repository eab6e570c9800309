package io.onelog.transport;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.Connection;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.PeerIdentity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The endpoint that owns a node's connections: one {@link PeerLink} per other node and lane. The
 * node's other endpoints share them, so a node sends no more TCP segments for having more loops.
 */
public final class NetworkMessenger extends EndpointMessenger {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkMessenger.class);
  private static final Duration MIN_LOG_INTERVAL = Duration.ofSeconds(5);

  /** A refused node that still runs repeats its attempt much sooner. */
  private static final Duration INCOMPATIBILITY_RETENTION = Duration.ofSeconds(10);

  private static final int MAX_INCOMPATIBLE_NODE_COUNT = 100;

  private record Incompatibility(String reason, long expiryNanos) {}

  private final Map<Integer, Incompatibility> incompatibilities = new TreeMap<>();
  private final Network network;
  private final long bootId;
  private final Long2ObjectHashMap<PeerLink> links = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<EndpointRelay> relays = new Int2ObjectHashMap<>();
  private final Set<PeerConnection> connections = new LinkedHashSet<>();
  private final Map<Integer, HostPort> addresses = new HashMap<>();
  private final Set<Integer> fixedNodeIds = new HashSet<>();
  private final WireWriter frameWriter = new WireWriter();
  private final FrameForwarder forwarder;
  private long earliestLogNanos;
  private @Nullable PeerAuthorizer authorizer;

  public NetworkMessenger(
      Environment environment, Network network, Endpoint localEndpoint, TransportConfig config) {
    super(environment, localEndpoint, new ProcessContext(config, new ConcurrentHashMap<>()));
    this.network = network;
    this.bootId = environment.loop().getRandom().nextLong();
    getProcess().endpoints().put(localEndpoint.instance(), this);
    forwarder = new FrameForwarder(this, environment.metrics());
    environment
        .loop()
        .schedulePeriodic(
            config.pingInterval(),
            () -> List.copyOf(connections).forEach(PeerConnection::checkLiveness));
  }

  /**
   * Accepts other nodes on {@code bindAddress}, and tells those that it dials to use {@code
   * advertisedAddress}.
   */
  public Listener listen(HostPort bindAddress, HostPort advertisedAddress) {
    setAddress(getLocalEndpoint().nodeId(), advertisedAddress);
    return network.listen(bindAddress, connection -> trackConnection(connection, null));
  }

  /**
   * Returns the messenger of another endpoint of this node. Call this method and the result on the
   * loop of {@code environment}.
   */
  public Messenger attachEndpoint(Environment environment, int instance) {
    EndpointRelay relay =
        new EndpointRelay(this, environment, new Endpoint(getLocalEndpoint().nodeId(), instance));
    EndpointMessenger previous = getProcess().endpoints().put(instance, relay.getEndpoint());
    checkInvariant(previous == null, "instance=%d is already attached", instance);
    getLoop().execute(() -> addRelay(instance, relay));
    return relay.getEndpoint();
  }

  /** Peers may connect while the node starts, so the endpoint first gets each link's state. */
  private void addRelay(int instance, EndpointRelay relay) {
    relays.put(instance, relay);
    for (PeerLink link : links.values()) {
      if (link.getLane() != Lane.LIVE) {
        continue;
      }
      if (isConnected(link.getNodeId())) {
        relay.forwardEvent(link, LinkEvent.CONNECTED);
      } else if (link.isRefused()) {
        relay.forwardRefusalState(link.getNodeId(), true);
      }
    }
  }

  @Override
  public void setAddress(int nodeId, HostPort address) {
    addresses.put(nodeId, address);
    fixedNodeIds.add(nodeId);
  }

  @Override
  public void setMovableAddress(int nodeId, HostPort address) {
    addresses.put(nodeId, address);
    fixedNodeIds.remove(nodeId);
  }

  @Override
  public void setPeerAuthorizer(PeerAuthorizer newAuthorizer) {
    authorizer = newAuthorizer;
  }

  @Override
  public void setRelayId(int relayId) {
    forwarder.setRelayId(getLocalEndpoint().instance(), relayId);
  }

  @Override
  public void probeNode(int nodeId, HostPort defaultAddress) {
    if (nodeId != getLocalEndpoint().nodeId()) {
      addresses.putIfAbsent(nodeId, defaultAddress);
      getLink(nodeId, Lane.LIVE).ensureConnection();
    }
  }

  @Override
  public boolean isRefusingConnections(Endpoint peer) {
    PeerLink link = findLiveLink(peer.nodeId());
    return link != null && link.isRefused();
  }

  @Override
  public Map<Integer, String> getIncompatibleNodes() {
    expireIncompatibilities();
    Map<Integer, String> reasons = new TreeMap<>();
    incompatibilities.forEach((nodeId, entry) -> reasons.put(nodeId, entry.reason()));
    return reasons;
  }

  @Override
  void sendToOtherNode(Endpoint peer, Lane lane, Message message) {
    writeFrame(frameWriter.clear(), peer, message);
    getLink(peer.nodeId(), lane).sendFrame(frameWriter.getView(), message.isForwardable());
  }

  @Override
  void disconnectNode(int nodeId) {
    connections.stream()
        .filter(connection -> connection.isLinkedTo(nodeId))
        .forEach(PeerConnection::abort);
  }

  /** Passes a frame of {@code nodeId} to the endpoint that it names. */
  void routeFrame(PeerConnection source, int nodeId, ByteBuffer frame) {
    PeerPrivilege privilege = getPrivilege(nodeId, source.getPeerIdentity());
    if (privilege == PeerPrivilege.NONE) {
      refuseMessage(nodeId, privilege, "any");
      return;
    }
    boolean isGateway = privilege == PeerPrivilege.GATEWAY;
    int instance = Frames.getTargetInstance(frame);
    if (instance == getLocalEndpoint().instance()) {
      handleFrame(nodeId, isGateway, frame);
      return;
    }
    EndpointRelay relay = relays.get(instance);
    if (relay == null) {
      countEvent("unhandled_messages");
    } else if (checkFilter(new Endpoint(nodeId, Frames.getSourceInstance(frame)), frame)) {
      relay.forwardFrame(source, nodeId, isGateway, frame);
    }
  }

  /** {@code identity} is null without TLS, where any process can claim any {@code nodeId}. */
  private PeerPrivilege getPrivilege(int nodeId, @Nullable PeerIdentity identity) {
    if (identity == null) {
      return PeerPrivilege.FULL;
    }
    PeerPrivilege registered =
        authorizer == null ? PeerPrivilege.FULL : authorizer.getPrivilege(nodeId);
    return registered == PeerPrivilege.FULL && identity.kind() == PeerIdentity.Kind.GATEWAY
        ? PeerPrivilege.GATEWAY
        : registered;
  }

  @Override
  void refuseMessage(int nodeId, PeerPrivilege privilege, String typeName) {
    super.refuseMessage(nodeId, privilege, typeName);
    if (authorizer != null) {
      authorizer.onMessageRefused(nodeId, privilege);
    }
  }

  void publishLinkEvent(PeerLink link, LinkEvent event) {
    List.copyOf(relays.values()).forEach(relay -> relay.forwardEvent(link, event));
    handleLinkEvent(link.getNodeId(), event);
  }

  void publishRefusalState(int nodeId, boolean isRefusing) {
    relays.values().forEach(relay -> relay.forwardRefusalState(nodeId, isRefusing));
  }

  @Nullable PeerLink findLiveLink(int nodeId) {
    return links.get(computeLinkKey(nodeId, Lane.LIVE));
  }

  PeerLink getLink(int nodeId, Lane lane) {
    long key = computeLinkKey(nodeId, lane);
    PeerLink link = links.get(key);
    if (link == null) {
      link = new PeerLink(this, nodeId, lane);
      links.put(key, link);
    }
    return link;
  }

  PeerConnection trackConnection(Connection connection, @Nullable PeerLink link) {
    PeerConnection tracked = new PeerConnection(this, connection, link);
    connections.add(tracked);
    return tracked;
  }

  boolean isConnectedToOtherProcess(int nodeId, long peerBootId) {
    return connections.stream()
        .anyMatch(
            connection -> connection.isLinkedTo(nodeId) && connection.hasOtherBootId(peerBootId));
  }

  void removeConnection(PeerConnection connection) {
    connections.remove(connection);
  }

  /**
   * Returns whether the peer of {@code connection} may speak as {@code nodeId}, and counts a
   * refusal. Plaintext connections exist only if the cluster port has no TLS.
   */
  boolean checkPeerIdentity(Connection connection, int nodeId) {
    PeerIdentity identity = connection.getPeerIdentity();
    if (!connection.isEncrypted() || (identity != null && identity.isNode(nodeId))) {
      return true;
    }
    countEvent("identity_mismatches");
    logRefusal(connection, nodeId, "its certificate is for " + identity);
    return false;
  }

  NodeProfile createProfile() {
    VersionGate gate = getVersionGate();
    return new NodeProfile(
        gate.getBuild(),
        gate.getPreparedVersion().getNumber(),
        gate.getNewestVersion().getNumber(),
        getShardLoopCount());
  }

  void recordIncompatibility(Connection connection, int nodeId, String reason) {
    countEvent("incompatible_peers");
    logRefusal(connection, nodeId, reason);
    expireIncompatibilities();
    if (incompatibilities.size() < MAX_INCOMPATIBLE_NODE_COUNT) {
      long expiryNanos = getLoop().getMonotonicNanos() + INCOMPATIBILITY_RETENTION.toNanos();
      incompatibilities.put(nodeId, new Incompatibility(reason, expiryNanos));
    }
  }

  void clearIncompatibility(int nodeId) {
    incompatibilities.remove(nodeId);
  }

  private void expireIncompatibilities() {
    long nowNanos = getLoop().getMonotonicNanos();
    incompatibilities.values().removeIf(entry -> entry.expiryNanos() <= nowNanos);
  }

  void logRefusal(Connection connection, int nodeId, String reason) {
    if (getLoop().getMonotonicNanos() >= earliestLogNanos) {
      earliestLogNanos = getLoop().getMonotonicNanos() + MIN_LOG_INTERVAL.toNanos();
      LOGGER.warn("Refusing {} as node {}: {}", connection.getRemoteAddress(), nodeId, reason);
    }
  }

  /** Returns the frame of a message between two nodes' main loops, valid until the next send. */
  ByteBuffer encodeControlFrame(Message message) {
    return encodeMainFrame(frameWriter, message);
  }

  /** As {@link #encodeControlFrame}, but replaces the contents of {@code writer}. */
  ByteBuffer encodeMainFrame(WireWriter writer, Message message) {
    writer.clear().setClusterVersion(getVersionGate().getActiveVersion());
    Frames.writeFrame(writer, Endpoint.MAIN_INSTANCE, Endpoint.MAIN_INSTANCE, message);
    return writer.getView();
  }

  FrameForwarder getForwarder() {
    return forwarder;
  }

  @Nullable HostPort getAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  boolean hasFixedAddress(int nodeId) {
    return fixedNodeIds.contains(nodeId);
  }

  Network getNetwork() {
    return network;
  }

  long getBootId() {
    return bootId;
  }

  private static long computeLinkKey(int nodeId, Lane lane) {
    return 2L * nodeId + (lane == Lane.BULK ? 1 : 0);
  }
}
