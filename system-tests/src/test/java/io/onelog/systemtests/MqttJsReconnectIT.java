package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** MQTT.js connects with its default settings while the cluster has no quorum. */
class MqttJsReconnectIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_TUNING_MQTT_TIMEOUTS_HOLD_TIMEOUT", "5s"));

  @Test
  void shouldConnectAfterHoldTimeout() throws Exception {
    List<ClusterNode> majority = CLUSTER.getNodes().subList(1, 3);
    majority.forEach(ClusterNode::kill);
    try (Program client =
        new Program(
            "node src/test/clients/mqtt/reconnect.js mqtt://"
                + CLUSTER.getNode(0).getMqttAddress())) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(client.readOutput()).contains("closed"));
      for (ClusterNode node : majority) {
        node.restart();
      }
      CLUSTER.awaitRecovery();

      client.closeInput();
      List<String> output = client.awaitOutput();
      assertThat(output).contains("connected");
    }
  }
}
