package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.SiteRule;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.placement.ClusterProgress;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Changes of nodes, voters and replica placement. Each answers once the change has started. */
final class MembershipRoutes {
  private final ApiContext context;

  MembershipRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET",
        "/v1/membership",
        Permission.DESCRIBE_CLUSTER,
        _ -> describeMembership(context.requireMetadata()));
    addChange(
        routes,
        "DELETE",
        "/v1/nodes/{id}/stop-lease",
        request -> new Command.ReleaseStopLease(getNodeId(request), Long.MAX_VALUE));
    addChange(
        routes,
        "PUT",
        "/v1/nodes/{id}/drain",
        request -> new Command.SetDraining(getNodeId(request), true));
    addChange(
        routes,
        "DELETE",
        "/v1/nodes/{id}/drain",
        request -> new Command.SetDraining(getNodeId(request), false));
    addChange(routes, "DELETE", "/v1/nodes/{id}", this::createRemoval);
    addChange(
        routes,
        "PUT",
        "/v1/voters/{id}",
        request -> new Command.SetVoter(getNodeId(request), true));
    addChange(
        routes,
        "DELETE",
        "/v1/voters/{id}",
        request -> new Command.SetVoter(getNodeId(request), false));
    addChange(
        routes,
        "PUT",
        "/v1/balancing",
        request ->
            new Command.SetBalancing(request.readBody(MembershipStatus.Balancing.class).enabled()));
    addChange(routes, "PUT", "/v1/streams/{name}/shards/{index}/replicas", this::createMove);
  }

  private void addChange(
      Routes routes, String method, String path, Function<ApiRequest, Command> parser) {
    routes.addRoute(
        method,
        path,
        Permission.ALTER_CLUSTER,
        request -> {
          Command command = parser.apply(request);
          request.setChangeDescription(command.toString());
          context.mainLoop().submitCommand(command);
          return describeMembership(context.mainLoop().getMetadata());
        });
  }

  private MembershipStatus describeMembership(ClusterMetadata metadata) {
    List<String> pendingWork = new ArrayList<>(ClusterProgress.findPendingWork(metadata));
    if (!context.isControllerReachable()) {
      pendingWork.addFirst(describeUnreachableController() + ", so this state may be outdated");
    } else if (pendingWork.isEmpty()) {
      NodeConditions conditions = fetchConditions();
      pendingWork.addAll(conditions.listImpairedNodes());
      pendingWork.addAll(conditions.listIncompleteNodes());
    }
    return MembershipStatus.of(metadata, pendingWork);
  }

  private NodeConditions fetchConditions() {
    return NodeConditions.fetchConditions(context, ClusterQueries.REPORT_TIMEOUT);
  }

  private String describeUnreachableController() {
    return "the controller is unreachable from node " + context.config().nodeId();
  }

  private Command createRemoval(ApiRequest request) {
    int nodeId = getNodeId(request);
    if (nodeId == context.config().nodeId()) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "node "
              + nodeId
              + " would exit before it could answer; send this request to another node");
    }
    return new Command.RemoveNode(nodeId);
  }

  /** Unlike other routes, this one also accepts the internal stream. */
  private Command createMove(ApiRequest request) {
    String name = request.getPathParameter("name");
    int index = request.getIntPathParameter("index");
    ClusterMetadata metadata = context.fetchCurrentMetadata();
    StreamInfo stream =
        metadata.getStreams().stream()
            .filter(candidate -> candidate.name().equals(name) && index < candidate.getShardCount())
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.Code.NOT_FOUND,
                        "shard " + name + "/" + index + " does not exist"));
    List<Integer> replicas = request.readBody(MembershipStatus.Placement.class).replicas();
    String refusal = SiteRule.findPlacementRefusal(metadata, replicas);
    if (refusal != null) {
      throw new ApiException(ApiException.Code.CONFLICT, refusal);
    }
    return new Command.MoveShard(new ShardId(stream.id(), index), replicas);
  }

  private static int getNodeId(ApiRequest request) {
    return request.getIntPathParameter("id");
  }
}
