package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.RawClient;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What MQTT 3.1.1 clients see of streams that Kafka clients create. */
class StreamSettingsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final KafkaClients kafka = new KafkaClients(CLUSTER);

  @Test
  void shouldStoreOnceIfStreamTakesOverTopicBeforeResend() throws Exception {
    try (RawClient first = connectClient("61", false)) {
      // "1" on the topic a/k, at QoS 2 with packet id 7.
      exchangePackets(first, "34 08 0003 612f6b 0007 31", "50020007");
    }
    createStream("a", Map.of("mqtt.topic.template", "a/{key}"));

    try (RawClient second = connectClient("61", false)) {
      exchangePackets(second, "3c 08 0003 612f6b 0007 31", "50020007");
      exchangePackets(second, "62 02 0007", "70020007");
      exchangePackets(second, "34 08 0003 612f6b 0007 32", "50020007");
    }

    assertThat(kafka.readValues("mqtt", "a/k")).containsExactly("1");
    assertThat(kafka.readValues("a", "k")).containsExactly("2");
  }

  @Test
  void shouldConvertRetainedPublishAndKeepItAfterItsSession() throws Exception {
    createStream(
        "b",
        Map.of(
            "mqtt.topic.template",
            "b/{key}",
            "compression.type",
            "zstd",
            "message.timestamp.type",
            "LogAppendTime"));
    try (RawClient publisher = connectClient("62", true)) {
      // "1" on the topic b/k, retained at QoS 1.
      exchangePackets(publisher, "33 08 0003 622f6b 0001 31", "40020001");
    }

    try (RawClient subscriber = connectClient("62", true)) {
      exchangePackets(subscriber, "82 08 0001 0003 622f6b 00", "9003000100");
      assertThat(HexFormat.of().formatHex(subscriber.readShortPacket()))
          .isEqualTo("31060003622f6b31");
    }
    assertThat(kafka.readRecords("b", "k"))
        .map(ConsumerRecord::timestampType)
        .containsExactly(TimestampType.LOG_APPEND_TIME);
  }

  @Test
  void shouldExpireOnlyBackfillByProducerTimestamp() throws Exception {
    createStream(
        "c", Map.of("mqtt.topic.template", "c/{key}", "mqtt.message.expiry.seconds", "900"));
    long slowMillis = Instant.now().minus(Duration.ofHours(6)).toEpochMilli();
    try (RawClient subscriber = connectClient("63", true);
        KafkaProducer<String, String> producer = kafka.createProducer("none")) {
      producer.send(new ProducerRecord<>("c", 0, slowMillis, "k", "unsubscribed")).get();
      exchangePackets(subscriber, "82 08 0001 0003 632f6b 00", "9003000100");

      var backfill = new ProducerRecord<>("c", 0, slowMillis, "k", "1");
      backfill.headers().add("onelog.backfill", new byte[0]);
      producer.send(backfill).get();
      producer.send(new ProducerRecord<>("c", 0, slowMillis, "k", "2")).get();

      assertThat(HexFormat.of().formatHex(subscriber.readShortPacket()))
          .isEqualTo("30060003632f6b32");
    }
    assertThat(kafka.readRecords("c", "k").getFirst().timestamp()).isEqualTo(slowMillis);
  }

  @Test
  void shouldServeStreamWithLargestValueOfEverySetting() throws Exception {
    Map<String, String> settings = new HashMap<>(Map.of("mqtt.topic.template", "d/{key}"));
    for (String key :
        List.of(
            "segment.bytes",
            "segment.ms",
            "retention.ms",
            "retention.bytes",
            "retention.unread.max.ms",
            "retention.unread.max.bytes",
            "file.delete.delay.ms",
            "delete.retention.ms",
            "min.compaction.lag.ms",
            "max.compaction.lag.ms")) {
      settings.put(key, Long.toString(Long.MAX_VALUE));
    }
    createStream("d", settings);

    try (KafkaProducer<String, String> producer = kafka.createProducer("none")) {
      producer.send(new ProducerRecord<>("d", "k", "1")).get();
    }

    assertThat(kafka.readValues("d", "k")).containsExactly("1");
  }

  @Test
  void shouldSendAtMostTwentyUnfinishedQos2Messages() throws Exception {
    createStream("e", Map.of("mqtt.topic.template", "e/{key}"));

    try (RawClient subscriber = connectClient("65", true);
        KafkaProducer<String, String> producer = kafka.createProducer("none")) {
      exchangePackets(subscriber, "82 08 0001 0003 652f6b 02", "9003000102");
      for (int count = 0; count < 40; count++) {
        producer.send(new ProducerRecord<>("e", "k", "1")).get();
      }
      for (int count = 0; count < 20; count++) {
        assertThat(subscriber.readShortPacket()).startsWith(0x34);
      }

      exchangePackets(subscriber, "50 02 0001", "62020001");
      exchangePackets(subscriber, "70 02 0001", "34080003652f6b001531");
    }
  }

  /** Returns once the gateway of node 0 routes the topic NAME/w to the stream. */
  private void createStream(String name, Map<String, String> settings) throws Exception {
    try (Admin admin = kafka.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(settings))).all().get();
    }
    try (RawClient client = connectClient("77", true)) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> {
                exchangePackets(
                    client,
                    "32 08 0003 %x2f77 0001 31".formatted((int) name.charAt(0)),
                    "40020001");
                return !kafka.readValues(name, "w").isEmpty();
              });
    }
  }

  private static RawClient connectClient(String clientIdHex, boolean isCleanSession)
      throws IOException {
    RawClient client = new RawClient(CLUSTER.getNode(0).getMqttAddress());
    client.writeHex(
        "10 0d 0004 4d515454 04" + (isCleanSession ? "02" : "00") + "003c 0001" + clientIdHex);
    assertThat(client.readShortPacket()).endsWith(0);
    return client;
  }

  private static void exchangePackets(RawClient client, String requestHex, String expectedHex)
      throws IOException {
    client.writeHex(requestHex);
    assertThat(HexFormat.of().formatHex(client.readShortPacket())).isEqualTo(expectedHex);
  }
}
