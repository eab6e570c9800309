package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.state.DataLossRules;
import io.onelog.server.api.Health.Problem;
import io.onelog.server.api.Health.Status;
import java.util.ArrayList;
import java.util.List;

/** The health problems that name the nodes for which the cluster waits, and diverged nodes. */
final class DiskProblems {
  private static final String ADVICE =
      ", which may hold commits that the running nodes lack; start them, or see `onelog node accept-loss --help`";

  private DiskProblems() {}

  static List<Problem> listProblems(ClusterSnapshot snapshot) {
    DiskStatus disks = snapshot.getDiskStatus();
    ClusterMetadata metadata = snapshot.getMetadata();
    List<Problem> problems = new ArrayList<>();
    disks
        .awaitedNodeIds()
        .forEach(
            (nodeId, awaitedIds) ->
                problems.add(
                    new Problem(
                        snapshot.isControllerReachable() ? Status.DEGRADED : Status.UNAVAILABLE,
                        "disk_unverified",
                        "node " + nodeId + " waits for nodes " + awaitedIds + ADVICE)));
    if (!snapshot.isControllerReachable() && !disks.silentVoterIds().isEmpty()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "voters_silent",
              "the controller waits for voters " + disks.silentVoterIds()));
    }
    List<Integer> deadIds =
        metadata.getNodes().stream()
            .filter(node -> !node.alive() && metadata.countReplicasOn(node.id()) > 0)
            .map(NodeInfo::id)
            .toList();
    int waitingCount = listWaitingShards(metadata, deadIds).size();
    if (waitingCount > 0) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "shards_waiting",
              waitingCount + " shards wait for nodes " + deadIds + ADVICE));
    }
    for (int nodeId : disks.divergedNodeIds()) {
      if (!metadata.getMembership().isRemoved(nodeId)) {
        problems.add(
            new Problem(
                Status.DEGRADED,
                "node_diverged",
                "node %d is isolated, because it may hold commits that the cluster has lost; stop it, save them with `onelog log export`, and start it with an empty data directory"
                    .formatted(nodeId)));
      }
    }
    return problems;
  }

  /** Returns the names of the shards that can elect no leader without {@code absentIds}. */
  static List<String> listWaitingShards(ClusterMetadata metadata, List<Integer> absentIds) {
    List<String> names = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (DataLossRules.isWaitingFor(shard, absentIds, metadata.getCommitQuorum())) {
            names.add(StreamNames.getName(metadata, shardId.streamId()) + "/" + shardId.index());
          }
        });
    return names;
  }
}
