package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The migration recipe: MirrorMaker 2 with the example's settings, from Apache Kafka to Onelog. */
class MirrorMakerIT {
  /** A batch may take 1/128 of a storage node's heap. */
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("JAVA_OPTS", "-Xms256m -Xmx1400m"));

  private static final Path ROOT = Path.of(System.getProperty("basedir")).getParent();
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final String MAX_MESSAGE_BYTES = "10485760";
  private static final Duration TIMEOUT = LocalCluster.TIMEOUT.multipliedBy(3);

  private final List<String> values = new ArrayList<>();

  @Test
  void shouldCopyRecordsSettingsAndOffsetsThroughFailures(@TempDir Path directory)
      throws Exception {
    try (KafkaPeer kafka = new KafkaPeer(ROOT, directory.resolve("kafka"));
        Admin source = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServers()));
        Admin target = new KafkaClients(CLUSTER).createAdmin();
        KafkaProducer<String, String> producer = createProducer(kafka.getBootstrapServers())) {
      Map<String, String> settings =
          Map.of(
              "max.message.bytes",
              MAX_MESSAGE_BYTES,
              "retention.ms",
              "86400000",
              "preallocate",
              "false");
      source
          .createTopics(List.of(new NewTopic(ORDERS.topic(), 2, (short) 3).configs(settings)))
          .all()
          .get();
      producer.initTransactions();
      // Aborted records and markers make the offsets of the two logs differ.
      sendValues(producer, 20, false);
      sendValues(producer, 50, true);
      long laggingOffset = sendValues(producer, 50, true);
      int laggingCount = values.size();
      values.add(createLargeValue());
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(ORDERS.topic(), 0, "large", values.getLast())).get();
      producer.commitTransaction();
      commitOffset(source, "lagging", laggingOffset);
      Path file = writeSettings(directory, kafka.getBootstrapServers());

      try (Program mirror = new Program(Programs.formatMirrorMaker(file))) {
        awaitCopy(mirror);
        CLUSTER.getNode(0).kill();
        sendValues(producer, 50, true);
      }
      try (Program mirror = new Program(Programs.formatMirrorMaker(file))) {
        awaitCopy(mirror);
        commitOffset(source, "current", sendValues(producer, 50, true));
        awaitCopy(mirror);

        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> assertThat(readValuesOfGroup(target, "current")).isEmpty());
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(readValuesOfGroup(target, "lagging"))
                        .hasSizeGreaterThanOrEqualTo(values.size() - laggingCount));
      }

      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, ORDERS.topic());
      var copied = target.describeConfigs(List.of(topic)).all().get().get(topic);
      assertThat(copied.get("max.message.bytes").value()).isEqualTo(MAX_MESSAGE_BYTES);
      assertThat(copied.get("retention.ms").value()).isEqualTo("86400000");
    }
  }

  private static String createLargeValue() {
    byte[] bytes = new byte[7_500_000];
    new SplittableRandom(1).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Returns the offset after the last record. */
  private long sendValues(KafkaProducer<String, String> producer, int count, boolean isCommit)
      throws Exception {
    List<String> sent = Stream.generate(() -> UUID.randomUUID().toString()).limit(count).toList();
    producer.beginTransaction();
    long endOffset = 0;
    for (String value : sent) {
      endOffset =
          producer.send(new ProducerRecord<>(ORDERS.topic(), 0, "key", value)).get().offset() + 1;
    }
    if (isCommit) {
      producer.commitTransaction();
      values.addAll(sent);
    } else {
      producer.abortTransaction();
    }
    return endOffset;
  }

  private void awaitCopy(Program mirror) throws IOException {
    try {
      await().atMost(TIMEOUT).until(() -> readValues(0).size() >= values.size());
    } finally {
      mirror.saveErrors(CLUSTER.getDirectory().resolve("mirror-maker.log"));
    }
    // A failure would print the large value.
    assertThat(readValues(0).equals(values)).as("the copy equals the source").isTrue();
  }

  private static List<String> readValuesOfGroup(Admin admin, String groupId) throws Exception {
    OffsetAndMetadata offset =
        admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().get(ORDERS);
    assertThat(offset).as("the offset of group %s", groupId).isNotNull();
    return readValues(offset.offset()).stream().map(value -> value.substring(0, 8)).toList();
  }

  /** Returns the committed values from {@code offset} on, or none while the topic is missing. */
  private static List<String> readValues(long offset) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "isolation.level",
            "read_committed");
    List<String> result = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      if (consumer.listTopics().containsKey(ORDERS.topic())) {
        consumer.assign(List.of(ORDERS));
        consumer.seek(ORDERS, offset);
        long endOffset = consumer.endOffsets(List.of(ORDERS)).get(ORDERS);
        while (consumer.position(ORDERS) < endOffset) {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> result.add(record.value()));
        }
      }
    }
    return result;
  }

  private static void commitOffset(Admin admin, String groupId, long offset) throws Exception {
    admin
        .alterConsumerGroupOffsets(groupId, Map.of(ORDERS, new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  private static KafkaProducer<String, String> createProducer(String servers) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "transactional.id",
            "shop",
            "max.request.size",
            MAX_MESSAGE_BYTES,
            "linger.ms",
            0);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** The added settings only shorten the test. */
  private static Path writeSettings(Path directory, String sourceServers) throws IOException {
    return Files.writeString(
        directory.resolve("mirror-maker.properties"),
        Files.readString(ROOT.resolve("examples/mirror-maker.properties"))
                .replace("kafka-0:9092", sourceServers)
                .replace("onelog-0:9092", CLUSTER.getBootstrapServers())
                .replace(":8083", ":0")
            + """
            plugin.discovery=service_load
            offset.storage.partitions=3
            offset.flush.interval.ms=1000
            scheduled.rebalance.max.delay.ms=0
            onelog.producer.transaction.timeout.ms=20000
            """);
  }
}
