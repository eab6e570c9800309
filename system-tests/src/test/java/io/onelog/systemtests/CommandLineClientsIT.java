package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.Device.Message;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mosquitto's clients and kcat, which is built on librdkafka. */
class CommandLineClientsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  @ParameterizedTest
  @CsvSource({"mqttv311, d42", "mqttv5, d43"})
  void shouldServeOneReadingOverBothProtocols(String version, String key) throws Exception {
    String topic = "devices/" + key + "/readings";
    String subscribe = formatSubscribe(1, "watcher-" + key, topic) + " -V " + version;
    Program.run(subscribe + " -E");

    try (Program subscriber = new Program(subscribe + " -C 1 -v")) {
      Program.run(formatPublish(0, topic) + " -q 2 -m 7.4kWh -V " + version);

      assertThat(subscriber.awaitOutput()).containsExactly(topic + " 7.4kWh");
    }
    assertThat(Program.run(formatKcat("-C -t readings -e -q -K :")))
        .containsOnlyOnce(key + ":7.4kWh");
    assertThat(new KafkaClients(CLUSTER).readValues("readings", key)).containsExactly("7.4kWh");
  }

  @Test
  void shouldDeliverControlCharactersEscapedToMosquitto() throws Exception {
    String subscribe =
        formatSubscribe(1, "escaped", "devices/escaped/commands/#") + " -V mqttv5 -x 60";
    Program.run(subscribe + " -E");

    Program.run(formatKcat("-P -t commands -k escaped -H note=\u007F"), "stop");
    assertThat(
            Program.runFailing(
                formatKcat("-P -t commands -k escaped -H mqtt.topic=a\u0001b"), "stop"))
        .contains("failed to validate record");

    assertThat(Program.run(subscribe + " -C 1 -F %t,%P,%p"))
        .containsExactly("devices/escaped/commands,note:%7F onelog.escaped:4:0,stop");
  }

  @Test
  void shouldRemoveRetainedMessagesOfDeletedDeviceOnly() throws Exception {
    Program.run(formatPublish(0, "devices/gone/readings/a") + " -q 1 -r -m ownKey");
    Program.run(formatPublish(0, "devices/gone/status") + " -q 1 -r -m published -i gone");
    Program.run(formatPublish(0, "devices/gone/commands") + " -q 1 -r -m kept");

    Program.run(
        "%s device delete gone --yes --server %s"
            .formatted(System.getProperty("onelog.launcher"), CLUSTER.getNode(1).getHttpAddress()));

    // A retained message would be delivered before the later message of its topic.
    Map<String, String> expectedPayloads =
        Map.of("readings/a", "later", "status", "later", "commands", "kept");
    for (String level : expectedPayloads.keySet()) {
      String topic = "devices/gone/" + level;
      try (Device watcher = MqttLibrary.PAHO_3.createDevice()) {
        watcher.connect(CLUSTER.getNode(2));
        watcher.subscribe(topic, 1);
        watcher.publish(topic, 1, "later");

        assertThat(watcher.takeMessages(1))
            .containsExactly(new Message(topic, 1, expectedPayloads.get(level)));
      }
    }
  }

  @Test
  void shouldDeliverCommandsFromEveryPartitionToOfflineDevice() throws Exception {
    String topic = "devices/offline/commands";
    Program.run(formatSubscribe(0, "offline", topic + "/#") + " -E");
    List<Integer> partitions = IntStream.range(0, LocalCluster.SHARD_COUNT).boxed().toList();

    for (int partition : partitions) {
      Program.run(formatKcat("-P -t commands -k offline -p " + partition), "stop" + partition);
    }

    assertThat(
            Program.run(
                formatSubscribe(2, "offline", topic + "/#") + " -v -C " + partitions.size()))
        .containsExactlyInAnyOrderElementsOf(
            partitions.stream().map(partition -> topic + " stop" + partition).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void shouldDeliverCompressedBatchOfLibrdkafka(String codec) throws Exception {
    String subscribe = formatSubscribe(1, codec, "devices/" + codec + "/commands");
    String[] commands =
        IntStream.range(0, 50).mapToObj(index -> "limit".repeat(40) + index).toArray(String[]::new);
    Program.run(subscribe + " -E");

    Program.run(
        formatKcat("-P -t commands -X enable.idempotence=true -k " + codec + " -z " + codec),
        commands);

    assertThat(Program.run(subscribe + " -C " + commands.length)).containsExactly(commands);
    assertThat(new KafkaClients(CLUSTER).readValues("commands", codec)).containsExactly(commands);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldStoreUnmatchedTopicsInCatchAllStreamInOrder(int qos) throws Exception {
    String topic = "depot/qos" + qos;
    String[] payloads = IntStream.range(0, 500).mapToObj(String::valueOf).toArray(String[]::new);

    Program.run(formatPublish(1, topic) + " -l -q " + qos, payloads);

    try (var consumer = new KafkaClients(CLUSTER).createConsumer("catch-all-" + qos)) {
      consumer.subscribe(List.of("mqtt"));
      assertThat(KafkaClients.pollValues(consumer, topic, payloads.length))
          .containsExactly(payloads);
    }
  }

  @Test
  void shouldResumeKcatConsumerGroupFromCommittedOffsets() throws Exception {
    String topic = "devices/grouped/readings";
    String consume = formatKcat("-G billing -X auto.offset.reset=earliest -e -q readings");
    Program.run(formatPublish(0, topic) + " -q 1 -m first");
    assertThat(Program.run(consume)).containsOnlyOnce("first");

    Program.run(formatPublish(2, topic) + " -q 1 -m second");

    assertThat(Program.run(consume)).containsExactly("second");
  }

  private static String formatPublish(int nodeId, String topic) {
    return "mosquitto_pub " + formatMqttOptions(nodeId, topic);
  }

  private static String formatSubscribe(int nodeId, String clientId, String filter) {
    return "mosquitto_sub " + formatMqttOptions(nodeId, filter) + " -q 2 -c -i " + clientId;
  }

  private static String formatMqttOptions(int nodeId, String topic) {
    HostPort address = CLUSTER.getNode(nodeId).getMqttAddress();
    return "-h %s -p %d -t %s".formatted(address.host(), address.port(), topic);
  }

  private static String formatKcat(String options) {
    return "kcat -b " + CLUSTER.getBootstrapServers() + " " + options;
  }
}
