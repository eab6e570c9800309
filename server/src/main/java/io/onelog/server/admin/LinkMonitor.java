package io.onelog.server.admin;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the live nodes with which this node needs a connection and has none, or a silent one.
 * Heartbeats and the replication layer keep trying to open those connections.
 */
final class LinkMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView view;
  private Map<Integer, Long> cutSinceNanosByNodeId = Map.of();

  LinkMonitor(EventLoop loop, Messenger messenger, MetadataView view) {
    this.loop = loop;
    this.messenger = messenger;
    this.view = view;
    loop.schedulePeriodic(CHECK_INTERVAL, this::checkLinks);
  }

  /** Returns, by node id, the milliseconds for which each missing link has been seen to be cut. */
  Map<Integer, Long> measureCutLinks() {
    checkLinks();
    Map<Integer, Long> durationsMs = new TreeMap<>();
    cutSinceNanosByNodeId.forEach(
        (nodeId, sinceNanos) ->
            durationsMs.put(
                nodeId, TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - sinceNanos)));
    return durationsMs;
  }

  private void checkLinks() {
    ClusterMetadata metadata = view.getMetadata();
    NodeInfo localNode = metadata.getNode(messenger.getLocalEndpoint().nodeId());
    Map<Integer, Long> updated = new TreeMap<>();
    for (NodeInfo node : metadata.getNodes()) {
      if (localNode != null
          && needsLink(metadata, localNode, node)
          && (!messenger.isConnected(node.id()) || messenger.isSilent(node.id()))) {
        updated.put(
            node.id(), cutSinceNanosByNodeId.getOrDefault(node.id(), loop.getMonotonicNanos()));
      }
    }
    cutSinceNanosByNodeId = updated;
  }

  private static boolean needsLink(ClusterMetadata metadata, NodeInfo localNode, NodeInfo node) {
    return node.alive()
        && node.id() != localNode.id()
        && (metadata.getMembership().voters().contains(node.id())
            || (localNode.hasRole(NodeRole.STORAGE)
                && (node.hasRole(NodeRole.STORAGE) || node.hasRole(NodeRole.GATEWAY))));
  }
}
