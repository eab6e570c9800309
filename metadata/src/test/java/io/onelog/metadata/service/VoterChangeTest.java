package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node keeps the configuration that names nodes 0 to 2. */
class VoterChangeTest extends ClusterTestBase {
  private static final List<Integer> NEW_VOTER_IDS = List.of(3, 4, 5);
  private static final int GATEWAY_ID = 6;
  private static final int STORAGE_ID = 7;

  @Test
  void shouldFindVotersAfterAllFoundersAreGoneAndEveryNodeRestarts() {
    cluster.startVoters();
    startAndRegister(GATEWAY_ID);
    crashNode(GATEWAY_ID);
    replaceAllVoters();

    NEW_VOTER_IDS.forEach(nodeId -> simulator.getHost("node" + nodeId).losePower());
    NEW_VOTER_IDS.forEach(this::startStandby);

    assertThat(
            startAndRegister(GATEWAY_ID)
                .getClient()
                .getMetadata()
                .getMembership()
                .voters()
                .voterIds())
        .isEqualTo(NEW_VOTER_IDS);
    assertThat(cluster.getConsensus().getClusterCount()).isOne();
  }

  @Test
  void shouldRecognizeOlderDiskOfNodeThatNoCurrentVoterHasHeard() {
    cluster.startVoters();
    startStorageNode();
    SimulatedDisk.Image olderDisk = getDisk(STORAGE_ID).copyImage();
    simulator.runFor(Duration.ofSeconds(3));
    crashNode(STORAGE_ID);
    getDisk(STORAGE_ID).restoreImage(olderDisk);
    replaceAllVoters();

    startStorageNode();

    assertThat(
            cluster
                .getNode(STORAGE_ID)
                .getEnvironment()
                .metrics()
                .counter("onelog.metadata.disk.replacements")
                .count())
        .isOne();
  }

  @Test
  void shouldTellVotersToVoterThatKnowsOnlyNodesWhichAreGone() {
    cluster.startVoters();
    startStandby(3);
    simulator.runUntil(() -> getMetadata().isAlive(3), TIMEOUT);
    SimulatedDisk.Image diskBeforeChanges = getDisk(2).copyImage();
    changeVoter(3, true);
    changeVoter(0, false);
    simulator.runFor(Duration.ofSeconds(1));
    List.of(0, 1, 2).forEach(this::crashNode);
    getDisk(2).restoreImage(diskBeforeChanges);

    cluster.startNode(2);
    simulator.runFor(TIMEOUT);

    assertThat(
            cluster
                .getNode(2)
                .getEnvironment()
                .metrics()
                .counter("onelog.metadata.disk.replacements")
                .count())
        .isOne();
  }

  @Test
  void shouldStopRemovedNodeWhenItReturns() {
    cluster.startVoters();
    startAndRegister(GATEWAY_ID);
    crashNode(GATEWAY_ID);
    simulator.runUntil(() -> !getMetadata().isAlive(GATEWAY_ID), TIMEOUT);
    assertThat(cluster.executeCommand(0, new Command.RemoveNode(GATEWAY_ID)))
        .isEqualTo(CommandResult.OK);

    assertThatThrownBy(() -> startAndRegister(GATEWAY_ID))
        .isInstanceOf(NodeRefusedException.class)
        .hasMessageContaining("node 6 has been removed");
  }

  @Test
  void shouldStopDivergedNodeOnceItIsRemoved() {
    cluster.startVoters();
    int nodeId = NEW_VOTER_IDS.getFirst();
    startStandby(nodeId);
    simulator.runFor(Duration.ofSeconds(5));
    cluster.getNode(nodeId).getClient().reportDivergence("its log differs");
    simulator.runUntil(() -> !getMetadata().isAlive(nodeId), TIMEOUT);

    assertThatThrownBy(
            () -> {
              cluster.executeCommand(0, new Command.RemoveNode(nodeId));
              simulator.runFor(TIMEOUT);
            })
        .isInstanceOf(NodeRefusedException.class)
        .hasMessageContaining("has been removed");
  }

  private void replaceAllVoters() {
    NEW_VOTER_IDS.forEach(this::startStandby);
    simulator.runUntil(() -> NEW_VOTER_IDS.stream().allMatch(getMetadata()::isAlive), TIMEOUT);
    for (int nodeId : NEW_VOTER_IDS) {
      changeVoter(nodeId, true);
      changeVoter(nodeId - NEW_VOTER_IDS.size(), false);
    }
    simulator.runFor(Duration.ofSeconds(1));
    List.of(0, 1, 2).forEach(this::crashNode);
  }

  private void changeVoter(int nodeId, boolean isVoter) {
    assertThat(
            cluster.executeCommand(NEW_VOTER_IDS.getFirst(), new Command.SetVoter(nodeId, isVoter)))
        .isEqualTo(CommandResult.OK);
    simulator.runUntil(
        () -> getMetadata().getMembership().voters().getChangingId() == ShardInfo.NO_NODE, TIMEOUT);
  }

  private void startStandby(int nodeId) {
    cluster.startNode(ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.CONTROLLER));
  }

  private void startStorageNode() {
    MetadataClient client =
        cluster
            .startNode(ClusterMetadataBuilder.createDescriptor(STORAGE_ID, NodeRole.STORAGE))
            .getClient();
    simulator.runUntil(() -> client.getIncarnation() > 0, TIMEOUT);
  }
}
