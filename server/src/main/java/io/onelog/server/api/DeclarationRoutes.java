package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.service.MetadataService;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets an operator state what no node can infer. The routes need no controller. */
final class DeclarationRoutes {
  private final ApiContext context;

  DeclarationRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("PUT", "/v1/nodes/{id}/address", Permission.ALTER_CLUSTER, this::setAddress);
    routes.addRoute(
        "POST", "/v1/cluster/start-without", Permission.ALTER_CLUSTER, this::startWithoutNodes);
  }

  private DeclarationReport setAddress(ApiRequest request) {
    int nodeId = request.getIntPathParameter("id");
    HostPort address = parseAddress(request.readBody(DeclarationReport.Address.class).address());
    request.setChangeDescription(address.toString());
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    NodeInfo node = snapshot.getMetadata().getNode(nodeId);
    boolean isRegistered = snapshot.isControllerReachable() && node != null && node.alive();
    if (isRegistered && requireNonNull(node).descriptor().clusterAddress().equals(address)) {
      // A node may have missed the first declaration.
      declareAddress(nodeId, address);
      return new DeclarationReport(List.of());
    }
    MetadataService service = context.node().getMetadataService();
    boolean isRunning = DataLossRoutes.isRunning(snapshot, nodeId);
    if (!isRunning) {
      DataLossRoutes.requireKnownNode(snapshot, nodeId);
    } else if (!context.mainLoop().runTask(() -> service.hasAddress(nodeId, address))) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "node %d is running at another address; stop it first".formatted(nodeId));
    }
    declareAddress(nodeId, address);
    // Without a controller the node cannot register, and further nodes may have to be declared
    // first.
    return new DeclarationReport(
        isRunning && !snapshot.isControllerReachable()
            ? List.of()
            : List.of("node %d has not joined at %s".formatted(nodeId, address)));
  }

  private void declareAddress(int nodeId, HostPort address) {
    context
        .mainLoop()
        .runTask(
            () -> {
              context.node().getMetadataService().declareAddress(nodeId, address);
              return address;
            });
  }

  private static HostPort parseAddress(@Nullable String text) {
    try {
      return HostPort.parse(String.valueOf(text));
    } catch (IllegalArgumentException _) {
      throw new ApiException(
          ApiException.Code.INVALID_REQUEST, "expected address=HOST:PORT, got " + text);
    }
  }

  private DeclarationReport startWithoutNodes(ApiRequest request) {
    List<Integer> absentIds = request.readBody(DeclarationReport.AbsentNodes.class).nodeIds();
    if (absentIds == null || absentIds.isEmpty() || absentIds.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(ApiException.Code.INVALID_REQUEST, "nodeIds must list node ids");
    }
    request.setChangeDescription(absentIds.toString());
    ClusterSnapshot snapshot = context.queries().takeSnapshot();
    for (int nodeId : absentIds) {
      if (DataLossRoutes.isRunning(snapshot, nodeId)) {
        throw new ApiException(ApiException.Code.CONFLICT, "node " + nodeId + " is running");
      }
      DataLossRoutes.requireKnownNode(snapshot, nodeId);
    }
    DiskStatus disks = snapshot.getDiskStatus();
    if (!disks.restoredNodeIds().isEmpty()) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "nodes %s run on restored copies, which may lack commits; see `onelog node accept-loss --help`"
              .formatted(disks.restoredNodeIds()));
    }
    context
        .mainLoop()
        .runTask(
            () -> {
              context.node().getMetadataService().declareAbsence(absentIds);
              return absentIds;
            });
    List<String> pendingWork = new ArrayList<>();
    disks
        .awaitedNodeIds()
        .forEach(
            (nodeId, awaitedIds) ->
                pendingWork.add("node " + nodeId + " waits for nodes " + awaitedIds));
    if (!snapshot.isControllerReachable()) {
      pendingWork.add("the controller has no leader");
    }
    return new DeclarationReport(pendingWork);
  }
}
