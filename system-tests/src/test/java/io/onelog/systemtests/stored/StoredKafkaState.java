package io.onelog.systemtests.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Writes and verifies topics, groups and producers whose names start with a prefix. */
final class StoredKafkaState {
  private static final List<String> CODECS = List.of("gzip", "snappy", "lz4", "zstd");
  private static final int VERSION_COUNT = 30;
  private static final String PADDING = "x".repeat(100_000);

  private final LocalCluster cluster;
  private final KafkaClients kafka;
  private final String groupId;
  private final String compactedTopic;
  private final String recreatedTopic;
  private final String idempotentTopic;

  StoredKafkaState(LocalCluster cluster, String prefix) {
    this.cluster = cluster;
    kafka = new KafkaClients(cluster);
    groupId = prefix + "-group";
    compactedTopic = prefix + "-compacted";
    recreatedTopic = prefix + "-recreated";
    idempotentTopic = prefix + "-idempotent";
  }

  void writeState() throws Exception {
    try (Admin admin = kafka.createAdmin()) {
      writeCompactedTopic(admin);
      writeRecreatedTopic(admin);
      writeProducer(admin);
    }
    await("compaction of " + compactedTopic)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> kafka.readRecords(compactedTopic, "changed").size() == 1);
  }

  void verifyState() throws Exception {
    try (Admin admin = kafka.createAdmin()) {
      verifyCompactedTopic(admin);
      verifyRecreatedTopic(admin);
      verifyProducer();
    }
  }

  private void writeCompactedTopic(Admin admin) throws Exception {
    createTopic(admin, compactedTopic, "compact");
    try (var producer = kafka.createProducer("none")) {
      producer.send(new ProducerRecord<>(compactedTopic, "constant", "a"));
      producer.send(new ProducerRecord<>(compactedTopic, "changed", "b"));
      producer.send(new ProducerRecord<>(compactedTopic, "changed", "c"));
    }
    fillCompactedSegments();
  }

  private void verifyCompactedTopic(Admin admin) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, compactedTopic);
    var config = admin.describeConfigs(List.of(topic)).all().get().get(topic);
    assertThat(config.get("cleanup.policy").value()).isEqualTo("compact");
    assertThat(readRecords(compactedTopic, "changed")).containsExactly("2:c");

    // A pass of this version must merge the result of the stored one.
    produceRecord("none", compactedTopic, "changed", "d");
    fillCompactedSegments();
    await("compaction of " + compactedTopic)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> kafka.readValues(compactedTopic, "changed").equals(List.of("d")));
    assertThat(readRecords(compactedTopic, "constant")).containsExactly("0:a");
  }

  private void fillCompactedSegments() throws Exception {
    try (var producer = kafka.createProducer("none")) {
      for (int version = 0; version < VERSION_COUNT; version++) {
        producer.send(new ProducerRecord<>(compactedTopic, "padding", PADDING)).get();
      }
    }
  }

  /** The second topic of the name has a batch per codec, a deleted record and a group's offset. */
  private void writeRecreatedTopic(Admin admin) throws Exception {
    createTopic(admin, recreatedTopic, "delete");
    produceRecord("none", recreatedTopic, "key", "deleted");
    commitOffset(admin, new OffsetAndMetadata(1));
    admin.deleteTopics(List.of(recreatedTopic)).all().get();
    createTopic(admin, recreatedTopic, "delete");
    long firstOffset = produceRecord("none", recreatedTopic, "key", "truncated");
    for (String codec : CODECS) {
      produceRecord(codec, recreatedTopic, "key", codec);
    }
    commitOffset(admin, new OffsetAndMetadata(firstOffset + 3, "checkpoint"));
    TopicPartition partition = new TopicPartition(recreatedTopic, 0);
    admin
        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(firstOffset + 1)))
        .all()
        .get();
  }

  private void verifyRecreatedTopic(Admin admin) throws Exception {
    assertThat(kafka.readValues(recreatedTopic, "key")).isEqualTo(CODECS);
    assertThat(
            admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().values())
        .extracting(OffsetAndMetadata::metadata)
        .containsExactly("checkpoint");
    try (var consumer = kafka.createConsumer(groupId)) {
      consumer.subscribe(List.of(recreatedTopic));
      assertThat(KafkaClients.pollValues(consumer, "key", 2)).containsExactly("lz4", "zstd");
      consumer.commitSync();
    }
  }

  /** The first record stores the producer's identity, for {@link #verifyProducer}. */
  private void writeProducer(Admin admin) throws Exception {
    createTopic(admin, idempotentTopic, "delete");
    RawProducer producer = RawProducer.create(cluster, idempotentTopic);
    produceRecord("none", idempotentTopic, "identity", producer.id() + " " + producer.timestamp());
    assertThat(producer.sendBatch(0)).isEqualTo(1);
    assertThat(producer.sendBatch(1)).isEqualTo(2);
  }

  private void verifyProducer() {
    String[] identity = kafka.readValues(idempotentTopic, "identity").getFirst().split(" ");
    RawProducer producer =
        new RawProducer(
            cluster, idempotentTopic, Long.parseLong(identity[0]), Long.parseLong(identity[1]));
    assertThat(producer.sendBatch(0)).isEqualTo(1);
    assertThat(producer.sendBatch(1)).isEqualTo(2);
    assertThat(producer.sendBatch(2)).isEqualTo(3);
    assertThat(readRecords(idempotentTopic, RawProducer.KEY)).containsExactly("1:0", "2:1", "3:2");
  }

  private static void createTopic(Admin admin, String name, String cleanupPolicy) throws Exception {
    Map<String, String> settings = Map.of("retention.ms", "-1", "cleanup.policy", cleanupPolicy);
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(settings))).all().get();
  }

  private void commitOffset(Admin admin, OffsetAndMetadata offset) throws Exception {
    TopicPartition partition = new TopicPartition(recreatedTopic, 0);
    admin.alterConsumerGroupOffsets(groupId, Map.of(partition, offset)).all().get();
  }

  private long produceRecord(String codec, String topic, String key, String value)
      throws Exception {
    try (var producer = kafka.createProducer(codec)) {
      return producer.send(new ProducerRecord<>(topic, key, value)).get().offset();
    }
  }

  private List<String> readRecords(String topic, String key) {
    return kafka.readRecords(topic, key).stream()
        .map(record -> record.offset() + ":" + record.value())
        .toList();
  }
}
