package io.onelog.server.api;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.StopLease;
import io.onelog.server.api.MembershipStatus.StopVerdict;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.ApiResponse;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Stop checks, and the leases that make their verdicts hold for concurrent stops. */
final class StopRoutes {
  private static final Pattern PROOF_FILE =
      Pattern.compile("/tmp/onelog-stop-lease\\.[A-Za-z0-9]{16}");

  private final ApiContext context;

  StopRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET",
        "/v1/nodes/{id}/stop-check",
        Permission.DESCRIBE_CLUSTER,
        request -> checkStop(request.getIntPathParameter("id"), false));
    routes.addRoute(
        "PUT", "/v1/nodes/{id}/stop-lease", Permission.ALTER_CLUSTER, this::acquireLease);

    StopProbe checkProbe =
        new StopProbe(context, () -> checkStop(context.config().nodeId(), false));
    routes.addRoute(
        "GET",
        "/health/stoppable",
        Permission.NONE,
        _ -> checkProbe.fetchVerdict(System.nanoTime()));

    // The upgrade to cluster version 2 must itself pass this probe, so it checks without a lease.
    StopProbe leaseProbe =
        new StopProbe(
            context,
            () ->
                checkStop(
                    context.config().nodeId(),
                    context.node().getVersionGate().isActive(ClusterVersion.V2)));
    routes.addRoute(
        "POST",
        "/health/stop-lease",
        Permission.NONE,
        request -> acquireOwnLease(request, leaseProbe));
  }

  private StopVerdict acquireLease(ApiRequest request) {
    int nodeId = request.getIntPathParameter("id");
    boolean isForced = request.readBody(MembershipStatus.StopLeaseRequest.class).force();
    context.fetchCurrentMetadata();
    context.requireVersion(ClusterVersion.V2, "a stop lease");
    StopVerdict verdict =
        isForced
            ? submitRequest(Command.AcquireStopLease.createForced(nodeId))
            : checkStop(nodeId, true);
    request.setChangeDescription("force=%s, granted=%s".formatted(isForced, verdict.stoppable()));
    return verdict;
  }

  /** A lease delays other nodes' restarts, so only the node's own host gets one anonymously. */
  private ApiResponse acquireOwnLease(ApiRequest request, StopProbe probe) {
    if (!request.isFromLoopback()) {
      throw new ApiException(
          ApiException.Code.FORBIDDEN,
          "this route accepts only loopback clients; use `onelog node reserve-stop`");
    }
    // Until version 6 is active, a rollback can install a hook that sends no proof.
    if (context.config().security().authenticatesHttp()
        && context.node().getVersionGate().isActive(ClusterVersion.V6)
        && !hasProofFile(request)) {
      throw new ApiException(
          ApiException.Code.FORBIDDEN,
          "the parameter proof must name an existing file that matches " + PROOF_FILE);
    }
    StopLease lease =
        context
            .mainLoop()
            .getMetadata()
            .getMembership()
            .stopLeases()
            .get(context.config().nodeId());
    return lease != null && lease.isForced()
        ? StopProbe.createApproval()
        : probe.fetchVerdict(System.nanoTime());
  }

  /** The client of a local proxy has a loopback address too, but cannot create a file. */
  private static boolean hasProofFile(ApiRequest request) {
    return request
        .getQueryParameter("proof")
        .filter(PROOF_FILE.asMatchPredicate())
        .filter(path -> Files.isRegularFile(Path.of(path)))
        .isPresent();
  }

  /**
   * Judges by metadata that is newer than the request, since another node may just have stopped.
   */
  private StopVerdict checkStop(int nodeId, boolean acquiresLease) {
    if (!context.isControllerReachable()) {
      return new StopVerdict(
          false, List.of("the controller is unreachable from node " + context.config().nodeId()));
    }
    context.mainLoop().submitCommand(new Command.Barrier());
    if (context.mainLoop().getMetadata().getNode(nodeId) == null) {
      throw new ApiException(
          ApiException.Code.NOT_FOUND, "node " + nodeId + " is not part of the cluster");
    }
    NodeConditions conditions =
        NodeConditions.awaitVoters(context, ClusterQueries.REPORT_TIMEOUT)
            .probeLogs(context.queries());
    List<String> reasons = conditions.findStopBlockers(nodeId);
    return reasons.isEmpty() && acquiresLease
        ? submitRequest(conditions.createLeaseRequest(nodeId))
        : new StopVerdict(reasons.isEmpty(), reasons);
  }

  private StopVerdict submitRequest(Command.AcquireStopLease command) {
    CommandResult result =
        context
            .mainLoop()
            .awaitResult(
                callback ->
                    context.node().getMetadataService().getClient().submit(command, callback));
    if (result.status() == CommandResult.Status.UNSAFE) {
      return new StopVerdict(false, List.of(result.message()));
    }
    ApiException.requireSuccess(result);
    return new StopVerdict(true, List.of());
  }
}
