package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.InactiveVersionException;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.server.Node;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.Logins;
import io.onelog.server.http.MainLoop;
import io.onelog.server.http.Routes;

/**
 * What route handlers work with.
 *
 * @param node to be used only inside a task of {@code mainLoop}
 */
public record ApiContext(
    NodeConfig config,
    Node node,
    MainLoop mainLoop,
    ClusterQueries queries,
    PrometheusMeterRegistry metrics,
    Logins logins) {

  /** Returns the last image that this boot has received, or throws if it has received none. */
  ClusterMetadata requireMetadata() {
    ClusterMetadata metadata = mainLoop.getMetadata();
    if (metadata.getNodes().isEmpty()) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE,
          "node %d has not reached the controller since it started; see `onelog health`"
              .formatted(config.nodeId()));
    }
    return metadata;
  }

  /** Returns an image that includes every change committed before this call, or throws. */
  ClusterMetadata fetchCurrentMetadata() {
    if (!synchronizeMetadata()) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE,
          "node %d cannot reach the controller or awaits a restore, so its metadata may be stale"
              .formatted(config.nodeId()));
    }
    return mainLoop.getMetadata();
  }

  /** Returns whether the controller has committed a barrier before its timeout. */
  boolean synchronizeMetadata() {
    return mainLoop.<Boolean>awaitResult(
        callback ->
            node.getMetadataService()
                .getClient()
                .submit(new Command.Barrier(), result -> callback.accept(result.isOk())),
        ClusterQueries.selectBarrierTimeout(isControllerReachable()),
        false);
  }

  /**
   * Returns a handler that repeats {@code handler} on current metadata if it throws {@code
   * NOT_FOUND}, which must precede its side effects. A request for a known resource therefore needs
   * no controller.
   */
  Routes.Handler confirmAbsence(Routes.Handler handler) {
    return request -> {
      try {
        return handler.handleRequest(request);
      } catch (ApiException e) {
        if (e.getCode() != ApiException.Code.NOT_FOUND) {
          throw e;
        }
      }
      fetchCurrentMetadata();
      return handler.handleRequest(request);
    };
  }

  /**
   * Refuses a request for {@code feature} until {@code version} is active. A restarted node learns
   * the version from the controller, so only current metadata justifies the final refusal.
   */
  void requireVersion(ClusterVersion version, String feature) {
    if (!node.getVersionGate().isActive(version)) {
      fetchCurrentMetadata();
    }
    try {
      node.getVersionGate().requireActive(version, feature);
    } catch (InactiveVersionException e) {
      throw new ApiException(ApiException.Code.CONFLICT, requireNonNull(e.getMessage()));
    }
  }

  boolean isControllerReachable() {
    return mainLoop.runTask(node.getMetadataService().getClient()::isControllerReachable);
  }
}
