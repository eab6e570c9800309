package io.onelog.server.api;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.server.admin.LoadSample;
import io.onelog.server.admin.QueryResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node in {@code GET /v1/nodes}.
 *
 * @param isController whether it leads the controller
 * @param isDemoted whether it is too slow to lead
 * @param isReplacing whether its replicas are being rebuilt on other nodes
 * @param storedBytes the size of its replicas' logs; null if it has opened none of them or, like
 *     {@code load}, if it did not answer
 */
public record NodeView(
    int id,
    State state,
    List<NodeRole> roles,
    boolean isController,
    boolean isDemoted,
    boolean isReplacing,
    String rack,
    long incarnation,
    String build,
    String clusterAddress,
    @Nullable String mqttAddress,
    @Nullable String kafkaAddress,
    @Nullable String httpAddress,
    int replicaCount,
    int leaderCount,
    @Nullable Long storedBytes,
    @Nullable LoadSample load) {
  /** Whether a node works. */
  public enum State {
    UP,
    /** The controller has not declared it dead, but it did not answer. */
    UNREACHABLE,
    DEAD
  }

  /** The body of {@code GET /v1/nodes}. */
  public record Listing(List<NodeView> nodes) {}

  static List<NodeView> describeNodes(ClusterSnapshot snapshot) {
    ClusterMetadata metadata = snapshot.getMetadata();
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    metadata.forEachShard(
        (_, shard) -> {
          shard.replicas().forEach(nodeId -> replicaCounts.merge(nodeId, 1, Integer::sum));
          leaderCounts.merge(shard.leaderId(), 1, Integer::sum);
        });
    List<NodeView> views = new ArrayList<>();
    for (NodeInfo node : metadata.getNodes()) {
      NodeDescriptor descriptor = node.descriptor();
      QueryResult.NodeReport report = snapshot.findReport(node.id());
      int replicaCount = replicaCounts.getOrDefault(node.id(), 0);
      views.add(
          new NodeView(
              node.id(),
              computeState(snapshot, node),
              descriptor.roles(),
              snapshot.isControllerReachable() && node.id() == metadata.getControllerId(),
              metadata.getMembership().isDemoted(node.id()),
              metadata.getMembership().replacements().containsKey(node.id()),
              descriptor.rack(),
              node.incarnation(),
              descriptor.build().name(),
              descriptor.clusterAddress().toString(),
              formatAddress(descriptor.mqttAddress()),
              formatAddress(descriptor.kafkaAddress()),
              formatAddress(descriptor.httpAddress()),
              replicaCount,
              leaderCounts.getOrDefault(node.id(), 0),
              report == null || (report.replicas().isEmpty() && replicaCount > 0)
                  ? null
                  : report.replicas().stream()
                      .mapToLong(QueryResult.ReplicaReport::sizeBytes)
                      .sum(),
              report == null ? null : report.load()));
    }
    return views;
  }

  static State computeState(ClusterSnapshot snapshot, NodeInfo node) {
    if (snapshot.findReport(node.id()) != null) {
      return State.UP;
    }
    return node.alive() ? State.UNREACHABLE : State.DEAD;
  }

  private static @Nullable String formatAddress(@Nullable HostPort address) {
    return address == null ? null : address.toString();
  }
}
