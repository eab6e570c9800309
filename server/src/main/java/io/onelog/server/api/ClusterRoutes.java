package io.onelog.server.api;

import static io.onelog.server.http.Permission.DESCRIBE_CLUSTER;

import io.onelog.core.LatencySampler;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Routes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state of the whole cluster: its health, nodes and shards. */
final class ClusterRoutes {
  /**
   * All that the console shows, from one round of reports.
   *
   * @param groups null if no storage node answered
   * @param latencyBoundsMs the upper bounds of the buckets of the nodes' latency counts
   */
  record Overview(
      Health health,
      List<NodeView> nodes,
      List<StreamView> streams,
      List<ShardView> shards,
      List<CatchUp> catchUp,
      GroupView.@Nullable Listing groups,
      List<Double> latencyBoundsMs) {}

  private final ApiContext context;
  private final ClusterQueries queries;
  private final CatchUpEstimator estimator = new CatchUpEstimator();

  ClusterRoutes(ApiContext context) {
    this.context = context;
    this.queries = context.queries();
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET", "/v1/cluster", DESCRIBE_CLUSTER, _ -> ClusterStatus.of(context.requireMetadata()));
    routes.addRoute(
        "GET",
        "/v1/health",
        DESCRIBE_CLUSTER,
        _ -> Health.evaluateSnapshot(queries.takeSnapshot()));
    routes.addRoute("GET", "/v1/nodes", DESCRIBE_CLUSTER, _ -> listNodes());
    routes.addRoute(
        "GET", "/v1/shards", DESCRIBE_CLUSTER, context.confirmAbsence(this::listShards));
    routes.addRoute("GET", "/v1/overview", DESCRIBE_CLUSTER, _ -> getOverview());
  }

  private NodeView.Listing listNodes() {
    context.requireMetadata();
    return new NodeView.Listing(NodeView.describeNodes(queries.takeSnapshot()));
  }

  private ShardView.Listing listShards(ApiRequest request) {
    ShardView.Listing all = measureShards();
    if (all.catchUp().stream().anyMatch(progress -> progress.bytesPerSecond() == null)) {
      ClusterQueries.waitFor(CatchUpEstimator.MIN_INTERVAL);
      all = measureShards();
    }
    Optional<String> stream = request.getQueryParameter("stream");
    List<ShardView> shards =
        all.shards().stream()
            .filter(shard -> stream.map(shard.stream()::equals).orElse(true))
            .toList();
    if (shards.isEmpty()) {
      throw new ApiException(Code.NOT_FOUND, "stream '" + stream.orElse("") + "' does not exist");
    }
    return new ShardView.Listing(shards, all.catchUp());
  }

  private ShardView.Listing measureShards() {
    ClusterSnapshot snapshot = queries.takeSnapshot();
    StreamNames.requireSessionStream(snapshot.getMetadata());
    List<ShardView> shards = ShardView.describeShards(snapshot);
    return new ShardView.Listing(shards, estimator.estimateProgress(shards, System.nanoTime()));
  }

  private Overview getOverview() {
    context.requireMetadata();
    ClusterSnapshot snapshot = queries.takeSnapshot();
    List<ShardView> shards = ShardView.describeShards(snapshot);
    List<CatchUp> catchUp = estimator.estimateProgress(shards, System.nanoTime());
    List<GroupView> groups = queries.fetchGroups(snapshot, null, true);
    return new Overview(
        Health.evaluateSnapshot(snapshot),
        NodeView.describeNodes(snapshot),
        StreamView.describeStreams(snapshot, shards),
        shards,
        catchUp,
        groups == null ? null : GroupView.describeGroups(snapshot, groups),
        LatencySampler.BUCKET_BOUNDS.stream().map(bound -> bound.toNanos() / 1e6).toList());
  }
}
