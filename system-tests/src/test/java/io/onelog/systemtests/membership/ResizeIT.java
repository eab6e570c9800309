package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Grows from three nodes and voters to five, and shrinks to three of which two are new. */
class ResizeIT {
  @Test
  void shouldGrowAndShrinkUnderLoad() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("ResizeIT")) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2");
      assertRefusal(cluster, "node drain 2", "add a node first");
      int leaderId = cluster.fetchDocument(0, "/v1/cluster").get("controller_id").asInt();
      int keptId = leaderId == 0 ? 1 : 0;
      int followerId = 3 - leaderId - keptId;

      try (AuditedLoad load = new AuditedLoad(cluster)) {
        load.ensureRunning(0, 1, 2);
        growToFive(cluster);
        load.ensureRunning(0, 1, 2, 3, 4);
        cluster.runSuccessfully("node drain 4");
        cluster.runSuccessfully("node undrain 4");
        cluster.waitForProbe(4, "writable");
        load.ensureRunning(0, 1, 2, 3, 4);
        retireNode(cluster, leaderId);
        load.ensureRunning(keptId, followerId, 3, 4);
        retireNode(cluster, followerId);
        load.finishAndAudit();
      }

      // Two of the three configured controllers are gone, and so is the third for now.
      for (int nodeId : List.of(keptId, 3, 4)) {
        cluster.killNode(nodeId);
      }
      cluster.startNode(3);
      cluster.startNode(4);
      for (int nodeId : List.of(3, 4)) {
        await()
            .atMost(LocalCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () ->
                    cluster
                        .fetchPath(nodeId, "/v1/health")
                        .body()
                        .contains("waits for nodes [" + keptId + "]"));
      }
      cluster.runSuccessfully("node accept-loss %d --yes".formatted(keptId));
      cluster.waitForProbe(3, "writable");
      cluster.startNode(keptId);
      cluster.runSuccessfully("node wait " + keptId);

      cluster.startNode(leaderId);
      assertThat(cluster.waitForExit(leaderId)).isNotZero();
      assertThat(Files.readAllLines(cluster.getPath(leaderId, ".log")).getLast())
          .contains("has been removed from the cluster");
    }
  }

  private static void growToFive(OperatedCluster cluster) throws Exception {
    cluster.addNode(3);
    cluster.addNode(4);
    cluster.runSuccessfully("node wait 3 4");
    cluster.runSuccessfully("voter add 3 --wait");
    cluster.runSuccessfully("voter add 4 --wait");

    JsonNode status = new ObjectMapper().readTree(cluster.runSuccessfully("node status --json"));
    assertThat(status.get("voters")).hasSize(5);
    assertThat(status.get("nodes"))
        .allSatisfy(
            node -> {
              assertThat(node.get("replicas").asInt()).isEqualTo(12);
              assertThat(node.get("leaders").asInt()).isBetween(3, 5);
            });
  }

  private static void retireNode(OperatedCluster cluster, int nodeId) throws Exception {
    cluster.runSuccessfully("voter remove %d --wait".formatted(nodeId));
    cluster.runSuccessfully("node drain %d --wait".formatted(nodeId));
    assertThat(cluster.fetchPath(nodeId, "/health/ready").statusCode()).isEqualTo(503);
    cluster.runSuccessfully("node remove " + nodeId);
    assertThat(cluster.waitForExit(nodeId)).isEqualTo(2);
  }

  private static void assertRefusal(OperatedCluster cluster, String arguments, String reason)
      throws Exception {
    OperatedCluster.Result result = cluster.runCommand(arguments);
    assertThat(result.output()).contains(reason);
    assertThat(result.exitCode()).isOne();
  }
}
