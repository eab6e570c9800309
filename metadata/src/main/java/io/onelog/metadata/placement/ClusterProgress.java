package io.onelog.metadata.placement;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Tells what remains until the cluster has finished every change and is fully redundant. */
public final class ClusterProgress {
  private ClusterProgress() {}

  /** Returns the unfinished work, for an operator; none if the cluster is settled. */
  public static List<String> findPendingWork(ClusterMetadata metadata) {
    List<String> work = new ArrayList<>();
    if (metadata.getSessionStream() == null) {
      work.add("the initial storage nodes have yet to register");
    }
    for (NodeSummary summary : NodeSummary.summarizeNodes(metadata)) {
      int nodeId = summary.node().id();
      if (!summary.node().alive()
          && (summary.replicaCount() > 0 || summary.vote() == NodeSummary.Vote.VOTER)) {
        work.add("node %d is dead".formatted(nodeId));
      } else if (summary.outOfSyncCount() > 0) {
        work.add("node %d has %d replicas out of sync".formatted(nodeId, summary.outOfSyncCount()));
      }
      if (summary.state() == NodeSummary.State.DRAINING) {
        work.add(
            "node %d is draining, with %d replicas left".formatted(nodeId, summary.replicaCount()));
        metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .filter(
                node ->
                    summary.replicaCount() > 0
                        && !node.alive()
                        && node.descriptor().sharesRack(summary.node().descriptor()))
            .forEach(
                node ->
                    work.add(
                        "the drain of node %d keeps replicas in their rack, where node %d is dead; start, drain or remove that"
                            .formatted(nodeId, node.id())));
      }
    }
    metadata
        .getMembership()
        .demotions()
        .forEach(
            (nodeId, demotion) ->
                work.add("node %d is demoted for a %s".formatted(nodeId, demotion.describe())));
    int changingId = metadata.getMembership().voters().getChangingId();
    if (changingId != ShardInfo.NO_NODE) {
      work.add("node %d is joining or leaving the voters".formatted(changingId));
    }
    addCount(work, countShards(metadata, shard -> shard.move() != null), "shards are moving");
    addCount(
        work, MovePlanner.planMoves(metadata, Integer.MAX_VALUE).size(), "moves are due to start");
    addCount(
        work,
        countShards(
            metadata,
            shard -> shard.move() == null && shard.leaderId() != shard.getPreferredLeaderId()),
        "shards are not led by their preferred replica");
    return work;
  }

  private static long countShards(ClusterMetadata metadata, Predicate<ShardInfo> filter) {
    return metadata.streamShards().filter(filter).count();
  }

  private static void addCount(List<String> work, long count, String description) {
    if (count > 0) {
      work.add(count + " " + description);
    }
  }
}
