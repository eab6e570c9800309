package io.onelog.server.api;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.placement.NodeSummary;
import io.onelog.server.Node;
import io.onelog.server.http.ApiResponse;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** This node's liveness, readiness and Prometheus metrics. */
final class ProbeRoutes {
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  /** Less than the usual timeout of a probe, which is 1 s. */
  private static final Duration MAX_WAIT = Duration.ofMillis(700);

  private final ApiContext context;

  ProbeRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET", "/health/live", Permission.NONE, _ -> ApiResponse.createText(HTTP_OK, "live\n"));
    routes.addRoute("GET", "/health/ready", Permission.NONE, _ -> getReadiness());
    routes.addRoute(
        "GET",
        "/health/writable",
        Permission.NONE,
        _ -> createVerdict(waitForAllShards(), "writable"));
    routes.addRoute("GET", "/health/synced", Permission.NONE, _ -> getSynchronization());
    routes.addRoute("GET", "/metrics", Permission.READ_METRICS, _ -> getMetrics());
  }

  private ApiResponse getReadiness() {
    return createVerdict(
        !context.mainLoop().runTask(context.node()::isReleasingDevices)
            && !context.node().hasExpiredGatewayLease()
            && !context.node().isGatewayPartitioned()
            && canServeDevices(),
        "ready");
  }

  /**
   * A fault that every gateway shares, such as a shard without a leader, must not fail the load
   * balancer's check, or it would refuse the devices that the fault does not affect.
   */
  private boolean canServeDevices() {
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    StreamInfo sessions = metadata.getSessionStream();
    if (sessions == null) {
      return false;
    }
    Set<Integer> leaderIds =
        sessions.shards().stream()
            .map(ShardInfo::leaderId)
            .filter(metadata::isAlive)
            .collect(Collectors.toSet());
    if (context.isControllerReachable()) {
      return !leaderIds.isEmpty();
    }
    // If a working leader lacks the controller too, this node is not alone in being cut off.
    return context.queries().fetchReports(leaderIds, MAX_WAIT).values().stream()
        .filter(report -> !report.isControllerReachable())
        .flatMap(report -> report.replicas().stream())
        .anyMatch(replica -> replica.shardId().streamId() == sessions.id() && replica.isWritable());
  }

  /** Tells a rolling restart that this node is back: its voter and its replicas are in sync. */
  private ApiResponse getSynchronization() {
    if (!context.mainLoop().runTask(context.node()::hasCurrentMetadata)) {
      return createVerdict(false, "synced");
    }
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    NodeInfo node = metadata.getNode(context.config().nodeId());
    return createVerdict(
        node != null
            && node.alive()
            && NodeSummary.summarizeNode(metadata, node).outOfSyncCount() == 0
            && context
                .mainLoop()
                .<List<ShardId>>awaitResult(context.node()::findIncompleteShards)
                .isEmpty(),
        "synced");
  }

  /**
   * A handover or an election leaves a shard without a leader for a moment, during which writes
   * wait and none fails. So the probe waits too. Each shard needs to be available only once in that
   * time, because handovers overlap while replicas move.
   */
  private boolean waitForAllShards() {
    long startNanos = System.nanoTime();
    Node node = context.node();
    Set<ShardId> unavailable = null;
    while (true) {
      // Metadata that is not current proves nothing about a shard.
      if (context.mainLoop().runTask(node::hasCurrentMetadata)) {
        Set<ShardId> previous = unavailable;
        unavailable = context.mainLoop().<Set<ShardId>>awaitResult(node::findUnavailableShards);
        if (previous != null) {
          unavailable.retainAll(previous);
        }
        if (unavailable.isEmpty()) {
          return true;
        }
      }
      if (System.nanoTime() - startNanos >= MAX_WAIT.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private static ApiResponse createVerdict(boolean holds, String condition) {
    return holds
        ? ApiResponse.createText(HTTP_OK, condition + "\n")
        : ApiResponse.createText(HTTP_UNAVAILABLE, "not " + condition + "\n");
  }

  private ApiResponse getMetrics() {
    return new ApiResponse(
        HTTP_OK,
        "text/plain; version=0.0.4; charset=utf-8",
        context.metrics().scrape().getBytes(UTF_8));
  }
}
