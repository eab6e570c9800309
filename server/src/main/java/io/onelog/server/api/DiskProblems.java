package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.state.DataLossRules;
import io.onelog.server.api.Health.Problem;
import io.onelog.server.api.Health.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The health problems that name the nodes for which the cluster waits, and diverged nodes. */
final class DiskProblems {
  private static final String ADVICE =
      ", which may hold commits that the running nodes lack; start them, or see `onelog node accept-loss --help`";
  private static final String START_ADVICE =
      "; if no data directory is a restored copy, `onelog cluster start-without` loses nothing";

  private DiskProblems() {}

  static List<Problem> listProblems(ClusterSnapshot snapshot) {
    boolean isCompatible = UpgradeFindings.listProblems(snapshot).isEmpty();
    String advice =
        isCompatible ? ADVICE : "; first make the nodes' builds, settings and addresses compatible";
    String startAdvice = isCompatible ? START_ADVICE : "";
    DiskStatus disks = snapshot.getDiskStatus();
    ClusterMetadata metadata = snapshot.getMetadata();
    List<Problem> problems = new ArrayList<>();
    if (disks.isUninitialized()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "not_initialized",
              "node %d has an empty data directory and finds no cluster; mount its volume, start the other nodes, or form a new cluster with `onelog cluster init`"
                  .formatted(snapshot.getLocalNodeId())));
    }
    disks
        .awaitedNodeIds()
        .forEach(
            (nodeId, awaitedIds) ->
                problems.add(
                    new Problem(
                        snapshot.isControllerReachable() ? Status.DEGRADED : Status.UNAVAILABLE,
                        "disk_unverified",
                        "node "
                            + nodeId
                            + " waits for nodes "
                            + awaitedIds
                            + advice
                            + startAdvice)));
    if (!snapshot.isControllerReachable() && !disks.silentVoterIds().isEmpty()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "voters_silent",
              "the controller waits for voters " + disks.silentVoterIds()));
    }
    if (!snapshot.isControllerReachable()
        && !disks.outdatedNodeIds().isEmpty()
        && disks.silentVoterIds().isEmpty()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "disks_outdated",
              "nodes %s have empty or older data directories, and wait for a quorum of the other voters%s"
                  .formatted(
                      disks.outdatedNodeIds(), formatAcceptanceAdvice(disks.outdatedNodeIds()))));
    }
    disks
        .logFailures()
        .forEach(
            (nodeId, failure) ->
                problems.add(
                    new Problem(
                        snapshot.isControllerReachable() ? Status.DEGRADED : Status.UNAVAILABLE,
                        "voter_log_failed",
                        "node %d cannot use its consensus log, and retries every second: %s"
                            .formatted(nodeId, failure))));
    List<Integer> damagedIds = listBlockingDamagedNodeIds(metadata);
    if (!damagedIds.isEmpty()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "shards_damaged",
              "shards have too few intact replicas for an election, because those of nodes %s are damaged or older%s"
                  .formatted(damagedIds, formatAcceptanceAdvice(damagedIds))));
    }
    List<Integer> deadIds =
        metadata.getNodes().stream()
            .filter(node -> !node.alive() && metadata.countReplicasOn(node.id()) > 0)
            .map(NodeInfo::id)
            .toList();
    int waitingCount = listWaitingShards(metadata, deadIds, metadata::isAlive).size();
    if (waitingCount > 0) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "shards_waiting",
              waitingCount + " shards wait for nodes " + deadIds + advice));
    }
    problems.addAll(listDivergedNodeProblems(disks, metadata));
    return problems;
  }

  private static List<Problem> listDivergedNodeProblems(
      DiskStatus disks, ClusterMetadata metadata) {
    List<Problem> problems = new ArrayList<>();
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

  /** Returns the names of the shards that can elect no leader without {@code lostIds}. */
  static List<String> listWaitingShards(
      ClusterMetadata metadata, List<Integer> lostIds, IntPredicate isRunning) {
    return listShardNames(
        metadata,
        shard ->
            DataLossRules.isWaitingFor(shard, lostIds, isRunning, metadata.getMinCommitQuorum()));
  }

  static List<String> listShardNames(ClusterMetadata metadata, Predicate<ShardInfo> filter) {
    List<String> names = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (filter.test(shard)) {
            names.add(StreamNames.getName(metadata, shardId.streamId()) + "/" + shardId.index());
          }
        });
    return names;
  }

  /** Returns the damaged members of the shards that the return of no node would give a leader. */
  private static List<Integer> listBlockingDamagedNodeIds(ClusterMetadata metadata) {
    Set<Integer> nodeIds = new TreeSet<>();
    metadata.forEachShard(
        (_, shard) -> {
          if (DataLossRules.isWaitingFor(
              shard, shard.damaged(), _ -> true, metadata.getMinCommitQuorum())) {
            nodeIds.addAll(shard.damaged());
          }
        });
    return List.copyOf(nodeIds);
  }

  private static String formatAcceptanceAdvice(List<Integer> nodeIds) {
    return nodeIds.stream()
        .map(String::valueOf)
        .collect(
            Collectors.joining(
                " ",
                "; to continue from the newest remaining data, run `onelog node accept-loss ",
                "`"));
  }
}
