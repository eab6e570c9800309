package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters 0 to 2 reach each other, but not every one of storage nodes 3 to 5. */
class PartialPartitionTest extends ClusterTestBase {
  private static final String TERM_COUNTER = "onelog.metadata.controller.terms";

  @BeforeEach
  void startCluster() {
    for (int nodeId = 0; nodeId < 6; nodeId++) {
      NodeRole role = nodeId < 3 ? NodeRole.CONTROLLER : NodeRole.STORAGE;
      cluster.startNode(ClusterMetadataBuilder.createDescriptor(nodeId, role));
    }
    cluster.waitUntilReady();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shouldTransferLeadershipToVoterThatReachesEveryNode(int unreachableCount) {
    int leaderId = cluster.getControllerLeaderId();
    for (int index = 0; index < unreachableCount; index++) {
      blockLink(leaderId, 3 + index);
    }

    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getMetadata().getNodes()).allMatch(NodeInfo::alive);
    assertThat(getShards()).allMatch(ShardInfo::hasLeader);
  }

  @Test
  void shouldKeepLeaderWhenNoVoterReachesMoreNodes() {
    double termCount = sumCounter(TERM_COUNTER);
    List.of(0, 1, 2).forEach(voterId -> blockLink(voterId, 3 + voterId));

    simulator.runFor(Duration.ofSeconds(20));

    assertThat(sumCounter(TERM_COUNTER)).isEqualTo(termCount);
  }

  private void blockLink(int nodeId, int otherId) {
    simulator.getNetwork().partition(List.of("node" + nodeId), List.of("node" + otherId));
  }
}
