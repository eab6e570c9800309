package io.onelog.metadata.identity;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.AddressDeclaration;
import io.onelog.metadata.protocol.VoterAnnouncement;
import io.onelog.metadata.protocol.VoterQuery;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest voter set that this node knows. It starts as the configured one, and is replaced by
 * later versions from the identity file, the controller and other nodes. It only says whom to
 * contact: the consensus group itself knows who has a vote.
 */
public final class VoterTracker {
  private static final Logger LOG = LoggerFactory.getLogger(VoterTracker.class);

  private final EventLoop loop;
  private final Messenger messenger;
  private final VoterSet configured;
  private final long discoveryEndNanos;
  private final Map<Integer, HostPort> addresses = new TreeMap<>();

  /** The nodes that have yet to register the address that an operator has declared. */
  private final Set<Integer> movingNodeIds = new HashSet<>();

  /** By node id, the registration with the greatest incarnation that this process has seen. */
  private final Map<Integer, NodeInfo> registrations = new HashMap<>();

  private VoterSet voters;
  private long clusterId;

  /** Other nodes drop the declarations of a gateway, so it relays none. */
  private boolean isGatewayOnly;

  /** {@code configuredVoters} need not vote any more; any running node of the cluster will do. */
  public VoterTracker(
      EventLoop loop,
      MetadataConfig config,
      Messenger messenger,
      Map<Integer, HostPort> configuredVoters) {
    this.loop = loop;
    this.messenger = messenger;
    this.configured = VoterSet.createConfigured(configuredVoters);
    this.voters = configured;
    this.discoveryEndNanos = loop.getMonotonicNanos() + config.failureTimeout().toNanos();
    configured.addresses().forEach(this::fixAddress);
    messenger.register(
        AddressDeclaration.class, (_, declaration) -> onAddressDeclared(declaration));
    messenger.register(VoterQuery.class, this::onQuery);
    messenger.register(VoterAnnouncement.class, this::onAnnouncement);
  }

  public VoterSet getVoters() {
    return voters;
  }

  /** Takes {@code newVoters} if they are newer, unless they belong to another cluster. */
  public void adoptVoters(long voterClusterId, VoterSet newVoters) {
    if (newVoters.version() > voters.version() && (clusterId == 0 || clusterId == voterClusterId)) {
      voters = newVoters;
      clusterId = voterClusterId;
      voters.addresses().forEach(this::setAddress);
      LOG.info("The voters are {}, with the target {}", voters.voterIds(), voters.targetIds());
    }
  }

  /** Ignores the voters of every cluster but {@code ownClusterId} from now on, unless it is 0. */
  public void bindToCluster(long ownClusterId) {
    if (ownClusterId != 0 && ownClusterId != clusterId) {
      clusterId = ownClusterId;
      voters = configured;
    }
  }

  /**
   * Records the address that {@code nodeId} has registered. A configured or declared address takes
   * precedence.
   */
  public void setAddress(int nodeId, HostPort address) {
    if (hasAddress(nodeId, address)) {
      movingNodeIds.remove(nodeId);
    }
    if (!configured.contains(nodeId) && !movingNodeIds.contains(nodeId)) {
      fixAddress(nodeId, address);
    }
  }

  /** As {@link #setAddress}. A node without a data directory may change its address undeclared. */
  public void setRegisteredNode(NodeInfo registration) {
    NodeDescriptor node = registration.descriptor();
    followRegistration(registration);
    if (node.id() == messenger.getLocalEndpoint().nodeId()) {
      isGatewayOnly = node.isGatewayOnly();
    }
    if (node.hasRole(NodeRole.STORAGE)
        || node.hasRole(NodeRole.CONTROLLER)
        || configured.contains(node.id())) {
      setAddress(node.id(), node.clusterAddress());
    } else if (node.id() != messenger.getLocalEndpoint().nodeId()) {
      addresses.put(node.id(), node.clusterAddress());
      messenger.setMovableAddress(node.id(), node.clusterAddress());
    }
  }

  /**
   * A configured address that a node has registered and then left is outdated. The controller
   * accepts such a move only after its declaration, which this node may have missed.
   */
  private void followRegistration(NodeInfo registration) {
    int nodeId = registration.id();
    NodeInfo previous = registrations.get(nodeId);
    if (previous != null && previous.incarnation() >= registration.incarnation()) {
      return;
    }
    registrations.put(nodeId, registration);
    if (previous != null
        && configured.contains(nodeId)
        && hasAddress(nodeId, previous.descriptor().clusterAddress())) {
      fixAddress(nodeId, registration.descriptor().clusterAddress());
    }
  }

  public boolean hasAddress(int nodeId, HostPort address) {
    return address.equals(addresses.get(nodeId));
  }

  /** Sends {@code message} to each node whose address is known, and to this one. */
  public void sendToKnownNodes(Message message) {
    Stream.concat(Stream.of(messenger.getLocalEndpoint().nodeId()), addresses.keySet().stream())
        .distinct()
        .forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), message));
  }

  private void onAddressDeclared(AddressDeclaration declaration) {
    int nodeId = declaration.nodeId();
    if (!hasAddress(nodeId, declaration.address())) {
      LOG.info("An operator has moved nodeId={} to {}", nodeId, declaration.address());
      movingNodeIds.add(nodeId);
      fixAddress(nodeId, declaration.address());
    }
    if (!declaration.isRelayed() && !isGatewayOnly) {
      sendToKnownNodes(new AddressDeclaration(nodeId, declaration.address(), true));
    }
  }

  private void fixAddress(int nodeId, HostPort address) {
    addresses.put(nodeId, address);
    // A copy must not pass as its original by advertising the address that it finds in a list.
    if (nodeId != messenger.getLocalEndpoint().nodeId()) {
      messenger.setAddress(nodeId, address);
    }
  }

  /** Asks the known and the configured voters for a newer set. */
  public void queryVoters() {
    Stream.concat(voters.getNodeIds().stream(), configured.getNodeIds().stream())
        .distinct()
        .forEach(
            nodeId -> messenger.send(Endpoint.ofNode(nodeId), new VoterQuery(voters.version())));
  }

  public void announceVoters(int nodeId) {
    messenger.send(Endpoint.ofNode(nodeId), new VoterAnnouncement(clusterId, voters));
  }

  private void onQuery(Endpoint sender, VoterQuery query) {
    if (query.knownVersion() < voters.version()) {
      announceVoters(sender.nodeId());
    } else if (query.knownVersion() > voters.version()) {
      // The sender may be a new voter that needs this node for a majority, and is unknown to it.
      messenger.send(sender, new VoterQuery(voters.version()));
    }
  }

  /**
   * A node without a cluster tries its configured voters first, since another cluster may know its
   * address.
   */
  private void onAnnouncement(Endpoint sender, VoterAnnouncement announcement) {
    if (clusterId != 0
        || configured.contains(sender.nodeId())
        || loop.getMonotonicNanos() >= discoveryEndNanos) {
      adoptVoters(announcement.clusterId(), announcement.voters());
    }
  }
}
