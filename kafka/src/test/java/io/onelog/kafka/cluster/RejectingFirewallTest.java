package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ShardInfo;
import io.onelog.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is cut off by a firewall that answers each connection attempt with a reset. */
class RejectingFirewallTest {
  private final KafkaCluster cluster = new KafkaCluster();

  @Test
  void shouldRedirectConsumerToMajority() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    cluster.runFor(Duration.ofSeconds(1));
    ShardInfo shard = cluster.getShard(0);
    List<Integer> majorityIds =
        shard.replicas().stream().filter(id -> id != shard.leaderId()).toList();
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.refuseBlockedConnections();
    network.partition(
        List.of(getHostName(shard.leaderId())),
        majorityIds.stream().map(this::getHostName).toList());
    cluster.runFor(Duration.ofSeconds(10));
    WireClient consumer = cluster.connect(shard.leaderId());

    List<Integer> reportedLeaderIds = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      fetch(consumer, 2);
      reportedLeaderIds.add(describeTopic(consumer, TOPIC).partitions().getFirst().leaderId());
    }

    expectFailure(
        "rejecting-firewall-prevents-redirect",
        () -> assertThat(reportedLeaderIds).containsAnyElementsOf(majorityIds));
  }

  private String getHostName(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getName();
  }
}
