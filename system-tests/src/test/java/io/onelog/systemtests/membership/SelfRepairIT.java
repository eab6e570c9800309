package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes die or turn slow under load, and no operator acts. */
class SelfRepairIT {
  @Test
  void shouldReplaceReplicasAndVoteOfDeadNode() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("SelfRepairIT-replacement")) {
      cluster.addSetting("cluster.repair_delay", "2s");
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.addSetting("rack", "site" + nodeId);
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2");
      try (AuditedLoad load = new AuditedLoad(cluster)) {
        load.ensureRunning(0, 1);
        cluster.killNode(2);
        awaitHealth(
            cluster,
            "nodes_replacing",
            "wait for a leader, or for a node",
            "nodes_critical",
            "node 0, node 1",
            "racks_critical",
            "rack site0, rack site1");
        assertThat(cluster.runSuccessfully("nodes")).contains("dead,replacing");

        cluster.addNode(3);

        awaitHealth(cluster, "run `onelog node remove 2`");
        load.finishAndAudit();
      }
      cluster.runSuccessfully("node remove 2");
      cluster.runSuccessfully("node wait");
      assertThat(cluster.fetchDocument(0, "/v1/membership").get("voters")).hasToString("[0,1,3]");
      assertThat(cluster.runSuccessfully("health")).doesNotContain("would stop", "being replaced");
    }
  }

  @Test
  void shouldWriteAgainAtOnceAfterLosingTwoOfFiveNodes() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("SelfRepairIT-two-of-five")) {
      cluster.addSetting("cluster.initial_storage_nodes", "5");
      for (int nodeId = 0; nodeId < 5; nodeId++) {
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2 3 4");
      try (AuditedLoad load = new AuditedLoad(cluster)) {
        load.ensureRunning(0, 1, 2);
        cluster.killNode(3);
        await("in-sync sets without node 3")
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () -> {
                  JsonNode node = cluster.fetchDocument(0, "/v1/membership").at("/nodes/3");
                  return node.get("out_of_sync_replicas").equals(node.get("replicas"));
                });

        cluster.killNode(4);

        awaitHealth(cluster, "only in shards that cannot write");
        cluster.waitForProbe(0, "writable");
        load.finishAndAudit();
      }
    }
  }

  @Test
  void shouldReportDemotionAndReturnLeadershipsAfterIt() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("SelfRepairIT-demotion")) {
      cluster.addSetting("tuning.metadata.slow_nodes.recovery_time", "5s");
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2");

      await("the demotion of node 2")
          .atMost(LocalCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(50))
          .until(
              () -> {
                cluster.signalNode(2, "STOP");
                Thread.sleep(300);
                cluster.signalNode(2, "CONT");
                JsonNode node = cluster.fetchDocument(0, "/v1/membership").at("/nodes/2");
                return node.get("demoted").asBoolean() && node.get("leaders").asInt() == 0;
              });

      awaitHealth(cluster, "nodes_demoted", "too slow to lead: node 2");
      await("the leaderships of node 2")
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> cluster.fetchDocument(0, "/v1/membership").at("/nodes/2/leaders").asInt() > 0);
    }
  }

  private static void awaitHealth(OperatedCluster cluster, String... texts) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(cluster.fetchPath(0, "/v1/health").body()).contains(texts));
  }
}
