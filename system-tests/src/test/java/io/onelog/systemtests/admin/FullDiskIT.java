package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every disk is full, because {@code min_free_bytes} is raised above the free space. */
class FullDiskIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode node = CLUSTER.getNode(0);
  private final Api api = new Api(node.getHttpAddress());
  private final Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", node.getHttpAddress().toString()));

  @AfterEach
  void restoreSettings() {
    for (ClusterNode fullNode : CLUSTER.getNodes()) {
      fullNode.kill();
      fullNode.setCommandPrefix(List.of());
    }
  }

  @Test
  void shouldResumeSessionsFromReserveAndRemoveThemWithoutIt() throws Exception {
    long freeBytes = Files.getFileStore(node.getDataDirectory()).getUsableSpace();
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice()) {
      device.connect(node);
      device.subscribe(device.getCommandsTopic(), 1);
      device.disconnect();
      cli.readOutput("publish", device.getCommandsTopic(), "--message", "pending");

      restartWithMinFreeBytes(2 * freeBytes);
      device.connect(node);

      assertThat(device.takePayloads(1)).containsExactly("pending");
      device.disconnect();

      restartWithMinFreeBytes(100 * freeBytes);
      cli.readOutput("device", "delete-session", device.getId(), "--yes");
      cli.readOutput("device", "revoke", device.getId());

      assertThat(api.sendRequest("GET /v1/sessions/" + device.getId(), "").status()).isEqualTo(404);
    }
  }

  @Test
  void shouldNotApproveStopOfOnlyNodeWithFreeSpace() throws Exception {
    long freeBytes = Files.getFileStore(node.getDataDirectory()).getUsableSpace();

    restartWithMinFreeBytes(2 * freeBytes, CLUSTER.getNodes().subList(0, 2));

    assertThat(cli.runCommand(1, "node", "can-stop", "2").toString())
        .contains("node 1 has a full disk");
    Api lastNodeApi = new Api(CLUSTER.getNode(2).getHttpAddress());
    assertThat(lastNodeApi.sendRequest("GET /health/stoppable", "").status()).isEqualTo(503);
  }

  private void restartWithMinFreeBytes(long minFreeBytes) throws IOException, InterruptedException {
    restartWithMinFreeBytes(minFreeBytes, CLUSTER.getNodes());
  }

  private void restartWithMinFreeBytes(long minFreeBytes, List<ClusterNode> fullNodes)
      throws IOException, InterruptedException {
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode fullNode : fullNodes) {
      fullNode.setCommandPrefix(
          List.of("env", "ONELOG_TUNING_STORAGE_MIN_FREE_BYTES=" + minFreeBytes));
    }
    for (ClusterNode stoppedNode : CLUSTER.getNodes()) {
      stoppedNode.restart();
    }
    await("leaders of all shards")
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                node.fetchMetric("onelog_node_controller_reachable") == 1
                    && node.fetchMetric("onelog_cluster_nodes_dead") == 0
                    && node.fetchMetric("onelog_cluster_shards_leaderless") == 0);
    assertThat(node.fetchMetric("onelog_storage_writable")).isZero();
  }
}
