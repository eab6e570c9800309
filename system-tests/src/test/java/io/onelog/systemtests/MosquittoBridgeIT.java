package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A Mosquitto 2.0 bridge sends no Session Expiry Interval, so over MQTT 5 its session is not kept.
 */
class MosquittoBridgeIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode node = CLUSTER.getNode(0);

  @ParameterizedTest
  @CsvSource({"mqttv311, true", "mqttv50, false"})
  void shouldKeepCommandsOfOfflineBridgeOnlyOverMqtt311(
      String version, boolean expectedKept, @TempDir Path directory) throws Exception {
    String config =
        """
        user %s
        listener 0 %s
        log_dest stdout
        log_type all
        connection upstream
        address %s
        bridge_protocol_version %4$s
        remote_clientid %4$s
        cleansession false
        try_private false
        notifications false
        topic %4$s/# in 1
        """
            .formatted(
                System.getProperty("user.name"),
                directory.resolve("socket"),
                node.getMqttAddress(),
                version);
    String command =
        "stdbuf -oL mosquitto -c " + Files.writeString(directory.resolve("bridge.conf"), config);
    double closedCount = fetchClosedCount();
    try (Program bridge = new Program(command)) {
      awaitLogLine(bridge, "Received SUBACK");
    }
    await().atMost(LocalCluster.TIMEOUT).until(() -> fetchClosedCount() > closedCount);
    produceCommand(version + "/offline");

    try (Program bridge = new Program(command)) {
      awaitLogLine(bridge, "Received SUBACK");
      produceCommand(version + "/online");

      List<String> log = awaitLogLine(bridge, version + "/online");
      assertThat(log.stream().anyMatch(line -> line.contains(version + "/offline")))
          .as("%s", log)
          .isEqualTo(expectedKept);
    }
  }

  private double fetchClosedCount() throws Exception {
    return node.fetchMetric("onelog_mqtt_connections_closed_total");
  }

  /** All commands use one partition, so they arrive in order. */
  private static void produceCommand(String topic) throws Exception {
    try (var producer = new KafkaClients(CLUSTER).createProducer("none")) {
      producer.send(new ProducerRecord<>("mqtt", 0, topic, "stop")).get();
    }
  }

  private static List<String> awaitLogLine(Program bridge, String text) {
    return await()
        .atMost(LocalCluster.TIMEOUT)
        .until(bridge::readOutput, log -> log.stream().anyMatch(line -> line.contains(text)));
  }
}
