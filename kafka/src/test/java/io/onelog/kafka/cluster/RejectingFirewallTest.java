package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A node is cut off by a firewall that refuses each connection attempt. Stopped peers cause the
 * same packets, and a redirect to those would block clients.
 */
class RejectingFirewallTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final int isolatedId = cluster.getShard(0).leaderId();
  private final List<Integer> majorityIds =
      cluster.getShard(0).replicas().stream().filter(id -> id != isolatedId).toList();

  @BeforeEach
  void appendRecords() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void shouldTakeRefusingPeersForStopped() {
    enableFirewall();

    assertThat(collectReportedLeaderIds()).containsOnly(isolatedId);
  }

  @Test
  void shouldTakeRefusingPeersForStoppedAfterRestart() {
    cluster.crashNode(isolatedId);
    enableFirewall();
    cluster.restartNode(isolatedId);

    assertThat(collectReportedLeaderIds()).containsOnly(isolatedId);
  }

  private void enableFirewall() {
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.refuseBlockedConnections();
    network.partition(
        List.of(getHostName(isolatedId)), majorityIds.stream().map(this::getHostName).toList());
  }

  private List<Integer> collectReportedLeaderIds() {
    cluster.runFor(Duration.ofSeconds(10));
    WireClient consumer = cluster.connect(isolatedId);
    List<Integer> reportedLeaderIds = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      fetch(consumer, 2);
      reportedLeaderIds.add(describeTopic(consumer, TOPIC).partitions().getFirst().leaderId());
    }
    return reportedLeaderIds;
  }

  private String getHostName(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getName();
  }
}
