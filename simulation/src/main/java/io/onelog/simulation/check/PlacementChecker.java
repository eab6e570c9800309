package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Event;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Once every change of membership is complete, each shard has three replicas on nodes that are not
 * draining, on as many racks as balancing allows, and no other node keeps its files.
 */
final class PlacementChecker extends Checker {
  private static final int REPLICATION_FACTOR = ClusterSettings.DEFAULT.replicationFactor();

  private final SimulatedCluster cluster;

  PlacementChecker(SimulatedCluster cluster) {
    super("placement");
    this.cluster = cluster;
  }

  @Override
  public void onEvent(Event event) {}

  @Override
  public @Nullable String findObligation() {
    List<String> obligations = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      List<String> paths = node.getHost().getDisk().listFiles();
      cluster
          .getMetadata()
          .forEachShard(
              (shardId, shard) -> {
                if (!shard.replicas().contains(node.getId())
                    && paths.stream().anyMatch(path -> path.contains("/" + shardId + "-"))) {
                  obligations.add(node + " keeps files of shard " + shardId);
                }
              });
    }
    cluster
        .getMetadata()
        .getMembership()
        .replacements()
        .keySet()
        .forEach(id -> obligations.add("node " + id + " has returned and is still being replaced"));
    return obligations.isEmpty() ? null : obligations.toString();
  }

  @Override
  public void checkHistory() {
    ClusterMetadata metadata = cluster.getMetadata();
    List<NodeInfo> activeNodes = metadata.getActiveNodes(NodeRole.STORAGE);
    long expectedRackCount = Math.min(REPLICATION_FACTOR, countRacks(activeNodes));
    metadata.forEachShard(
        (shardId, shard) -> {
          List<NodeInfo> holders =
              activeNodes.stream()
                  .filter(node -> shard.getTargetReplicas().contains(node.id()))
                  .toList();
          require(holders.size() == REPLICATION_FACTOR, shardId, " is placed as ", shard);
          require(
              !metadata.getMembership().isBalancing()
                  || requireNonNull(metadata.getStoredStream(shardId.streamId()))
                      .config()
                      .isPinned()
                  || countRacks(holders) == expectedRackCount,
              shardId,
              " does not use ",
              expectedRackCount,
              " racks: ",
              shard);
        });
  }

  private static long countRacks(List<NodeInfo> nodes) {
    return nodes.stream().map(node -> node.descriptor().rack()).distinct().count();
  }
}
