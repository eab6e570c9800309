package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Three storage nodes in a cluster that waited for only two when it formed. */
class InitialNodeCountIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_CLUSTER_INITIAL_STORAGE_NODES", "2"));

  @Test
  void shouldCreateRequestedReplicas() throws Exception {
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      int replicationFactor =
          admin
              .createTopics(List.of(new NewTopic("orders", 1, (short) 3)))
              .replicationFactor("orders")
              .get();

      assertThat(replicationFactor).isEqualTo(3);
    }
  }

  @Test
  void shouldGiveInitialStreamsTheirThirdReplica() throws Exception {
    Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", CLUSTER.getNode(0).getHttpAddress().toString()));
    cli.readOutput("node", "wait", "0", "1", "2");

    assertThat(
            new Api(CLUSTER.getNode(0).getHttpAddress()).fetchJson("/v1/cluster").findValues("isr"))
        .isNotEmpty()
        .allMatch(isr -> isr.size() == 3);
  }
}
