package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands with which an operator states what no node can infer. */
class DeclarationIT {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  @Test
  void shouldStartWithoutNodeAndAdmitItsRestoredDirectoryAtDeclaredAddress() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("DeclarationIT")) {
      for (int nodeId : NODE_IDS) {
        cluster.addNode(nodeId);
      }
      assertSuccess(cluster.runCommand("node wait 0 1 2"));
      assertThat(cluster.runOnNode(1, "cluster init").output()).contains("already belongs");
      assertThat(cluster.runOnNode(2, "node restore").output()).contains("stop it first");
      assertThat(cluster.runCommand("cluster start-without 2").output()).contains("is running");
      assertThat(cluster.runCommand("node set-address 2 127.0.0.1:1").output())
          .contains("is running");
      assertThat(cluster.runCommand("node set-address 2 nowhere").output()).contains("HOST:PORT");

      cluster.killNode(2);
      restartNodes(cluster, 0, 1);
      waitForHealth(cluster, "onelog cluster start-without");
      assertSuccess(cluster.runCommand("cluster start-without 2"));
      restartNodes(cluster, 0, 1);
      cluster.waitForProbe(1, "writable");
      // As when a command is repeated after node 1 has recovered.
      assertSuccess(cluster.runCommand("node accept-loss 1 2 --yes"));

      String address = cluster.changeClusterAddress(2);
      assertSuccess(cluster.runOnNode(2, "node restore"));
      cluster.startNode(2);
      waitForHealth(cluster, "onelog node set-address 2 " + address);
      await("the moved node's own advice")
          .atMost(LocalCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(
              () ->
                  assertThat(cluster.fetchPath(2, "/v1/health").body())
                      .contains("onelog node set-address 2 " + address, "disk_unverified")
                      .doesNotContain("accept-loss", "start-without"));
      assertSuccess(cluster.runCommand("node set-address 2 " + address));
      assertSuccess(cluster.runCommand("node wait 0 1 2"));
    }
  }

  @Test
  void shouldRefuseRetriablyUntilNodeKnowsClusterVersion() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("DeclarationIT-version")) {
      cluster.addNode(0);

      int statusCode =
          await("the first answer")
              .atMost(LocalCluster.TIMEOUT)
              .ignoreExceptionsInstanceOf(IOException.class)
              .until(
                  () -> cluster.fetchPath(0, "/v1/sessions/d0?pending_start_index=1").statusCode(),
                  _ -> true);

      assertThat(statusCode).isEqualTo(HttpURLConnection.HTTP_UNAVAILABLE);
    }
  }

  private static void restartNodes(OperatedCluster cluster, int... nodeIds)
      throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      cluster.killNode(nodeId);
    }
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
  }

  private static void waitForHealth(OperatedCluster cluster, String text) {
    await(text)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> cluster.runCommand("health").output().contains(text));
  }

  private static void assertSuccess(OperatedCluster.Result result) {
    assertThat(result.exitCode()).as(result.output()).isZero();
  }
}
