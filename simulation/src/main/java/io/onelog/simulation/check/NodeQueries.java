package io.onelog.simulation.check;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.server.Node;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryClient;
import io.onelog.server.admin.QueryResult;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.function.Consumer;

/** Sends checkers' queries of cluster version 3, as a node's HTTP API would to its own node. */
public final class NodeQueries {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  private final IdentityHashMap<Node, QueryClient> clients = new IdentityHashMap<>();

  /** Does nothing unless {@code node} runs that version. A crash discards the callback. */
  public void sendQuery(SimulatedNode node, Query query, Consumer<QueryResult> callback) {
    Node running = node.getNode();
    if (running != null
        && node.isRunning()
        && running.getVersionGate().isActive(ClusterVersion.V3)) {
      node.getProcess()
          .execute(
              () ->
                  clients
                      .computeIfAbsent(running, Node::startQueries)
                      .sendQuery(node.getId(), query, QUERY_TIMEOUT, callback));
    }
  }
}
