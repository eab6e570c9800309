package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores all nodes from copies that were taken during a rolling restart. */
class BackupRestoreTest extends ClusterTestBase {
  private static final Duration GAP = Duration.ofSeconds(2);
  private static final List<Integer> VOTER_NODE_IDS = List.of(0, 1, 2);

  private List<Long> originalVoterIds = List.of();

  @Test
  void shouldKeepVoterIdsUntilLossIsAcceptedAndThenElectLeaders() {
    restoreRollingBackup(VOTER_NODE_IDS);

    assertThat(listVoterIds()).isEqualTo(originalVoterIds);
    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
    assertThat(cluster.getNode(2).getClient().getDiskStatus().outdatedNodeIds())
        .containsExactly(0, 1);

    cluster.getNode(2).getClient().stopWaitingFor(List.of(0, 1));
    cluster.waitUntilReady();
    assertThat(cluster.executeCommand(2, new Command.AcceptDataLoss(List.of(0, 1))).isOk())
        .isTrue();

    simulator.runUntil(() -> getShards().stream().allMatch(ShardInfo::hasLeader), TIMEOUT);
  }

  /** A majority that included the oldest copy could elect a leader without the newest. */
  @Test
  void shouldKeepOnlyVotesOfNewestMajorityIfAllVotersAreOlderCopies() {
    restoreRollingBackup(List.of(1, 0, 2, 3));

    cluster.getNode(3).getClient().stopWaitingFor(VOTER_NODE_IDS);
    cluster.waitUntilReady();

    assertThat(listVoterIds())
        .contains(originalVoterIds.get(0), originalVoterIds.get(2))
        .doesNotContain(originalVoterIds.get(1));
    assertThat(cluster.getNode(2).getClient().getDiskStatus().divergedNodeIds()).isEmpty();
  }

  @Test
  void shouldKeepVoteOfOlderCopyBesideErasedVoter() {
    restoreRollingBackup(VOTER_NODE_IDS);
    crashNode(0);
    getDisk(0).erase();
    startNode(0);
    simulator.runFor(TIMEOUT);

    assertThat(listVoterIds()).contains(originalVoterIds.get(1));
    cluster.getNode(2).getClient().stopWaitingFor(List.of(0, 1));
    cluster.waitUntilReady();
  }

  @Test
  void shouldStopGatewayWhoseImageIsNewerThanTheRestoredController() {
    restoreVotersWhileNodeRuns(() -> cluster.startNode(3));

    assertThatThrownBy(() -> simulator.runFor(Duration.ofMinutes(1)))
        .hasStackTraceContaining("restored from a backup");
  }

  @Test
  void shouldStopStorageNodeWhoseImageIsNewerThanTheRestoredController() {
    restoreVotersWhileNodeRuns(() -> startNode(3));
    simulator.runFor(GAP);

    cluster.getNode(3).getClient().stopWaitingFor(VOTER_NODE_IDS);

    assertThatThrownBy(() -> simulator.runFor(Duration.ofMinutes(1)))
        .hasStackTraceContaining("restored from a backup");
  }

