package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a booting node waits for absent nodes, and when it must not. */
class DiskVouchingTest extends ClusterTestBase {
  private static final Duration GAP = Duration.ofSeconds(2);
  private static final List<Integer> ALL_NODE_IDS = List.of(0, 1, 2);

  enum DiskFault {
    NONE,
    ERASED,
    OLDER_COPY
  }

  @BeforeEach
  void startCluster() {
    cluster.startVoters();
    simulator.runFor(GAP);
  }

  static List<Arguments> listStopOrders() {
    List<Arguments> cases = new ArrayList<>();
    for (int gapMillis : List.of(0, 300, 700, 1_500, 5_000, 30_000)) {
      for (DiskFault fault : DiskFault.values()) {
        for (int faultyIndex = 0; faultyIndex < 3; faultyIndex++) {
          for (List<Integer> order : List.of(ALL_NODE_IDS, List.of(2, 0, 1), List.of(1, 2, 0))) {
            cases.add(Arguments.of(order, gapMillis, fault, order.get(faultyIndex)));
          }
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listStopOrders")
  void shouldRecoverOnceAllNodesAreBack(
      List<Integer> order, int gapMillis, DiskFault fault, int faultyId) {
    SimulatedDisk.Image copy = getDisk(faultyId).copyImage();
    for (int nodeId : order) {
      losePower(nodeId);
      simulator.runFor(Duration.ofMillis(gapMillis));
    }
    switch (fault) {
      case NONE -> {}
      case ERASED -> getDisk(faultyId).erase();
      case OLDER_COPY -> getDisk(faultyId).restoreImage(copy);
    }

    for (int nodeId : order) {
      cluster.startNode(nodeId);
      simulator.runFor(GAP);
    }

    cluster.waitUntilReady();
    assertThat(getShards())
        .allMatch(
            shard ->
                shard.damaged().stream().allMatch(id -> fault != DiskFault.NONE && id == faultyId));
    simulator.runUntil(() -> getShards().stream().allMatch(ShardInfo::hasLeader), TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "1, 2, 0", "2, 0, 0", "0, 1, 200", "1, 2, 200", "2, 0, 200"})
  void shouldRecoverWithAnyTwoNodesAfterCommonPowerLossOnceLossIsAccepted(
      int firstId, int secondId, int gapMillis) {
    for (int nodeId : ALL_NODE_IDS) {
      losePower(nodeId);
      simulator.runFor(Duration.ofMillis(gapMillis));
    }

    startWithoutNode(3 - firstId - secondId);

    assertControllerCommits(secondId);
    assertThat(getShards()).allMatch(shard -> shard.hasLeader() && shard.damaged().isEmpty());
  }

  /** The image has the original's files, so no file attribute could show the rollback. */
  @Test
  void shouldWaitForHolderIfCopyFromCommonPowerLossIsRestored() {
    restoreCopyFromCommonPowerLoss();
    crashNode(0);

    startAndRun(1, 2);
    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);

    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  @Test
  void shouldRecoverWithoutStorageNodeAfterCommonPowerLoss() {
    addStorageNodes();
    List.of(0, 1, 2, 3, 4).forEach(this::losePower);

    startWithRole(3, NodeRole.STORAGE);
    cluster.startVoters();

    assertControllerCommits(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldLetEitherReturningNodeJoinSurvivor(int returningId) {
    crashInOrder(1, 2);

    startAndRegister(returningId);

    assertControllerCommits(returningId);
  }

  @Test
  void shouldNameAbsentHolderAndWaitForIt() {
    crashInOrder(2);
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    List.of(0, 1).forEach(this::crashNode);
    getDisk(1).restoreImage(copy);

    startAndRun(1, 2);

    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
    assertThat(getStatus(2).awaitedNodeIds()).isEqualTo(Map.of(1, List.of(0), 2, List.of(0)));
    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldNotTakePlannedStopForCommonPowerLoss(int stoppedId) {
    stopGracefully(stoppedId);
    ALL_NODE_IDS.forEach(this::losePower);

    startAndRun(1, 2);

    assertThat(getStatus(2).awaitedNodeIds()).isEqualTo(Map.of(1, List.of(0), 2, List.of(0)));
  }

  @Test
  void shouldJoinSurvivorAfterPlannedStop() {
    crashInOrder(2);
    stopGracefully(1);

    startAndRegister(1);

    assertControllerCommits(1);
  }

  /** TCP may deliver any prefix of what was sent during a partition, which could end at a copy. */
  @Test
  void shouldNotTrustWitnessThatHeardOnlyDelayedAnnouncements() {
    isolateNode(2);
    simulator.runFor(GAP);
    cluster.getNode(0).process().pause();
    losePower(1);
    simulator.getNetwork().heal();

    startAndRun(1);

    assertThat(getStatus(1).awaitedNodeIds()).containsEntry(1, List.of(0));
  }

  /** Node 2 has witnessed exactly the copy's generation, but missed the run that followed it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldNotTrustWitnessThatWasPausedOrStoppedLater(boolean isPaused) {
    crashInOrder(1);
    SimulatedDisk.Image copy = getDisk(1).copyImage();
    cluster.getNode(2).process().pause();
    isolateNode(2);
    startAndRun(1);
    List.of(0, 1).forEach(this::losePower);
    getDisk(1).restoreImage(copy);
    cluster.getNode(2).process().resume();
    if (!isPaused) {
      crashNode(2);
      cluster.startNode(2);
    }
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().heal();

    startAndRun(1);

    assertThat(getStatus(1).awaitedNodeIds()).containsEntry(1, List.of(0));
    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  /** Nodes 0 and 1 are already silent when node 2 is paused, and restart together. */
  @Test
  void shouldNotTrustSurvivorThatWasPausedDuringRestartOfBothOthers() {
    List.of(0, 1).forEach(this::losePower);
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    cluster.getNode(2).process().pause();
    isolateNode(2);
    startWithoutNode(2);
    assertControllerCommits(1);
    List.of(0, 1).forEach(this::losePower);
    getDisk(1).restoreImage(copy);
    cluster.getNode(2).process().resume();
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().heal();

    startAndRun(1);

    assertThat(getStatus(1).awaitedNodeIds()).containsEntry(1, List.of(0));
  }

  @Test
  void shouldJoinSurvivorThatWasPausedTooBrieflyToMissRestart() {
    crashInOrder(2, 1);
    cluster.getNode(0).process().pause();
    resumeAfter(0, GAP);

    startAndRegister(1);

    assertControllerCommits(1);
  }

  @Test
  void shouldJoinSurvivorThatHeardReturningNodeAfterItsPause() {
    cluster.getNode(0).process().pause();
    crashNode(2);
    resumeAfter(0, TIMEOUT);
    crashInOrder(1);

    startAndRegister(1);

    assertControllerCommits(1);
  }

  @Test
  void shouldRecoverFromCommonPowerLossDespitePauseDuringVerification() {
    addStorageNodes();
    List.of(0, 1, 2, 3, 4).forEach(this::losePower);
    ALL_NODE_IDS.forEach(cluster::startNode);
    simulator.runFor(GAP);
    // Any witness that was not paused would vouch for the others.
    ALL_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).process().pause());
    simulator.runFor(GAP);
    ALL_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).process().resume());
    simulator.runFor(TIMEOUT);

    assertThat(getStatus(1).awaitedNodeIds()).isEmpty();
    assertControllerCommits(1);
  }

  @Test
  void shouldRememberAcrossRestartThatDirectoryIsOlderCopy() {
    restoreCopyFromCommonPowerLoss();
    cluster.getNode(0).process().resume();
    startAndRun(1);
    List.of(0, 1).forEach(this::losePower);

    startAndRun(1, 2);

    assertThat(getStatus(2).awaitedNodeIds()).containsEntry(1, List.of(0));
    assertThat(cluster.getNode(1).service().getIdentityManager().getUnrefutedDiskId()).isZero();
    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  /** With a new voter id for node 1, node 2 would be the only voter left. */
  @Test
  void shouldKeepVoterIdOfOlderCopyWhenHolderStopsAfterAnswering() {
    crashInOrder(2);
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    crashNode(1);
    getDisk(1).restoreImage(copy);
    startAndRun(1);
    crashInOrder(0);
    startAndRun(2);

    cluster.getNode(2).getClient().stopWaitingFor(List.of(0));

    cluster.waitUntilReady();
    startAndRun(0);
    assertThat(getStatus(0).divergedNodeIds()).containsExactly(0);
  }

  @Test
  void shouldIsolateHolderAfterManyRestartsOfRestoredNode() {
    restoreCopyFromCommonPowerLoss();
    crashNode(0);
    startWithoutNode(0);
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      crashNode(1);
      startAndRun(1);
    }

    startAndRun(0);

    assertThat(ALL_NODE_IDS).allMatch(id -> getStatus(id).divergedNodeIds().equals(List.of(0)));
  }

  @Test
  void shouldIsolateHolderAfterDiskOfRestoredNodeIsReplaced() {
    restoreCopyFromCommonPowerLoss();
    crashNode(0);
    startWithoutNode(0);
    crashNode(1);
    getDisk(1).erase();
    startAndRun(1);

    startAndRun(0);

    assertThat(ALL_NODE_IDS).allMatch(id -> getStatus(id).divergedNodeIds().equals(List.of(0)));
  }

  @Test
  void shouldDropOldRunsOnceAbsentNodeHasRejoined() {
    crashInOrder(0);
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      crashNode(1);
      startAndRun(1);
    }

    startAndRun(0);

    assertControllerCommits(0);
    assertThat(
            cluster.getNode(1).service().getIdentityManager().getDurableIdentity().version().runs())
        .hasSize(8);
  }

  @Test
  void shouldMakeStorageNodeWaitForIsrPeerWithWhichItWasCutOff() {
    addStorageNodes();
    simulator.getNetwork().partition(List.of("node0", "node1", "node2"), List.of("node3", "node4"));
    simulator.runFor(TIMEOUT);
    SimulatedDisk.Image copy = copyDiskAndRun(3);
    List.of(3, 4).forEach(this::losePower);
    getDisk(3).restoreImage(copy);
    simulator.getNetwork().heal();

    startWithRole(3, NodeRole.STORAGE);
    simulator.runFor(TIMEOUT);

    assertThat(getStatus(0).awaitedNodeIds()).isEqualTo(Map.of(3, List.of(4)));
    startWithRole(4, NodeRole.STORAGE);
    cluster.waitUntilReady();
    assertThat(getShards())
        .allMatch(shard -> shard.damaged().contains(3) == shard.isr().contains(3));
  }

  /** Without a quorum, nothing was committed in the generations that only nodes 3 and 4 heard. */
  @Test
  void shouldIsolateNobodyWhenEveryPossibleHolderAnswersOlderCopy() {
    List.of(3, 4).forEach(nodeId -> startWithRole(nodeId, NodeRole.CONTROLLER));
    cluster.waitUntilReady();
    crashInOrder(0, 2);
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    crashNode(1);
    getDisk(1).restoreImage(copy);
    List.of(3, 4).forEach(this::crashNode);
    startAndRun(0, 1, 2);

    List.of(3, 4).forEach(nodeId -> startWithRole(nodeId, NodeRole.CONTROLLER));
    simulator.runFor(TIMEOUT);

    assertThat(getStatus(0).divergedNodeIds()).isEmpty();
    assertControllerCommits(3);
  }

  @Test
  void shouldNotTrustGenerationThatPausedWitnessHasRelayed() {
    addStorageNodes();
    crashInOrder(3);
    cluster.getNode(2).process().pause();
    List.of(0, 1, 4).forEach(this::losePower);
    resumeAfter(2, GAP);
    startWithRole(3, NodeRole.STORAGE);

    startAndRun(1);

    assertThat(getStatus(1).awaitedNodeIds()).containsEntry(1, List.of(0, 4));
  }

  @Test
  void shouldJoinSurvivorThatLearnedLastGenerationFromAbsentNode() {
    crashInOrder(2, 1);
    startAndRun(2);
    crashInOrder(0);

    startAndRegister(1);

    assertControllerCommits(1);
  }

  @Test
  void shouldNotWaitForStorageNodeAfterPlannedStopOfAllNodes() {
    addStorageNodes();
    for (int nodeId : List.of(0, 1, 2, 4, 3)) {
      stopGracefully(nodeId);
      simulator.runFor(GAP);
    }

    startWithRole(3, NodeRole.STORAGE);
    cluster.startVoters();

    assertControllerCommits(3);
  }

  @Test
  void shouldWaitForHoldersAmongFiveVoters() {
    for (int nodeId : List.of(3, 4)) {
      startWithRole(nodeId, NodeRole.CONTROLLER);
      cluster.waitUntilReady();
      cluster.executeCommand(0, new Command.SetVoter(nodeId, true));
      simulator.runFor(GAP);
    }
    crashInOrder(3, 4);
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    ALL_NODE_IDS.forEach(this::crashNode);
    getDisk(1).restoreImage(copy);

    List.of(3, 4).forEach(nodeId -> startWithRole(nodeId, NodeRole.CONTROLLER));
    startAndRun(1);

    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
    assertThat(getStatus(3).awaitedNodeIds()).containsEntry(1, List.of(0, 2));
    startAndRun(0, 2);
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  @Test
  void shouldContinueFromKnownOlderCopyOnlyAfterLossIsAccepted() {
    SimulatedDisk.Image copy = copyDiskAndRun(1);
    List.of(0, 1).forEach(this::crashNode);
    getDisk(1).restoreImage(copy);
    startAndRun(1);
    assertThat(getStatus(2).awaitedNodeIds()).isEqualTo(Map.of(1, List.of(0)));

    cluster.getNode(2).getClient().stopWaitingFor(List.of(0));

    cluster.waitUntilReady();
    assertThat(getShards()).allMatch(shard -> shard.damaged().equals(List.of(1)));
  }

  /**
   * Nodes 1 and 2 have the same disks as after one common power loss, and an operator starts them.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldIsolateHolderAfterIndistinguishableRollback(boolean isHolderPaused) {
    restoreCopyFromCommonPowerLoss();
    startWithoutNode(0);

    if (isHolderPaused) {
      cluster.getNode(0).process().resume();
      simulator.runFor(TIMEOUT);
    } else {
      crashNode(0);
      startAndRun(0);
    }

    assertThat(ALL_NODE_IDS).allMatch(id -> getStatus(id).divergedNodeIds().equals(List.of(0)));
    assertThat(cluster.getNode(0).getClient().isControllerReachable()).isFalse();
    assertThat(readGauge(2, "onelog.metadata.peers.diverged")).isOne();
    crashInOrder(0, 1, 2);
    startAndRun(0);
    assertThat(getStatus(0).divergedNodeIds()).containsExactly(0);
    startAndRun(1, 2);
    assertControllerCommits(1);
    crashNode(0);
    getDisk(0).erase();
    startAndRegister(0);
    assertThat(getStatus(1).divergedNodeIds()).isEmpty();
  }

  /** Node 2 cannot tell the partition from a crash of both others. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldLetCutOffSurvivorVouchOnlyForUndeclaredCopy(boolean isDeclared) {
    SimulatedDisk.Image copy = getDisk(1).copyImage();
    isolateNode(2);
    losePower(1);
    losePower(0);
    startWithoutNode(2);
    assertControllerCommits(1);
    List.of(0, 1).forEach(this::losePower);
    getDisk(1).restoreImage(copy);
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().heal();

    if (isDeclared) {
      cluster.declareRestored(1);
    }
    startAndRun(1);

    assertThat(getStatus(1).awaitedNodeIds())
        .isEqualTo(isDeclared ? Map.of(1, List.of(0)) : Map.of());
    startAndRun(0);
    assertThat(getStatus(1).divergedNodeIds()).isEqualTo(isDeclared ? List.of() : List.of(0));
  }

  /** Leaves node 0 paused, as the only holder of a run of node 1. The others are stopped. */
  private void restoreCopyFromCommonPowerLoss() {
    ALL_NODE_IDS.forEach(this::losePower);
    SimulatedDisk.Image copy = getDisk(1).copyImage();
    startWithoutNode(2);
    cluster.getNode(0).process().pause();
    crashNode(1);
    getDisk(1).restoreImage(copy);
  }

  private void startWithoutNode(int lostId) {
    ALL_NODE_IDS.stream().filter(id -> id != lostId).forEach(cluster::startNode);
    simulator.runFor(GAP);
    cluster.getNode((lostId + 1) % 3).getClient().stopWaitingFor(List.of(lostId));
    simulator.runFor(TIMEOUT);
  }

  private void resumeAfter(int nodeId, Duration pauseDuration) {
    simulator.runFor(pauseDuration);
    cluster.getNode(nodeId).process().resume();
    simulator.runFor(GAP);
  }

  private void addStorageNodes() {
    List.of(3, 4).forEach(nodeId -> startWithRole(nodeId, NodeRole.STORAGE));
    cluster.waitUntilReady();
    cluster.executeCommand(
        0, new Command.CreateStream("wide", 20, StreamConfig.createDefault("wide"), false));
    simulator.runFor(GAP);
  }

  private void losePower(int nodeId) {
    cluster.getNode(nodeId).process().getHost().losePower();
  }

  private void stopGracefully(int nodeId) {
    Node node = cluster.getNode(nodeId);
    node.service().getIdentityManager().recordPlannedStop(node.process()::crash);
    simulator.runUntil(() -> !node.process().isAlive(), TIMEOUT);
  }

  private void crashInOrder(int... nodeIds) {
    for (int nodeId : nodeIds) {
      crashNode(nodeId);
      simulator.runFor(GAP);
    }
  }

  private SimulatedDisk.Image copyDiskAndRun(int nodeId) {
    SimulatedDisk.Image copy = getDisk(nodeId).copyImage();
    simulator.runFor(GAP);
    return copy;
  }

  private void startAndRun(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    simulator.runFor(TIMEOUT);
  }

  private void startWithRole(int nodeId, NodeRole role) {
    cluster.startNode(ClusterMetadataBuilder.createDescriptor(nodeId, role));
  }

  private DiskStatus getStatus(int nodeId) {
    return cluster.getNode(nodeId).getClient().getDiskStatus();
  }

  private void assertControllerCommits(int nodeId) {
    assertThat(cluster.executeCommand(nodeId, new Command.Barrier()).isOk()).isTrue();
  }
}
