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

  private void restartWithMinFreeBytes(long minFreeBytes) throws IOException, InterruptedException {
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode fullNode : CLUSTER.getNodes()) {
      fullNode.setCommandPrefix(
          List.of("env", "ONELOG_TUNING_STORAGE_MIN_FREE_BYTES=" + minFreeBytes));
      fullNode.restart();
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
