package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskIdentityTest extends ClusterTestBase {
  @Test
  void shouldNotFormClusterUntilEveryVoterHasAnswered() {
    cluster.startNode(0);
    cluster.startNode(1);
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getConsensus().getClusterCount()).isZero();
    cluster.startNode(2);
    cluster.waitUntilReady();
    assertThat(cluster.getConsensus().getClusterCount()).isEqualTo(1);
  }

  @Test
  void shouldNotFormSecondClusterFromMajorityOfErasedVoters() {
    startAndRun();
    List.of(0, 1, 2).forEach(this::crashNode);
    for (int nodeId : List.of(0, 1)) {
      getDisk(nodeId).erase();
      cluster.startNode(nodeId);
    }
    simulator.runFor(TIMEOUT);
    cluster.startNode(2);
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getConsensus().getClusterCount()).isEqualTo(1);
    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);
  }

  @Test
  void shouldNotFormSecondClusterFromErasedSoleFounder() {
    SimulatedMetadataCluster grown = restartErasedSoleFounder(false);

    assertThat(grown.getConsensus().getClusterCount()).isOne();
    grown.waitUntilReady();
  }

  @Test
  void shouldNotFormSecondClusterFromErasedSoleFounderWhileOthersAreDown() {
    SimulatedMetadataCluster grown = restartErasedSoleFounder(true);

    assertThat(grown.getConsensus().getClusterCount()).isOne();
  }

  private static SimulatedMetadataCluster restartErasedSoleFounder(boolean areOthersDown) {
    Simulator grownSimulator = new Simulator(2);
    SimulatedMetadataCluster grown = new SimulatedMetadataCluster(grownSimulator, 1, SETTINGS);
    List.of(0, 1, 2)
        .forEach(
            id -> grown.startNode(ClusterMetadataBuilder.createDescriptor(id, NodeRole.values())));
    grown.waitUntilReady();
    for (int nodeId : List.of(1, 2)) {
      grown.executeCommand(0, new Command.SetVoter(nodeId, true));
      grownSimulator.runFor(Duration.ofSeconds(2));
    }
    grown.getNode(0).process().crash();
    grownSimulator.getHost("node0").getDisk().erase();

    if (areOthersDown) {
      List.of(1, 2).forEach(nodeId -> grown.getNode(nodeId).process().crash());
    }
    grown.startNode(0);
    grownSimulator.runFor(TIMEOUT);
    return grown;
  }

  @Test
  void shouldKeepVotesAfterPowerLossOfAllNodes() {
    startAndRun();
    List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).process().getHost().losePower());
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
    assertThat(getShards()).allMatch(shard -> shard.hasLeader() && shard.damaged().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldMarkReplicasOfErasedDiskDamagedAndReadmitItsVoter(int nodeId) {
    startAndRun();
    crashNode(nodeId);
    getDisk(nodeId).erase();
    startAndRegister(nodeId);
    assertAllReplicasDamaged(nodeId);

    crashNode((nodeId + 1) % 3);
    assertThat(cluster.executeCommand(nodeId, new Command.Barrier()).isOk()).isTrue();
  }

  @Test
  void shouldDetectOlderCopyAfterPowerLossOfAllNodes() {
    startAndRun();
    SimulatedDisk.Image copy = getDisk(1).copyImage();
    simulator.runFor(Duration.ofSeconds(2));
    List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).process().getHost().losePower());
    getDisk(1).restoreImage(copy);

    // The copy runs alone for longer than it is behind.
    cluster.startNode(1);
    simulator.runFor(TIMEOUT);
    cluster.startNode(0);
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getControllerLeaderId()).isEqualTo(ShardInfo.NO_NODE);

    cluster.startNode(2);
    cluster.waitUntilReady();
    assertAllReplicasDamaged(1);
  }

  @Test
  void shouldKeepDiskWhoseWitnessMissedEarlierReplacements() {
    startAndRun();
    crashNode(2);
    simulator.runFor(Duration.ofSeconds(2));
    int leaderId = cluster.getControllerLeaderId();
    simulator.getNetwork().partition(List.of("node2"), List.of("node" + (1 - leaderId)));
    for (int round = 0; round < 2; round++) {
      getDisk(2).erase();
      startAndRegister(2);
      simulator.runFor(Duration.ofSeconds(1));
      crashNode(2);
    }
    simulator.getNetwork().heal();
    simulator.getNetwork().partition(List.of("node2"), List.of("node" + leaderId));
    getDisk(2).erase();
    cluster.startNode(2);
    simulator.runFor(Duration.ofSeconds(2));
    simulator.getNetwork().heal();
    simulator.runFor(TIMEOUT);

    crashNode(2);
    startAndRegister(2);

    assertThat(sumCounter("onelog.metadata.disk.replacements")).isZero();
  }

  @Test
  void shouldTreatUnreadableIdentityAsErasedDisk() {
    startAndRun();
    crashNode(2);
    getDisk(2).flipBit("identity-0", 100);
    getDisk(2).flipBit("identity-1", 100);
    startAndRegister(2);
    assertAllReplicasDamaged(2);
  }

  @Test
  void shouldKeepVoterIdsOfMajorityWhoseLogsAreUnreadable() {
    startAndRun();
    List<Long> voterIds = Stream.of(0, 1).map(this::getVoterId).toList();
    voterIds.forEach(voterId -> cluster.getConsensus().setLogUnreadable(voterId, true));
    List.of(0, 1).forEach(this::crashNode);
    List.of(0, 1).forEach(cluster::startNode);
    simulator.runFor(TIMEOUT);

    assertThat(Stream.of(0, 1).map(this::getVoterId)).isEqualTo(voterIds);
    assertThat(cluster.getNode(2).getClient().getDiskStatus().logFailures()).containsOnlyKeys(0, 1);

    voterIds.forEach(voterId -> cluster.getConsensus().setLogUnreadable(voterId, false));
    cluster.waitUntilReady();
  }

  @Test
  void shouldReplaceUnreadableLogWhileOtherVotersHaveQuorum() {
    startAndRun();
    cluster.getConsensus().setLogUnreadable(getVoterId(0), true);
    crashNode(0);
    startAndRegister(0);
    crashNode(1);

    assertThat(cluster.executeCommand(0, new Command.Barrier()).isOk()).isTrue();
  }

  @Test
  void shouldKeepRaisingGenerationOnFullDiskAndAfterFailedSync() {
    startAndRun();
    getDisk(2).setCapacityBytes(getDisk(2).getUsedBytes());
    getDisk(2).failNextSync();
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(sumCounter("onelog.metadata.identity.write.failures")).isEqualTo(1);
    crashNode(2);
    startAndRegister(2);
    assertThat(getShards()).allMatch(shard -> shard.damaged().isEmpty());
  }

  @Test
  void shouldStopNodeWhoseIdentityWritesKeepFailing() {
    startAndRun();
    cluster.getNode(0).process().schedulePeriodic(Duration.ofMillis(10), getDisk(2)::failNextSync);

    assertThatThrownBy(() -> simulator.runFor(Duration.ofMillis(700)))
        .hasStackTraceContaining("cannot write the identity files");
  }

  @Test
  void shouldNotVouchForNodeThatRanOnWhileItsIdentityWriteBlocked() {
    crashTwoNodesWhileIdentityWriteBlocks(() -> {});
    cluster.startNode(1);
    simulator.runFor(TIMEOUT);

    assertThat(cluster.getNode(2).getClient().getDiskStatus().awaitedNodeIds())
        .containsEntry(1, List.of(0));
  }

  @Test
  void shouldUseOtherIdentityFileIfOneIsUnreadable() {
    startAndRun();
    crashNode(2);
    getDisk(2).failReads((path, _) -> path.equals("identity-0"));

    startAndRegister(2);
  }

  /** Release 0.1.0 saved no image, and a node that waits needs the users to accept a loss. */
  @Test
  void shouldReadMetadataFromConsensusLogIfNoImageWasSaved() throws IOException {
    startAndRun();
    List.of(0, 1, 2).forEach(this::crashNode);

    FileSystem fileSystem = cluster.startNode(0).process().getFileSystem();
    fileSystem.delete("metadata-image");
    fileSystem.delete("metadata-image-copy");
    simulator.runFor(TIMEOUT);

    assertThat(cluster.getNode(0).service().getSavedView().getMetadata().getVersion())
        .isEqualTo(getMetadata().getVersion());
  }

  @Test
  void shouldRefuseDirectoryOfAnotherCluster() {
    Simulator otherSimulator = new Simulator(2);
    new SimulatedMetadataCluster(otherSimulator, 3, SETTINGS).startVoters();
    startAndRun();
    crashNode(2);
    getDisk(2).restoreImage(otherSimulator.getHost("node2").getDisk().copyImage());
    cluster.startNode(2);
    assertThatThrownBy(() -> simulator.runFor(TIMEOUT))
        .hasStackTraceContaining("belongs to another cluster");
  }

  @Test
  void shouldRefuseDirectoryOfAnotherNode() {
    startAndRun();
    crashNode(2);
    getDisk(2).restoreImage(getDisk(1).copyImage());
    cluster.startNode(2);
    assertThatThrownBy(() -> simulator.runFor(TIMEOUT))
        .hasStackTraceContaining("belongs to nodeId=1, not nodeId=2");
  }

  @Test
  void shouldRememberBlockedIdentityWriteAfterWitnessRestart() {
    crashTwoNodesWhileIdentityWriteBlocks(
        () -> {
          crashNode(2);
          startAndRegister(2);
        });
    cluster.startNode(1);
    simulator.runFor(TIMEOUT);

    var awaitedNodeIds = cluster.getNode(1).getClient().getDiskStatus().awaitedNodeIds();
    assertThat(awaitedNodeIds).containsEntry(1, List.of(0));
  }

  @Test
  void shouldRememberBlockedIdentityWriteWhileWitnessRuns() {
    crashTwoNodesWhileIdentityWriteBlocks(() -> simulator.runFor(TIMEOUT));
    cluster.startNode(1);
    simulator.runFor(TIMEOUT);

    assertThat(cluster.getNode(1).getClient().getDiskStatus().awaitedNodeIds())
        .containsEntry(1, List.of(0));
  }

  private long getVoterId(int nodeId) {
    return cluster.getNode(nodeId).service().getIdentityManager().getDurableIdentity().voterId();
  }

  private void crashTwoNodesWhileIdentityWriteBlocks(Runnable betweenCrashes) {
    startAndRun();
    getDisk(1).setLatency(Duration.ofMinutes(1), Duration.ofMinutes(1));
    simulator.runFor(Duration.ofSeconds(2));
    crashNode(1);
    betweenCrashes.run();
    crashNode(0);
    getDisk(1).setLatency(Duration.ZERO, Duration.ofMillis(1));
  }

  private void startAndRun() {
    cluster.startVoters();
    simulator.runFor(Duration.ofSeconds(2));
  }

  private void assertAllReplicasDamaged(int nodeId) {
    assertThat(getShards())
        .allMatch(shard -> shard.damaged().equals(List.of(nodeId)) && shard.leaderId() != nodeId);
  }
}
