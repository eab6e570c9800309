package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.HealthAssertions.UNAVAILABLE_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TwoNodeClusterIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  static {
    CLUSTER.setStorageNodeCount(2);
  }

  @Test
  void shouldWarnAndRefuseThirdReplica() {
    awaitFindings(CLUSTER.getNode(0), 0, "too_few_storage_nodes");

    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      assertThatThrownBy(
              () -> admin.createTopics(List.of(new NewTopic("orders", 1, (short) 3))).all().get())
          .hasCauseInstanceOf(InvalidReplicationFactorException.class);
    }
  }

  @Test
  void shouldFormClusterFromErasedNodesOnlyAfterInit() throws Exception {
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.eraseData();
      node.restart();
    }
    awaitFindings(CLUSTER.getNode(0), UNAVAILABLE_EXIT_CODE, "not_initialized");

    new Cli(Map.of())
        .readOutput("cluster", "init", "--data-dir=" + CLUSTER.getNode(1).getDataDirectory());

    CLUSTER.awaitRecovery();
  }
}
