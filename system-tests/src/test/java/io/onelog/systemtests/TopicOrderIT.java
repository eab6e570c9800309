package io.onelog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One order across the topics of a key: for Sparkplug, and for templates with {@code +}. */
class TopicOrderIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @Test
  void shouldDeliverSparkplugBirthBeforeDataByDefault() throws Exception {
    try (Device host = MqttLibrary.PAHO_3.createDevice("host")) {
      host.connect(CLUSTER.getNode(0));
      host.subscribe("spBv1.0/#", 0);

      assertOrderOfEachNode(host, "spBv1.0");
    }
  }

  @Test
  void shouldFindRetainedMessageOfSparkplugTopic() throws Exception {
    try (Device client = MqttLibrary.PAHO_3.createDevice("retained-reader")) {
      client.connect(CLUSTER.getNode(0));
      for (int index = 0; index < LocalCluster.SHARD_COUNT; index++) {
        String topic = "spBv1.0/retained/NDEATH/e" + index;
        publishRetained(topic, "offline");
        client.subscribe(topic, 1);

        assertThat(client.takePayloads(1)).containsExactly("offline");
        publishRetained(topic, "");
        assertThat(client.takePayloads(1)).containsExactly("");
      }
    }
  }

  @Test
  void shouldMapLevelWildcardsInBothDirections() throws Exception {
    publishRetained("plant/old/STATE/e0", "inherited");
    try (Admin admin = kafka.createAdmin();
        Device host = MqttLibrary.HIVEMQ_5.createDevice("plant-host");
        KafkaProducer<String, String> producer = kafka.createProducer("none")) {
      NewTopic topic =
          new NewTopic("plant", LocalCluster.SHARD_COUNT, (short) 3)
              .configs(Map.of("mqtt.topic.template", "plant/+/+/{key}/#"));
      admin.createTopics(List.of(topic)).all().get();
      host.connect(CLUSTER.getNode(0));
      host.subscribe("plant/old/+/e0", 1);
      assertThat(host.takePayloads(1)).containsExactly("inherited");
      host.subscribe("plant/depot/#", 1);

      assertOrderOfEachNode(host, "plant");
      assertThat(kafka.readRecords("plant", "e7"))
          .map(record -> new String(record.headers().lastHeader("mqtt.topic").value(), UTF_8))
          .containsExactly(
              "depot/NBIRTH", "depot/DBIRTH/meter", "depot/NDATA", "depot/DDATA/meter");

      ProducerRecord<String, String> command = new ProducerRecord<>("plant", "e7", "open");
      assertThatThrownBy(() -> producer.send(command).get())
          .hasCauseInstanceOf(InvalidRecordException.class)
          .hasMessageContaining("mqtt.topic");
      ProducerRecord<String, String> addressed = new ProducerRecord<>("plant", "e7", "open");
      addressed.headers().add("mqtt.topic", "depot/DCMD/valve".getBytes(UTF_8));
      producer.send(addressed).get();
      assertThat(host.takeMessages(1))
          .containsExactly(new Device.Message("plant/depot/DCMD/e7/valve", 1, "open"));
    }
  }

  private static void publishRetained(String topic, String payload) throws Exception {
    Program.run(
        "mosquitto_pub -p %d -q 1 -r -t %s %s"
            .formatted(
                CLUSTER.getNode(1).getMqttAddress().port(),
                topic,
                payload.isEmpty() ? "-n" : "-m " + payload));
  }

  private static void assertOrderOfEachNode(Device host, String firstLevel) throws Exception {
    try (Device edge = MqttLibrary.PAHO_3.createDevice("edge-" + firstLevel)) {
      edge.connect(CLUSTER.getNode(1));
      for (int index = 0; index < 30; index++) {
        List<String> expected = new ArrayList<>();
        for (String levels :
            List.of("NBIRTH/ID", "DBIRTH/ID/meter", "NDATA/ID", "DDATA/ID/meter")) {
          expected.add(firstLevel + "/depot/" + levels.replace("ID", "e" + index));
          edge.publish(expected.getLast(), 0, "metrics");
        }
        assertThat(host.takeMessages(expected.size()))
            .map(Device.Message::topic)
            .isEqualTo(expected);
      }
    }
  }
}
