package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.identity.Declaration;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclarationTest extends ClusterTestBase {
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);

  @Test
  void shouldFormClusterFromErasedVotersOnlyAfterInitOnAnyOfThem() throws IOException {
    cluster.startVoters();
    VOTER_IDS.forEach(this::crashNode);
    VOTER_IDS.forEach(id -> getDisk(id).erase());
    VOTER_IDS.forEach(cluster::startNode);
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getConsensus().getClusterCount()).isOne();
    assertThat(getStatus(0).isUninitialized()).isTrue();

    Declaration.NEW_CLUSTER.writeTo(cluster.getNode(1).process().getFileSystem());
    Declaration.NEW_CLUSTER.writeTo(cluster.getNode(2).process().getFileSystem());
    simulator.runFor(TIMEOUT);

    assertThat(cluster.getConsensus().getClusterCount()).isEqualTo(2);
    assertNoDeclarationRemains();
  }

  @Test
  void shouldJoinExistingClusterDespiteInit() throws IOException {
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
    crashNode(0);
    getDisk(0).erase();

    Declaration.NEW_CLUSTER.writeTo(cluster.startNode(0).process().getFileSystem());
    simulator.runFor(TIMEOUT);

    assertThat(isRegistered(0)).isTrue();
    assertThat(cluster.getConsensus().getClusterCount()).isOne();
    assertNoDeclarationRemains();
  }

  @Test
  void shouldStartWithoutAbsentNodeAcrossRestartsUntilItReturns() {
    cluster.startVoters();
    restartWithoutNode2();
    assertThat(getStatus(0).awaitedNodeIds()).containsEntry(0, List.of(2));

    cluster.getNode(0).service().declareAbsence(List.of(2));
    simulator.runFor(TIMEOUT);
    assertThat(isRegistered(1)).isTrue();
    restartWithoutNode2();
    assertThat(isRegistered(1)).isTrue();
    assertThat(cluster.getLatestMetadata().getIdentifierSkips()).isEmpty();

    cluster.startNode(2);
    simulator.runFor(TIMEOUT);
    assertThat(isRegistered(2)).isTrue();
    assertNoDeclarationRemains();
    restartWithoutNode2();
    assertThat(isRegistered(1)).isFalse();
  }

  @Test
  void shouldStartWithAnyMajorityIfDirectoriesAreTrusted() {
    MetadataConfig defaults = MetadataConfig.DEFAULT;
    MetadataConfig config =
        new MetadataConfig(
            SETTINGS,
            defaults.heartbeatInterval(),
            defaults.failureTimeout(),
            defaults.retryInterval(),
            defaults.commandTimeout(),
            defaults.voteTimeout(),
            defaults.groupCommitInterval(),
            defaults.generationInterval(),
            defaults.groupRetention(),
            defaults.groupProtectionAge(),
            defaults.maxQueuedCommands(),
            defaults.maxMovesPerNode(),
            true,
            defaults.slowNodes(),
            defaults.placement());
    SimulatedMetadataCluster trusting = new SimulatedMetadataCluster(simulator, 3, config);
    trusting.startVoters();
    trusting.getRunningNodes().forEach(node -> node.process().crash());

    List.of(0, 1).forEach(trusting::startNode);
    simulator.runFor(TIMEOUT);

    assertThat(trusting.getNode(1).getClient().isControllerReachable()).isTrue();
  }

  @Test
  void shouldNotLetSurvivorOrWaiverConfirmDeclaredRestore() {
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
    List.of(1, 2).forEach(this::crashNode);
    cluster.declareRestored(1);

    cluster.startNode(1);
    simulator.runFor(TIMEOUT);
    cluster.getNode(0).service().declareAbsence(List.of(2));
    simulator.runFor(TIMEOUT);
    assertThat(getStatus(0).restoredNodeIds()).containsExactly(1);
    assertThat(getStatus(0).awaitedNodeIds()).containsEntry(1, List.of(2));

    cluster.startNode(2);
    simulator.runFor(TIMEOUT);
    assertThat(isRegistered(1)).isTrue();
    assertNoDeclarationRemains();
  }

  /** Without node 2, the controller needs the moved voter. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false"})
  void shouldAdmitDirectoryAtAnotherAddressOnlyOnceDeclared(int nodeId, boolean isNode2Down) {
    cluster.startNode(ClusterMetadataBuilder.createDescriptor(3, NodeRole.values()));
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
    crashNode(nodeId);
    if (isNode2Down) {
      crashNode(2);
    }
    HostPort address = new HostPort("moved", 7070);
    simulator.getHost(address.host()).getDisk().restoreImage(getDisk(nodeId).copyImage());

    cluster.startNode(
        new NodeDescriptor(nodeId, List.of(NodeRole.values()), "", address, null, null, null));
    simulator.runFor(TIMEOUT);
    assertThat(isRegistered(nodeId)).isFalse();

    cluster.getNode(0).service().declareAddress(nodeId, address);
    simulator.runFor(TIMEOUT);
    assertThat(isRegistered(nodeId)).isTrue();
    assertThat(
            requireNonNull(cluster.getLatestMetadata().getNode(nodeId))
                .descriptor()
                .clusterAddress())
        .isEqualTo(address);
  }

  private void restartWithoutNode2() {
    simulator.runFor(TIMEOUT);
    cluster.getRunningNodes().forEach(node -> crashNode(node.id()));
    List.of(0, 1).forEach(cluster::startNode);
    simulator.runFor(TIMEOUT);
  }

  private void assertNoDeclarationRemains() {
    VOTER_IDS.forEach(
        id -> assertThat(getDisk(id).listFiles()).noneMatch(name -> name.startsWith("declared-")));
  }

  private DiskStatus getStatus(int nodeId) {
    return cluster.getNode(nodeId).getClient().getDiskStatus();
  }

  private boolean isRegistered(int nodeId) {
    return cluster.getNode(nodeId).getClient().isControllerReachable();
  }
}
