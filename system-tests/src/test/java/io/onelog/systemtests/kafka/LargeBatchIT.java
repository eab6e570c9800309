package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Batches above the default {@code max.message.bytes}, which clients send through a site port. */
class LargeBatchIT {
  /** This heap admits batches of about 11 MiB. */
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("JAVA_OPTS", "-Xms256m -Xmx1400m")).enableSites();

  private static final int MAX_BATCH_BYTES = 15 << 20;
  private static final int KEY_COUNT = 1_000;
  private static final String VALUE = "x".repeat(10_000);

  @Test
  void shouldRebuildReplicaFromLargeBatches() throws Exception {
    TopicPartition partition = createTopic("archive", Map.of());
    sendBatch(partition, VALUE);
    sendBatch(partition, VALUE);

    CLUSTER.getNode(0).kill();
    CLUSTER.getNode(0).eraseData();
    CLUSTER.getNode(0).restart();
    CLUSTER.awaitRecovery();

    // The port of a site reads from that site's replica.
    assertThat(readValues(partition)).hasSize(2 * KEY_COUNT).allMatch(VALUE::equals);
  }

  @Test
  void shouldCompactLargeBatches() throws Exception {
    TopicPartition partition =
        createTopic("table", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000"));
    sendBatch(partition, "old" + VALUE);
    sendBatch(partition, VALUE);

    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              sendRecord(partition, "last");
              return readValues(partition).stream().noneMatch(value -> value.startsWith("old"));
            });
    assertThat(readValues(partition).stream().filter(VALUE::equals).count()).isEqualTo(KEY_COUNT);
  }

  @Test
  void shouldDeliverRecordOfLargeBatchToDevice() throws Exception {
    TopicPartition partition =
        createTopic("firmware", Map.of("mqtt.topic.template", "firmware/{key}"));
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice()) {
      device.connect(CLUSTER.getNode(1));
      device.subscribe("firmware/" + (KEY_COUNT - 1), 1);

      sendBatch(partition, VALUE);

      assertThat(device.takePayloads(1)).containsExactly(VALUE);
    }
  }

  @Test
  void shouldRefuseBatchThatTheHeapCannotDeliver() throws Exception {
    TopicPartition partition = createTopic("videos", Map.of());

    assertThatThrownBy(() -> sendRecord(partition, "x".repeat(14 << 20)))
        .hasCauseInstanceOf(RecordTooLargeException.class);
    assertThat(readValues(partition)).isEmpty();
  }

  private static TopicPartition createTopic(String name, Map<String, String> settings)
      throws Exception {
    Map<String, String> all = new HashMap<>(settings);
    all.put("max.message.bytes", Integer.toString(MAX_BATCH_BYTES));
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(all))).all().get();
    }
    return new TopicPartition(name, 0);
  }

  /** Sends one record for each key, all in one batch of 10 MB. */
  private static void sendBatch(TopicPartition partition, String value) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer()) {
      var results =
          IntStream.range(0, KEY_COUNT)
              .mapToObj(
                  key ->
                      producer.send(
                          new ProducerRecord<>(partition.topic(), Integer.toString(key), value)))
              .toList();
      producer.flush();
      results.getLast().get();
    }
  }

  private static void sendRecord(TopicPartition partition, String value) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer()) {
      var result = producer.send(new ProducerRecord<>(partition.topic(), "single", value));
      producer.flush();
      result.get();
    }
  }

  private static KafkaProducer<String, String> createProducer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers("b"),
            "max.request.size",
            MAX_BATCH_BYTES,
            "batch.size",
            MAX_BATCH_BYTES,
            "linger.ms",
            60_000);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static List<String> readValues(TopicPartition partition) {
    Map<String, Object> settings = Map.of("bootstrap.servers", CLUSTER.getBootstrapServers("a"));
    List<String> values = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      await()
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return consumer.position(partition) >= endOffset;
              });
    }
    return values;
  }
}
