package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.Device.Message;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Paho, HiveMQ and Kafka's Java clients, on combined nodes and on a separate gateway process. */
class JavaClientsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);
  private static final int GATEWAY_ID = LocalCluster.STORAGE_NODE_COUNT;

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @ParameterizedTest
  @EnumSource
  void shouldServeReadingsOfEveryQosOverBothProtocols(MqttLibrary library) throws Exception {
    try (Device device = library.createDevice();
        Device watcher = library.createDevice();
        var consumer = kafka.createConsumer(device.getId())) {
      assertThat(device.connect(CLUSTER.getNode(GATEWAY_ID))).isFalse();
      watcher.connect(CLUSTER.getNode(1));
      watcher.subscribe("devices/+/readings", 2);
      consumer.subscribe(List.of("readings"));

      for (int qos = 0; qos <= 2; qos++) {
        device.publish(device.getReadingsTopic(), qos, "qos" + qos);
        assertThat(watcher.takeMessages(1))
            .containsExactly(new Message(device.getReadingsTopic(), qos, "qos" + qos));
      }

      assertThat(KafkaClients.pollValues(consumer, device.getId(), 3))
          .containsExactly("qos0", "qos1", "qos2");
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldDeliverCommandsFromEveryPartitionOnlineAndOffline(MqttLibrary library)
      throws Exception {
    try (Device device = library.createDevice()) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getCommandsTopic() + "/#", 2);
      List<Message> online = produceToEveryPartition(device, "online");
      assertThat(device.takeMessages(online.size())).containsExactlyInAnyOrderElementsOf(online);
      // The round trips of a QoS 2 publish let the client finish its own QoS 2 exchanges.
      device.publish(device.getReadingsTopic(), 2, "done");
      device.disconnect();

      List<Message> offline = produceToEveryPartition(device, "offline");

      assertThat(device.connect(CLUSTER.getNode(GATEWAY_ID))).isTrue();
      assertThat(device.takeMessages(offline.size())).containsExactlyInAnyOrderElementsOf(offline);
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldTakeSessionOverFromAnotherNode(MqttLibrary library) throws Exception {
    try (Device first = library.createDevice();
        Device second = library.createDevice(first.getId())) {
      first.connect(CLUSTER.getNode(0));
      first.subscribe(first.getCommandsTopic(), 2);
      first.publish(first.getReadingsTopic(), 2, "first");

      assertThat(second.connect(CLUSTER.getNode(2))).isTrue();

      first.awaitConnectionLoss();
      second.publish(second.getReadingsTopic(), 2, "second");
      List<Message> commands = produceToEveryPartition(second, "command");
      assertThat(second.takeMessages(commands.size()))
          .containsExactlyInAnyOrderElementsOf(commands);
      assertThat(kafka.readValues("readings", first.getId())).containsExactly("first", "second");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void shouldDeliverCompressedBatchesInOrder(String codec) throws Exception {
    List<String> commands =
        IntStream.range(0, 300).mapToObj(index -> "limit".repeat(40) + index).toList();
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice();
        var producer = kafka.createProducer(codec)) {
      device.connect(CLUSTER.getNode(1));
      device.subscribe(device.getCommandsTopic(), 1);

      for (String command : commands) {
        producer.send(new ProducerRecord<>("commands", device.getId(), command));
      }
      producer.flush();

      assertThat(device.takePayloads(commands.size())).isEqualTo(commands);
      assertThat(kafka.readValues("commands", device.getId())).isEqualTo(commands);
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldRefuseNewlineInTopicAndDeliverItEscapedInHeader(MqttLibrary library) throws Exception {
    try (Device device = library.createDevice();
        var producer = kafka.createProducer("none")) {
      device.connect(CLUSTER.getNode(0));
      device.subscribe(device.getId() + "/#", 1);
      var refused = new ProducerRecord<>("mqtt", device.getId() + "/a\nb", "refused");
      assertThatThrownBy(() -> producer.send(refused).get())
          .hasCauseInstanceOf(InvalidRecordException.class);
      var record = new ProducerRecord<>("mqtt", device.getId() + "/a%0Ab", "stop");
      record.headers().add("note", new byte[] {'\n'});

      producer.send(record).get();

      assertThat(device.takeMessages(1))
          .containsExactly(new Message(device.getId() + "/a%0Ab", 1, "stop"));
    }
  }

  @Test
  void shouldServeCreatedStreamUnderItsDefaultTemplate() throws Exception {
    try (Admin admin = kafka.createAdmin();
        Device device = MqttLibrary.PAHO_5.createDevice();
        var producer = kafka.createProducer("none")) {
      admin.createTopics(List.of(new NewTopic("orders", 2, (short) 1))).all().get();
      device.connect(CLUSTER.getNode(GATEWAY_ID));
      device.subscribe("$streams/orders/#", 2);

      producer.send(new ProducerRecord<>("orders", "k1", "from Kafka")).get();
      assertThat(device.takeMessages(1))
          .containsExactly(new Message("$streams/orders/k1", 2, "from Kafka"));
      device.publish("$streams/orders/k1", 2, "from MQTT");

      assertThat(kafka.readValues("orders", "k1")).containsExactly("from Kafka", "from MQTT");
      assertThat(device.takePayloads(1)).containsExactly("from MQTT");
      admin.deleteTopics(List.of("orders")).all().get();
    }
  }

  @Test
  void shouldCarryOneMebibytePayload() throws Exception {
    String payload = "x".repeat(1 << 20);
    try (Device device = MqttLibrary.PAHO_3.createDevice()) {
      device.connect(CLUSTER.getNode(GATEWAY_ID));
      device.subscribe("firmware/" + device.getId(), 1);

      device.publish("firmware/" + device.getId(), 2, payload);

      assertThat(device.takePayloads(1).getFirst()).hasSameSizeAs(payload);
      assertThat(kafka.readValues("mqtt", "firmware/" + device.getId()).getFirst())
          .hasSameSizeAs(payload);
    }
  }

  private List<Message> produceToEveryPartition(Device device, String prefix) throws Exception {
    List<Message> expected = new ArrayList<>();
    try (var producer = kafka.createProducer("none")) {
      for (int partition = 0; partition < LocalCluster.SHARD_COUNT; partition++) {
        String command = prefix + partition;
        producer.send(new ProducerRecord<>("commands", partition, device.getId(), command)).get();
        expected.add(new Message(device.getCommandsTopic(), 2, command));
      }
    }
    return expected;
  }

  @Test
  void shouldExpireCommandByDefaultOfItsStream() throws Exception {
    try (Admin admin = kafka.createAdmin();
        Device device = MqttLibrary.PAHO_3.createDevice();
        var producer = kafka.createProducer("none")) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("expiring", 1, (short) 3)
                      .configs(
                          Map.of(
                              "mqtt.message.expiry.seconds",
                              "600",
                              "mqtt.message.expiry.from",
                              "timestamp"))))
          .all()
          .get();
      device.connect(CLUSTER.getNode(GATEWAY_ID));
      device.subscribe("$streams/expiring/#", 2);

      producer.send(
          new ProducerRecord<>("expiring", 0, System.currentTimeMillis() - 601_000, "k", "stale"));
      producer.send(new ProducerRecord<>("expiring", "k", "fresh")).get();

      assertThat(device.takePayloads(1)).containsExactly("fresh");
    }
  }

  @Test
  void shouldRetainKafkaRecordsBeyondDeletionOfTheLog() throws Exception {
    try (Admin admin = kafka.createAdmin();
        Device device = MqttLibrary.PAHO_5.createDevice();
        var producer = kafka.createProducer("zstd")) {
      admin.createTopics(List.of(new NewTopic("tariffs", 1, (short) 3))).all().get();
      for (String keyAndValue : List.of("day=old", "day=new", "night=deleted", "night=")) {
        String[] parts = keyAndValue.split("=", -1);
        ProducerRecord<String, String> tariff = new ProducerRecord<>("tariffs", parts[0], parts[1]);
        tariff.headers().add("mqtt.retain", new byte[] {'1'});
        producer.send(tariff);
      }
      producer.flush();
      admin
          .deleteRecords(Map.of(new TopicPartition("tariffs", 0), RecordsToDelete.beforeOffset(4)))
          .all()
          .get();

      device.connect(CLUSTER.getNode(GATEWAY_ID));
      device.subscribe("$streams/tariffs/+", 2);
      device.publish("$streams/tariffs/day", 2, "live");

      assertThat(device.takePayloads(2)).containsExactly("new", "live");
    }
  }
}
