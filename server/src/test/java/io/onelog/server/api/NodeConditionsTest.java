package io.onelog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeLink;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.server.admin.QueryResult.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConditionsTest {
  private static final long BARRIER_VERSION = 10;

  @ParameterizedTest
  @CsvSource({
    "1, false, false, false, node 2 has a voter that lags",
    "0, true, false, false, node 2 has a stalled disk",
    "0, false, true, false, node 2 has a stalled disk",
    "0, false, false, true, node 2 is replaying its logs"
  })
  void shouldNotCountImpairedNode(
      int voterLag,
      boolean hasStalledSync,
      boolean hasStalledRead,
      boolean isReplaying,
      String expectedBlocker) {
    HostPort address = new HostPort("localhost", 7070);
    VoterSet voters = VoterSet.createConfigured(Map.of(0, address, 1, address, 2, address));
    ClusterMetadata metadata =
        new ClusterMetadataBuilder()
            .addNodes(3)
            .addInitialStreams(1)
            .updateMembership(membership -> membership.withVoters(voters))
            .build();
    NodeReport current = NodeReports.createReport(BARRIER_VERSION, List.of(), 0);
    NodeReport stalled =
        NodeReports.createReport(
            BARRIER_VERSION - voterLag, List.of(), 0, hasStalledRead, isReplaying);

    NodeConditions conditions =
        new NodeConditions(
            metadata,
            List.of(0, 1, 2),
            Map.of(0, current, 1, current, 2, stalled),
            BARRIER_VERSION,
            hasStalledSync ? Set.of(2) : Set.of());

    assertThat(conditions.findStopBlockers(0)).contains(expectedBlocker);
    assertThat(conditions.findStopBlockers(2)).isEmpty();
  }

  @Test
  void shouldRefuseStopOfOnlyNodeThatReachesBothOthers() {
    ClusterMetadata metadata =
        new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build();
    NodeReport connected = NodeReports.createReportWithCutLinks(Map.of());
    Map<Integer, NodeReport> reports =
        Map.of(
            0, connected, 1, NodeReports.createReportWithCutLinks(Map.of(2, 5000L)), 2, connected);
    NodeConditions conditions =
        new NodeConditions(metadata, List.of(0, 1, 2), reports, 0, Set.of());

    assertThat(conditions.findStopBlockers(0)).contains("nodes 1 and 2 cannot reach each other");
    assertThat(conditions.findStopBlockers(1)).isEmpty();
    assertThat(conditions.createLeaseRequest(1).cutLinks()).containsExactly(new NodeLink(1, 2));
    assertThat(RedundancyFindings.listWarnings(metadata, reports))
        .extracting(Health.Problem::message)
        .containsExactly(
            "cannot reach each other: nodes 1 and 2",
            "writes would stop with the failure of any one of: node 0");
  }
}