  private void restoreVotersWhileNodeRuns(Runnable nodeStarter) {
    VOTER_NODE_IDS.forEach(this::startNode);
    nodeStarter.run();
    cluster.waitUntilReady();
    VOTER_NODE_IDS.forEach(this::crashNode);
    List<SimulatedDisk.Image> copies =
        VOTER_NODE_IDS.stream().map(nodeId -> getDisk(nodeId).copyImage()).toList();
    int entryCount = cluster.getConsensus().getEntryCount();
    for (int count = 0; count < 5; count++) {
      VOTER_NODE_IDS.forEach(this::startNode);
      simulator.runFor(TIMEOUT);
      VOTER_NODE_IDS.forEach(this::crashNode);
    }

    cluster.getConsensus().rollBackLogs(entryCount);
    VOTER_NODE_IDS.forEach(nodeId -> getDisk(nodeId).restoreImage(copies.get(nodeId)));
    VOTER_NODE_IDS.forEach(this::startNode);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void shouldIsolateNodeThatWasAddedAfterBackupOnlyIfItStartsLater(int startDelayMillis) {
    cluster.startVoters();
    VOTER_NODE_IDS.forEach(this::crashNode);
    List<SimulatedDisk.Image> copies =
        VOTER_NODE_IDS.stream().map(id -> getDisk(id).copyImage()).toList();
    int entryCount = cluster.getConsensus().getEntryCount();
    startNode(3);
    cluster.startVoters();
    simulator.runFor(GAP);
    List.of(0, 1, 2, 3).forEach(this::crashNode);
    VOTER_NODE_IDS.forEach(id -> getDisk(id).restoreImage(copies.get(id)));
    cluster.getConsensus().rollBackLogs(entryCount);
    VOTER_NODE_IDS.forEach(this::startNode);
    simulator.runFor(Duration.ofMillis(startDelayMillis));

    startNode(3);
    simulator.runFor(GAP);
    // Node 3 may have shown the voters to be older copies.
    cluster.getNode(0).getClient().stopWaitingFor(VOTER_NODE_IDS);
    simulator.runFor(GAP);

    assertThat(cluster.getNode(0).getClient().getDiskStatus().divergedNodeIds())
        .isEqualTo(startDelayMillis == 0 ? List.of() : List.of(3));
    assertThat(cluster.getNode(3).getClient().isControllerReachable())
        .isEqualTo(startDelayMillis == 0);
    VOTER_NODE_IDS.forEach(this::crashNode);
    VOTER_NODE_IDS.forEach(this::startNode);
    simulator.runUntil(() -> cluster.getNode(0).getClient().isControllerReachable(), TIMEOUT);
  }

  @Test
  void shouldJoinEmptyNodesThatListVotersOfBackup() {
    assertThat(countClustersAfterRestoreBesideEmptyNodes(VOTER_NODE_IDS)).isOne();
    cluster.waitUntilReady();
  }

  @Test
  void shouldNotFormSecondClusterFromEmptyNodesThatListOnlyEachOther() {
    int clusterCount = countClustersAfterRestoreBesideEmptyNodes(List.of(3, 4, 5));

    assertThat(clusterCount).isOne();
  }

  /** Nodes 3 to 5 are newer than the backup, so a restore leaves them as in a first start. */
  private int countClustersAfterRestoreBesideEmptyNodes(List<Integer> configuredIds) {
    cluster.startVoters();
    VOTER_NODE_IDS.forEach(this::crashNode);
    Map<Integer, HostPort> addresses = new TreeMap<>();
    configuredIds.forEach(
        id ->
            addresses.put(
                id,
                ClusterMetadataBuilder.createDescriptor(id, NodeRole.values()).clusterAddress()));

    VOTER_NODE_IDS.forEach(this::startNode);
    for (int nodeId : List.of(3, 4, 5)) {
      cluster.startNode(
          ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values()), addresses);
    }
    simulator.runFor(TIMEOUT);
    return cluster.getConsensus().getClusterCount();
  }

  private void restoreRollingBackup(List<Integer> nodeIds) {
    nodeIds.forEach(this::startNode);
    cluster.waitUntilReady();
    originalVoterIds = listVoterIds();
    Map<Integer, SimulatedDisk.Image> copies = new TreeMap<>();
    for (int nodeId : nodeIds) {
      simulator.runFor(GAP);
      crashNode(nodeId);
      copies.put(nodeId, getDisk(nodeId).copyImage());
      startNode(nodeId);
      cluster.waitUntilReady();
    }
    nodeIds.forEach(this::crashNode);
    copies.forEach((nodeId, copy) -> getDisk(nodeId).restoreImage(copy));
    for (int nodeId : nodeIds.reversed()) {
      startNode(nodeId);
      simulator.runFor(GAP);
    }
    simulator.runFor(TIMEOUT);
  }

  private void startNode(int nodeId) {
    cluster.startNode(
        VOTER_NODE_IDS.contains(nodeId)
            ? ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values())
            : ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.STORAGE));
  }

  private List<Long> listVoterIds() {
    return VOTER_NODE_IDS.stream()
        .map(
            id -> cluster.getNode(id).service().getIdentityManager().getDurableIdentity().voterId())
        .toList();
  }
}
