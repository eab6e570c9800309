package io.onelog.metadata.service;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.client.ControllerClient;
import io.onelog.metadata.protocol.RemovalNotice;
import io.onelog.metadata.state.NodeAdmission;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerAuthorizer;
import io.onelog.transport.PeerPrivilege;
import io.onelog.transport.TokenBucket;
import java.util.Set;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Derives the privilege of each node's key from the newest image: none for a removed node, and a
 * gateway's for one that has registered only that role. Such a node cannot register another role,
 * so a privilege only falls, and an old image never refuses what a new one allows.
 */
final class NodeKeyAuthorizer implements PeerAuthorizer {
  private static final int MAX_REFUSALS_PER_SECOND = 100;

  /** Tells a process why its messages are dropped, so that it stops instead of waiting. */
  @Since(ClusterVersion.V4)
  @TypeId(2390)
  record KeyRefusal(long clusterId, boolean isRemoved) implements Message {}

  private final Environment environment;
  private final NodeDescriptor node;
  private final Messenger messenger;
  private final ControllerClient client;
  private final Set<Integer> seedIds;
  private final LongSupplier clusterIdSupplier;
  private final Int2ObjectHashMap<PeerPrivilege> privileges = new Int2ObjectHashMap<>();
  private final TokenBucket refusalTokens = new TokenBucket(MAX_REFUSALS_PER_SECOND);

  /** {@code clusterIdSupplier} gives 0 while this node does not know its cluster. */
  NodeKeyAuthorizer(
      Environment environment,
      NodeDescriptor node,
      Messenger messenger,
      ControllerClient client,
      Set<Integer> seedIds,
      LongSupplier clusterIdSupplier) {
    this.environment = environment;
    this.node = node;
    this.messenger = messenger;
    this.client = client;
    this.seedIds = seedIds;
    this.clusterIdSupplier = clusterIdSupplier;
  }

  /** {@code savedImage} applies until the node has registered. */
  void start(ClusterMetadata savedImage) {
    updatePrivileges(savedImage);
    client.addListener(this::updatePrivileges);
    messenger.register(KeyRefusal.class, this::handleRefusal);
    messenger.setPeerAuthorizer(this);
  }

  /** Before version 4, a gateway's build may submit any command for its HTTP clients. */
  private void updatePrivileges(ClusterMetadata image) {
    privileges.clear();
    if (image.getMembership().upgrade().isActive(ClusterVersion.V4)) {
      image.getMembership().removedIds().forEach(id -> privileges.put(id, PeerPrivilege.NONE));
      for (NodeInfo other : image.getNodes()) {
        if (other.descriptor().isGatewayOnly()) {
          privileges.put(other.id(), PeerPrivilege.GATEWAY);
        }
      }
    }
  }

  @Override
  public PeerPrivilege getPrivilege(int nodeId) {
    return privileges.getOrDefault(nodeId, PeerPrivilege.FULL);
  }

  /** Only a current image may stop another node, since a restore can undo a removal. */
  @Override
  public void onMessageRefused(int nodeId, PeerPrivilege privilege) {
    if (environment.getVersionGate().isActive(ClusterVersion.V4)
        && !node.isGatewayOnly()
        && client.isControllerReachable()
        && refusalTokens.tryAcquire(environment.loop().getMonotonicNanos())) {
      long clusterId = clusterIdSupplier.getAsLong();
      boolean isRemoved = privilege == PeerPrivilege.NONE;
      if (isRemoved) {
        // A diverged node accepts only this message.
        messenger.send(Endpoint.ofNode(nodeId), new RemovalNotice(clusterId));
      }
      messenger.send(Endpoint.ofNode(nodeId), new KeyRefusal(clusterId, isRemoved));
    }
  }

  private void handleRefusal(Endpoint sender, KeyRefusal refusal) {
    long clusterId = clusterIdSupplier.getAsLong();
    if (clusterId == 0 ? !seedIds.contains(sender.nodeId()) : clusterId != refusal.clusterId()) {
      return;
    }
    if (refusal.isRemoved()) {
      throw new NodeRefusedException(NodeAdmission.describeRemoval(node.id()));
    }
    if (!node.isGatewayOnly()) {
      throw new NodeRefusedException(
          "the certificate or the registration of node %d allows only the gateway role; for the roles %s, use a new node_id and `onelog tls issue node`"
              .formatted(node.id(), node.roles()));
    }
  }
}
