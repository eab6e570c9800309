package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator raises {@code max_session_expiry} while an MQTT 3.1.1 device is offline. */
class SessionExpirySettingIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final Api api = new Api(CLUSTER.getNode(0).getHttpAddress());

  @Test
  void shouldLengthenPersistentSessionAtItsNextConnect() throws Exception {
    try (Device device = MqttLibrary.HIVEMQ_3.createDevice()) {
      device.connect(CLUSTER.getNode(0));
      device.disconnect();
      awaitExpiry(device, Duration.ofDays(30));

      restartWithMaxSessionExpiry("365d");
      awaitExpiry(device, Duration.ofDays(30));

      assertThat(device.connect(CLUSTER.getNode(0))).isTrue();
      awaitExpiry(device, Duration.ofDays(365));
    }
  }

  private void awaitExpiry(Device device, Duration expected) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        api.fetchJson("/v1/sessions/" + device.getId())
                            .get("expiry_seconds")
                            .asLong())
                    .isEqualTo(expected.toSeconds()));
  }

  private static void restartWithMaxSessionExpiry(String value) throws IOException {
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.setCommandPrefix(
          List.of("env", "ONELOG_TUNING_SESSION_TIMEOUTS_MAX_SESSION_EXPIRY=" + value));
      node.restart();
    }
    CLUSTER.awaitRecovery();
  }
}
