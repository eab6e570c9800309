package io.onelog.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ManyReplicasTest {
  private static final int SHARD_COUNT = 300;
  private static final int MAX_REPLICAS_PER_TASK = 50;

  private final TestCluster cluster = new TestCluster(Options.DEFAULT);

  @Test
  void shouldOpenReplicasInSeveralTasksAfterCreationAndRestart() {
    int expectedCount = getReplicaCount() + SHARD_COUNT;
    Command creation =
        new Command.CreateStream("wide", SHARD_COUNT, StreamConfig.createDefault("wide"), false);
    var node = cluster.getCluster().getMetadataCluster().getNode(0);

    node.process().execute(() -> node.getClient().submit(creation, _ -> {}));
    verifyIncrementalOpening(expectedCount);

    cluster.crashNode(0);
    cluster.getCluster().startNode(0);
    verifyIncrementalOpening(expectedCount);
  }

  @Test
  void shouldDeleteReplicasInSeveralTasks() {
    int initialCount = getReplicaCount();
    var metadata = cluster.getCluster().getMetadataCluster();
    metadata.executeCommand(
        0,
        new Command.CreateStream("wide", SHARD_COUNT, StreamConfig.createDefault("wide"), false));
    cluster.runUntil(() -> getReplicaCount() == initialCount + SHARD_COUNT);
    cluster.getCluster().waitUntilHealthy();
    int streamId = requireNonNull(metadata.getLatestMetadata().getStreamByName("wide")).id();

    var node = metadata.getNode(0);
    node.process()
        .execute(() -> node.getClient().submit(new Command.DeleteStream(streamId), _ -> {}));
    cluster.runUntil(() -> getReplicaCount() < initialCount + SHARD_COUNT);

    int deletedCount = initialCount + SHARD_COUNT - getReplicaCount();
    assertThat(deletedCount).isLessThanOrEqualTo(MAX_REPLICAS_PER_TASK);
    cluster.runUntil(() -> getReplicaCount() == initialCount);
  }

  private void verifyIncrementalOpening(int expectedCount) {
    AtomicInteger previousCount = new AtomicInteger(getReplicaCount());
    cluster.runUntil(
        () -> {
          int count = getReplicaCount();
          assertThat(count - previousCount.getAndSet(count))
              .as("replicas opened by one task")
              .isLessThanOrEqualTo(MAX_REPLICAS_PER_TASK);
          return count == expectedCount;
        });
    cluster.getCluster().waitUntilHealthy();
  }

  private int getReplicaCount() {
    return cluster.getNode(0).replication().getReplicas().size();
  }
}
