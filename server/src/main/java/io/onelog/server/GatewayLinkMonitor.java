package io.onelog.server;

import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.List;

/**
 * Detects that a gateway reaches the controller but not every shard's leader, so that a load
 * balancer should prefer the other gateways. Confined to the main loop.
 */
final class GatewayLinkMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Long enough for leaderships to move, and shorter than the gateway holds a device. */
  private static final int REQUIRED_CHECK_COUNT = 10;

  /** The controller's leader relays it, because the gateways may not reach each other. */
  @TypeId(474)
  record Query(int originId, boolean isRelayed) implements GatewayMessage {}

  @TypeId(475)
  record Report(int originId, boolean reachesAllLeaders) implements GatewayMessage {}

  private final Messenger messenger;
  private final MetadataClient client;

  /** Whether another gateway has reported all its links since the last check. */
  private boolean hasConnectedPeer;

  private int failedCheckCount;
  private volatile boolean isPartitioned;

  GatewayLinkMonitor(Messenger messenger, MetadataClient client) {
    this.messenger = messenger;
    this.client = client;
  }

  void registerHandlers() {
    messenger.register(Query.class, this::onQuery);
    messenger.register(Report.class, (_, report) -> onReport(report));
  }

  void start(EventLoop loop) {
    loop.schedulePeriodic(CHECK_INTERVAL, this::checkLinks);
  }

  /**
   * Returns whether this gateway lacks a link to a live leader, while another gateway has all its
   * links. Thread-safe.
   */
  boolean isPartitioned() {
    return isPartitioned;
  }

  private void onQuery(Endpoint sender, Query query) {
    if (query.isRelayed()) {
      messenger.send(
          sender,
          new Report(query.originId(), client.isControllerReachable() && !hasUnreachableLeader()));
      return;
    }
    listOtherNodeIds(NodeRole.GATEWAY, query.originId()).stream()
        .filter(nodeId -> !client.getMetadata().getMembership().isDraining(nodeId))
        .forEach(
            nodeId -> messenger.send(Endpoint.ofNode(nodeId), new Query(query.originId(), true)));
  }

  private void onReport(Report report) {
    if (report.originId() == client.getNodeId()) {
      hasConnectedPeer |= report.reachesAllLeaders();
    } else {
      messenger.send(Endpoint.ofNode(report.originId()), report);
    }
  }

  private void checkLinks() {
    boolean hasFailed = client.isControllerReachable() && hasUnreachableLeader();
    failedCheckCount = hasFailed ? failedCheckCount + 1 : 0;
    isPartitioned = failedCheckCount > REQUIRED_CHECK_COUNT && hasConnectedPeer;
    hasConnectedPeer = false;
    if (failedCheckCount >= REQUIRED_CHECK_COUNT) {
      messenger.send(
          Endpoint.ofNode(client.getMetadata().getControllerId()),
          new Query(client.getNodeId(), false));
    }
  }

  /** Each storage node keeps dialing every live gateway, so an idle link is connected too. */
  private boolean hasUnreachableLeader() {
    ClusterMetadata metadata = client.getMetadata();
    List<Integer> unreachableIds =
        listOtherNodeIds(NodeRole.STORAGE, client.getNodeId()).stream()
            .filter(nodeId -> !messenger.isConnected(nodeId))
            .toList();
    return !unreachableIds.isEmpty()
        && metadata.streamShards().anyMatch(shard -> unreachableIds.contains(shard.leaderId()));
  }

  private List<Integer> listOtherNodeIds(NodeRole role, int excludedId) {
    return client.getMetadata().getNodes().stream()
        .filter(node -> node.alive() && node.hasRole(role) && node.id() != excludedId)
        .map(NodeInfo::id)
        .toList();
  }
}
