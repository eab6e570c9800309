package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationFactorTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedMetadataCluster cluster =
      new SimulatedMetadataCluster(
          simulator, 2, ClusterSettings.DEFAULT.withShardCounts(1, 1).withInitialNodeCount(2));

  @Test
  void shouldAddThirdReplicaWhenNodeJoinsAndDropItWhenNodeIsDrained() {
    cluster.startVoters();
    assertTargetReplicas(0, 1);

    cluster.startNode(ClusterMetadataBuilder.createDescriptor(2, NodeRole.values()));
    simulator.runFor(Duration.ofSeconds(5));
    assertTargetReplicas(0, 1, 2);

    assertThat(cluster.executeCommand(1, new Command.SetDraining(0, true)).isOk()).isTrue();
    simulator.runFor(Duration.ofSeconds(5));
    assertTargetReplicas(1, 2);
    assertThat(cluster.executeCommand(1, new Command.SetDraining(1, true)).isOk()).isFalse();
  }

  private void assertTargetReplicas(Integer... nodeIds) {
    List<List<Integer>> targets = new ArrayList<>();
    cluster.getLatestMetadata().forEachShard((_, shard) -> targets.add(shard.getTargetReplicas()));
    assertThat(targets)
        .hasSize(6)
        .allSatisfy(target -> assertThat(target).containsExactlyInAnyOrder(nodeIds));
  }
}
