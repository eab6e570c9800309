package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.state.DataLossRules;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Lets an operator end the cluster's wait for nodes that will not return. */
final class DataLossRoutes {
  private final ApiContext context;

  /** The nodes of an unfinished acceptance, which recover while the client repeats its request. */
  private volatile List<Integer> recoveringIds = List.of();

  DataLossRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("POST", "/v1/data-loss", Permission.ALTER_CLUSTER, this::handleRequest);
  }

  /** The wait has two stages, nodes and then shards, so a client repeats the request. */
  private DataLossReport handleRequest(ApiRequest request) {
    DataLossReport.Selection selection = request.readBody(DataLossReport.Selection.class);
    List<Integer> lostIds = selection.nodeIds();
    if (lostIds == null || lostIds.isEmpty() || lostIds.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(ApiException.Code.INVALID_REQUEST, "nodeIds must list node ids");
    }
    request.setChangeDescription(selection.toString());
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    boolean isRepeated = isRecovering(lostIds);
    if (!selection.accept() || !isRepeated) {
      requireLostNode(snapshot, lostIds);
    }
    DataLossReport report = describeLoss(snapshot, lostIds);
    recordRequest(snapshot.getMetadata(), lostIds, selection.accept(), report.pendingWork());
    if (selection.accept()) {
      // Only once, because each such shard has a single intact replica again after its election.
      if (!isRepeated && !listLastCopyShards(snapshot, lostIds).isEmpty()) {
        context.mainLoop().submitCommand(new Command.AcceptLastCopyDamage(lostIds));
      }
      MetadataClient client = context.node().getMetadataService().getClient();
      context
          .mainLoop()
          .runTask(
              () -> {
                client.stopWaitingFor(lostIds);
                return lostIds;
              });
      ClusterMetadata metadata = snapshot.getMetadata();
      if (snapshot.isControllerReachable()
          && lostIds.stream().allMatch(id -> isStateRecorded(snapshot, id))) {
        List<Integer> affectedIds =
            lostIds.stream()
                .filter(
                    id ->
                        !metadata.isAlive(id)
                            || !listWaitingShards(snapshot, List.of(id)).isEmpty())
                .toList();
        if (!listWaitingShards(snapshot, affectedIds).isEmpty()) {
          context.mainLoop().submitCommand(new Command.AcceptDataLoss(affectedIds));
        }
      }
    }
    return report;
  }

  boolean isRecovering(List<Integer> lostIds) {
    return lostIds.equals(recoveringIds);
  }

  /** A refusal ends the acceptance too, so that the operator's next command counts as a new one. */
  void recordRequest(
      ClusterMetadata metadata,
      List<Integer> lostIds,
      boolean isAccepted,
      List<String> pendingWork) {
    if (isAccepted) {
      recoveringIds = pendingWork.isEmpty() ? List.of() : lostIds;
    }
    if (pendingWork.isEmpty()) {
      requireCompleteSelection(metadata, lostIds);
    }
  }

  /** Refuses {@code lostIds} if a shard waits for one of them together with other dead nodes. */
  static void requireCompleteSelection(ClusterMetadata metadata, List<Integer> lostIds) {
    metadata.forEachShard(
        (_, shard) -> {
          List<Integer> deadIds =
              shard.isr().stream()
                  .filter(id -> shard.isIntactIsrMember(id) && !metadata.isAlive(id))
                  .sorted()
                  .toList();
          if (!Collections.disjoint(deadIds, lostIds)
              && DataLossRules.isWaitingFor(
                  shard, deadIds, metadata::isAlive, metadata.getMinCommitQuorum())) {
            throw new ApiException(
                ApiException.Code.CONFLICT,
                "shards wait for any of nodes "
                    + deadIds
                    + "; start one, or name all of them in one command");
          }
          List<Integer> unnamedIds =
              DataLossRules.listUnnamedDeadReplicas(metadata, shard, lostIds);
          if (DataLossRules.dependsOnLastCopy(shard, lostIds) && !unnamedIds.isEmpty()) {
            throw new ApiException(
                ApiException.Code.CONFLICT,
                "dead nodes "
                    + unnamedIds
                    + " may hold what a last copy cannot read; start them, or name them too");
          }
        });
  }

  static boolean isRunning(ClusterSnapshot snapshot, int nodeId) {
    return nodeId == snapshot.getLocalNodeId()
        || snapshot.getDiskStatus().responsiveNodeIds().contains(nodeId)
        || snapshot.findReport(nodeId) != null;
  }

  /** Returns whether the metadata shows the death of {@code nodeId}, or its running process. */
  private static boolean isStateRecorded(ClusterSnapshot snapshot, int nodeId) {
    return snapshot.getMetadata().isAlive(nodeId) == isRunning(snapshot, nodeId)
        && !snapshot.getDiskStatus().unregisteredNodeIds().contains(nodeId);
  }

  private static List<String> listWaitingShards(ClusterSnapshot snapshot, List<Integer> lostIds) {
    return DiskProblems.listWaitingShards(
        snapshot.getMetadata(), lostIds, id -> isRunning(snapshot, id));
  }

  private static List<String> listLastCopyShards(ClusterSnapshot snapshot, List<Integer> lostIds) {
    return snapshot.isControllerReachable()
        ? DiskProblems.listShardNames(
            snapshot.getMetadata(), shard -> DataLossRules.dependsOnLastCopy(shard, lostIds))
        : List.of();
  }

  /** Some of {@code lostIds} may have recovered since an interrupted command named them. */
  private static void requireLostNode(ClusterSnapshot snapshot, List<Integer> lostIds) {
    lostIds.stream()
        .filter(id -> !isRunning(snapshot, id))
        .forEach(id -> requireKnownNode(snapshot, id));
    if (lostIds.stream().noneMatch(id -> isLost(snapshot, id))) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "node " + lostIds.getFirst() + " is running, so its data is not lost");
    }
  }

  private static boolean isLost(ClusterSnapshot snapshot, int nodeId) {
    return !isRunning(snapshot, nodeId)
        || snapshot.getDiskStatus().outdatedNodeIds().contains(nodeId)
        || snapshot.getDiskStatus().logFailures().containsKey(nodeId)
        || !listWaitingShards(snapshot, List.of(nodeId)).isEmpty()
        || !listLastCopyShards(snapshot, List.of(nodeId)).isEmpty();
  }

  static void requireKnownNode(ClusterSnapshot snapshot, int nodeId) {
    if (snapshot.getMetadata().getNode(nodeId) == null
        && !snapshot.getDiskStatus().silentVoterIds().contains(nodeId)
        && snapshot.getDiskStatus().awaitedNodeIds().values().stream()
            .noneMatch(ids -> ids.contains(nodeId))) {
      throw new ApiException(
          ApiException.Code.NOT_FOUND,
          "node " + nodeId + " is unknown to node " + snapshot.getLocalNodeId());
    }
  }

  private static DataLossReport describeLoss(ClusterSnapshot snapshot, List<Integer> lostIds) {
    DiskStatus disks = snapshot.getDiskStatus();
    ClusterMetadata metadata = snapshot.getMetadata();
    List<String> losses = new ArrayList<>();
    List<String> pendingWork = new ArrayList<>();
    disks
        .awaitedNodeIds()
        .forEach(
            (nodeId, awaitedIds) -> {
              if (!Collections.disjoint(awaitedIds, lostIds)) {
                losses.add(
                    "if the data directory of node %d is an older copy: every message, session change, group offset, and change of streams, users or rules that it committed with nodes %s after the copy was taken"
                        .formatted(nodeId, lostIds));
                pendingWork.add("node " + nodeId + " waits for nodes " + awaitedIds);
              }
            });
    for (int nodeId : disks.outdatedNodeIds()) {
      if (lostIds.contains(nodeId)) {
        losses.add(
            "the data directory of node %d is empty or an older copy: every message, session change, group offset, and change of streams, users or rules that it lacks and no other node holds"
                .formatted(nodeId));
        pendingWork.add("node " + nodeId + " has not rejoined");
      }
    }
    List<String> shardNames = listWaitingShards(snapshot, lostIds);
    if (!shardNames.isEmpty()) {
      losses.add(
          "every record after the longest remaining replica of " + String.join(", ", shardNames));
      pendingWork.add(shardNames.size() + " shards wait for nodes " + lostIds);
    }
    List<String> lastCopyNames = new ArrayList<>(shardNames);
    lastCopyNames.addAll(listLastCopyShards(snapshot, lostIds));
    if (!lastCopyNames.isEmpty()) {
      losses.add(
          "the entries and state that no remaining replica can read, if any, of "
              + String.join(", ", lastCopyNames));
    }
    if (!snapshot.isControllerReachable()) {
      losses.add(
          "in each shard with a damaged replica, the records that only nodes "
              + lostIds
              + " still hold");
      losses.add(
          "each stream whose creation no running voter holds; its nodes keep the records for `onelog log export`");
      pendingWork.add("the controller has no leader");
    }
    for (NodeInfo node : metadata.getNodes()) {
      if ((lostIds.contains(node.id()) || disks.responsiveNodeIds().contains(node.id()))
          && !isStateRecorded(snapshot, node.id())) {
        pendingWork.add("the controller has not recorded the state of node " + node.id());
      }
    }
    return new DataLossReport(losses, pendingWork);
  }
}
