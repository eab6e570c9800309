package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.MetadataClient;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two intact nodes return without the node that stopped last. */
class SequentialStopTest {
  private final TestCluster cluster = new TestCluster(Options.DEFAULT);

  @Test
  void shouldNameAwaitedNodeAndLoseNothingWhenItsLossIsAccepted() {
    cluster.writeBatches(1);
    cluster.crashNode(2);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeBatches(1);
    cluster.crashNode(1);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(0);
    List.of(1, 2).forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofSeconds(10));
    MetadataClient client = cluster.getCluster().getMetadataCluster().getNode(1).getClient();
    assertThat(client.getDiskStatus().awaitedNodeIds()).containsEntry(1, List.of(0));

    client.stopWaitingFor(List.of(0));
    cluster.runUntil(client::isControllerReachable);

    assertThat(cluster.readCommittedValues(cluster.waitForWritableLeader())).hasSize(20);
    cluster.writeBatches(1);
    cluster.getCluster().startNode(0);
    cluster.verifyConvergence();
  }
}
