package io.onelog.bench.fault;

import io.onelog.bench.cluster.ApiClient;
import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.ClusterState;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The cluster that receives faults, and the consumer of the lines that describe them. */
public record FaultContext(
    BrokerProcesses brokers, ApiClient api, EmulatedNetwork network, Consumer<String> progress) {
  ClusterState fetchClusterState(int nodeId) throws IOException, InterruptedException {
    return api.fetchClusterState(brokers.getHttpAddress(nodeId));
  }

  void waitUntilWritable(int nodeId) throws IOException, InterruptedException {
    BrokerProcesses.waitUntil(
        "node " + nodeId + " to be ready", () -> api.isWritable(brokers.getHttpAddress(nodeId)));
  }

  /** Waits until every shard meets {@code condition} in the view of node {@code nodeId}. */
  void waitForShards(int nodeId, String description, Predicate<ClusterState.Shard> condition)
      throws IOException, InterruptedException {
    BrokerProcesses.waitUntil(
        description,
        () -> fetchClusterState(nodeId).shards().values().stream().allMatch(condition));
  }

  /** Kills a node for good, and waits until the others lead all shards. */
  public void killNodeAndAwaitFailover(int deadNodeId) throws IOException, InterruptedException {
    progress.accept("Killing node " + deadNodeId + " before the load");
    brokers.killNodes(List.of(deadNodeId));
    for (int nodeId : brokers.listNodeIds()) {
      if (nodeId != deadNodeId) {
        waitForShards(
            nodeId,
            "the elections",
            shard -> shard.leaderId() >= 0 && shard.leaderId() != deadNodeId);
      }
    }
  }
}
