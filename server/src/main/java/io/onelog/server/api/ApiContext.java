package io.onelog.server.api;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.onelog.server.Node;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.http.Logins;
import io.onelog.server.http.MainLoop;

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
  boolean isControllerReachable() {
    return mainLoop.runTask(node.getMetadataService().getClient()::isControllerReachable);
  }
}
