package io.onelog.metadata.service;

import static io.onelog.metadata.testing.ClusterMetadataBuilder.createDescriptor;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of the three voters, only node 2 still has its consensus log. */
class LostMajorityTest extends ClusterTestBase {
  @BeforeEach
  void stopTwoVoters() {
    cluster.startVoters();
    simulator.runFor(Duration.ofSeconds(2));
    List.of(0, 1).forEach(this::crashNode);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldContinueFromRemainingLogOnlyAfterLossIsAccepted(boolean isOneNodeAbsent) {
    for (int nodeId : isOneNodeAbsent ? List.of(1) : List.of(0, 1)) {
      getDisk(nodeId).erase();
      cluster.startNode(nodeId);
    }

    acceptLoss(List.of(0, 1));

    assertControllerCommits();
  }

  @Test
  void shouldGiveUpUnreadableLogOnlyIfItsNodeIsNamed() {
    long voterId = cluster.getNode(1).service().getIdentityManager().getDurableIdentity().voterId();
    cluster.getConsensus().setLogUnreadable(voterId, true);
    cluster.startNode(1);

    acceptLoss(List.of(0));
    acceptLoss(List.of(0, 1));

    assertControllerCommits();
  }

  @Test
  void shouldKeepVotesAfterStartWithoutVolumes() {
    List<SimulatedDisk.Image> volumes = List.of(getDisk(0).copyImage(), getDisk(1).copyImage());
    List.of(0, 1).forEach(nodeId -> getDisk(nodeId).erase());
    List.of(0, 1).forEach(cluster::startNode);
    simulator.runFor(TIMEOUT);

    List.of(0, 1).forEach(this::crashNode);
    List.of(0, 1).forEach(nodeId -> getDisk(nodeId).restoreImage(volumes.get(nodeId)));
    List.of(0, 1).forEach(cluster::startNode);

    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().isEmpty());
  }

  @Test
  void shouldKeepDiskIdOfNonVoterAfterStartWithoutVolume() {
    List<Integer> nodeIds = List.of(0, 1, 3);
    Runnable startNodes =
        () -> nodeIds.forEach(id -> cluster.startNode(createDescriptor(id, NodeRole.values())));
    startNodes.run();
    cluster.waitUntilReady();
    simulator.runFor(Duration.ofSeconds(2));
    long diskId = getDiskId(3);
    nodeIds.forEach(this::crashNode);
    List<SimulatedDisk.Image> volumes =
        nodeIds.stream().map(id -> getDisk(id).copyImage()).toList();
    simulator.runFor(TIMEOUT);
    nodeIds.forEach(id -> getDisk(id).erase());
    startNodes.run();
    simulator.runFor(TIMEOUT);

    nodeIds.forEach(this::crashNode);
    nodeIds.forEach(id -> getDisk(id).restoreImage(volumes.get(nodeIds.indexOf(id))));
    startNodes.run();

    cluster.waitUntilReady();
    assertThat(getDiskId(3)).isEqualTo(diskId);
  }

  @Test
  void shouldCountUnverifiedPeersWhileTheyWait() {
    List.of(0, 1).forEach(nodeId -> getDisk(nodeId).erase());
    List.of(0, 1).forEach(cluster::startNode);
    simulator.runFor(TIMEOUT);
    assertThat(readGauge(2, "onelog.metadata.peers.unverified")).isEqualTo(2);

    acceptLoss(List.of(0, 1));

    assertThat(readGauge(2, "onelog.metadata.peers.unverified")).isZero();
  }

  @Test
  void shouldNotContinueOnMinorityOfNodes() {
    acceptLoss(List.of(0, 1));

    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
  }

  private long getDiskId(int nodeId) {
    return cluster.getNode(nodeId).service().getIdentityManager().getDurableIdentity().diskId();
  }

  /** Checks that the controller is down, and then repeats the acceptance as the command does. */
  private void acceptLoss(List<Integer> nodeIds) {
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
    for (int attempt = 0; attempt < 10; attempt++) {
      cluster.getNode(2).getClient().stopWaitingFor(nodeIds);
      simulator.runFor(Duration.ofMillis(500));
    }
  }

  private void assertControllerCommits() {
    cluster.waitUntilReady();
    assertThat(cluster.executeCommand(1, new Command.AllocateProducerIds(1)).value()).isPositive();
  }
}
