package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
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
    lostIds.forEach(nodeId -> requireAbsentNode(snapshot, nodeId));
    if (selection.accept()) {
      MetadataClient client = context.node().getMetadataService().getClient();
      context
          .mainLoop()
          .runTask(
              () -> {
                client.stopWaitingFor(lostIds);
                return lostIds;
              });
      if (snapshot.isControllerReachable()
          && lostIds.stream().noneMatch(snapshot.getMetadata()::isAlive)) {
        context.mainLoop().submitCommand(new Command.AcceptDataLoss(lostIds));
      }
    }
    return describeLoss(snapshot, lostIds);
  }

  private static void requireAbsentNode(ClusterSnapshot snapshot, int nodeId) {
    if (nodeId == snapshot.getLocalNodeId()
        || snapshot.getDiskStatus().responsiveNodeIds().contains(nodeId)
        || snapshot.findReport(nodeId) != null) {
      throw new ApiException(
          ApiException.Code.CONFLICT, "node " + nodeId + " is running, so its data is not lost");
    }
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
    List<String> shardNames = DiskProblems.listWaitingShards(metadata, lostIds);
    if (!shardNames.isEmpty()) {
      losses.add(
          "every record after the longest remaining replica of " + String.join(", ", shardNames));
      pendingWork.add(shardNames.size() + " shards wait for nodes " + lostIds);
    }
    if (!snapshot.isControllerReachable()) {
      losses.add(
          "in each shard with a damaged replica, the records that only nodes "
              + lostIds
              + " still hold");
      pendingWork.add("the controller has no leader");
    }
    for (NodeInfo node : metadata.getNodes()) {
      if (lostIds.contains(node.id())
          ? node.alive()
          : !node.alive() && disks.responsiveNodeIds().contains(node.id())) {
        pendingWork.add("the controller has not recorded the state of node " + node.id());
      }
    }
    return new DataLossReport(losses, pendingWork);
  }
}
