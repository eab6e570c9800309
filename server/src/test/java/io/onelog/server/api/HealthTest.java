package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.server.http.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
  @ParameterizedTest
  @CsvSource({"a, a, b, true", "a, b, c, false", "a, a, a, false", "'', '', '', false"})
  void shouldNameRackThatHoldsMajorityOfVoters(
      String rack0, String rack1, String rack2, boolean expected) {
    HostPort address = new HostPort("host", 1);
    VoterSet voters = VoterSet.createConfigured(Map.of(0, address, 1, address, 2, address));
    var builder = new ClusterMetadataBuilder();
    List<String> racks = List.of(rack0, rack1, rack2);
    for (int id = 0; id < racks.size(); id++) {
      var node =
          new NodeDescriptor(
              id, List.of(NodeRole.CONTROLLER), racks.get(id), address, null, null, null);
      builder.putNode(new NodeInfo(node, 1, true));
    }
    builder.updateMembership(membership -> membership.withVoters(voters));

    Health health =
        Health.evaluateSnapshot(
            new ClusterSnapshot(0, true, DiskStatus.EMPTY, builder.build(), Map.of()));

    assertThat(
            health.warnings().stream()
                .anyMatch(warning -> warning.code().equals("voters_share_rack")))
        .isEqualTo(expected);
  }

  @Test
  void shouldNameNodesAndRacksWhoseFailureWouldStopWrites() {
    var builder = new ClusterMetadataBuilder();
    List<String> racks = List.of("a", "a", "b", "c");
    for (int id = 0; id < racks.size(); id++) {
      var node =
          new NodeDescriptor(
              id,
              List.of(NodeRole.STORAGE),
              racks.get(id),
              new HostPort("host", 1),
              null,
              null,
              null);
      builder.putNode(new NodeInfo(node, 1, true));
    }
    builder.addStream(0, "s", "s/{key}", 1);
    assertThat(RedundancyFindings.listWarnings(builder.build(), Map.of()))
        .extracting(Health.Problem::message)
        .containsExactly("writes would stop with the failure of any one of: rack a");

    builder.updateNode(0, node -> node.withAlive(false));
    assertThat(RedundancyFindings.listWarnings(builder.build(), Map.of()))
        .extracting(Health.Problem::message)
        .containsExactly(
            "writes would stop with the failure of any one of: node 1, node 2",
            "writes would stop with the failure of any one of: rack a, rack b");
  }

  @Test
  void shouldReportNodeWhoseReadsHang() {
    var metadata = new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build();
    var reports = Map.of(1, NodeReports.createReport(1, List.of(), 0, true, false));

    Health health =
        Health.evaluateSnapshot(new ClusterSnapshot(0, true, DiskStatus.EMPTY, metadata, reports));

    assertThat(health.problems())
        .contains(
            new Health.Problem(
                Health.Status.DEGRADED, "disks_stalled", "a disk read hangs: node 1"));
  }

  @Test
  void shouldNotCountReplicaWithMissingSegmentsAsInSync() {
    var metadata = new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build();
    ShardId shardId = new ShardId(metadata.getSessionStream().id(), 0);
    var complete = NodeReports.createReport(1, List.of(), 0);
    var incomplete = NodeReports.createReport(1, List.of(), 0, false, false, List.of(shardId));
    var reports = Map.of(0, complete, 1, incomplete, 2, complete);

    var snapshot = new ClusterSnapshot(0, true, DiskStatus.EMPTY, metadata, reports);
    var conditions = new NodeConditions(metadata, List.of(0, 1, 2), reports, 0, Set.of());

    assertThat(snapshot.listInSyncNodes(shardId, metadata.getShard(shardId)))
        .containsExactlyInAnyOrder(0, 2);
    assertThat(conditions.listIncompleteNodes())
        .containsExactly("node 1 is restoring missing segment files");
    assertThat(conditions.findStopBlockers(0))
        .contains("node 1 is restoring missing segment files");
  }

  @Test
  void shouldDecodeResponseWithoutWarnings() throws IOException {
    String response =
        """
        {"status": "healthy", "cluster_id": "c", "answered_by": 0, "problems": []}
        """;

    assertThat(Json.MAPPER.readValue(response, Health.class).warnings()).isEmpty();
  }

  @Test
  void shouldNotRecommendDrainOfDeadNodeWithoutReplicas() {
    var builder = new ClusterMetadataBuilder().addNodes(3).addInitialStreams(3);
    builder.putNode(
        new NodeInfo(ClusterMetadataBuilder.createDescriptor(3, NodeRole.GATEWAY), 1, false));

    Health health =
        Health.evaluateSnapshot(
            new ClusterSnapshot(0, true, DiskStatus.EMPTY, builder.build(), Map.of()));

    assertThat(health.problems())
        .contains(
            new Health.Problem(Health.Status.DEGRADED, "nodes_dead", "declared dead: node 3"));
  }

  @Test
  void shouldNameRepairDelayInsteadOfDrainForDeadNode() {
    var builder = new ClusterMetadataBuilder().addNodes(4).addInitialStreams(4);
    builder.putNode(new NodeInfo(builder.build().getNode(3).descriptor(), 1, false));

    Health health =
        Health.evaluateSnapshot(
            new ClusterSnapshot(0, true, DiskStatus.EMPTY, builder.build(), Map.of()));

    assertThat(health.problems()).anyMatch(problem -> problem.code().equals("nodes_dead"));
    assertThat(health.problems())
        .map(Health.Problem::message)
        .noneMatch(message -> message.contains("drain"))
        .anyMatch(message -> message.contains("cluster.repair_delay"));
  }
}
