package io.onelog.kafka.testing;

import io.onelog.kafka.admin.LocalNode;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.load.ReplicaSample;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.transaction.server.TransactionConfig;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A node whose disk has a fixed size, and for which every node that is not alive is pending. */
record FakeLocalNode(MetadataClient client, List<StorageNode> shardLoops) implements LocalNode {
  @Override
  public String getDataDirectory() {
    return "/data/" + client.getNodeId();
  }

  @Override
  public TransactionConfig getTransactionConfig() {
    return TransactionConfig.DEFAULT;
  }

  @Override
  public long getControllerTerm() {
    return 1;
  }

  @Override
  public void measureStorage(Consumer<StorageUsage> callback) {
    List<ReplicaSample> replicas =
        shardLoops.stream().flatMap(loop -> loop.replication().sampleReplicas().stream()).toList();
    callback.accept(new StorageUsage(replicas, 2_000, 1_000));
  }

  @Override
  public void fetchVoterIndex(int nodeId, LongConsumer callback) {
    callback.accept(client.getMetadata().isAlive(nodeId) ? client.getReceivedVersion() : -1);
  }

  @Override
  public void confirmEventSettings(Consumer<Optional<String>> callback) {
    callback.accept(Optional.empty());
  }

  @Override
  public void enforceAccess(Consumer<List<Integer>> callback) {
    callback.accept(
        client.getMetadata().getNodes().stream()
            .filter(node -> !node.alive())
            .map(NodeInfo::id)
            .toList());
  }
}
