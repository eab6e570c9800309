package io.onelog.systemtests.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A topic with one partition whose record at offset N has the value and the timestamp of N. */
final class TieredTopic {
  private static final int VALUE_LENGTH = 1000;

  private final long firstTimestamp =
      System.currentTimeMillis() - Duration.ofHours(1).toMillis() / 2;
  private final LocalCluster cluster;
  private final KafkaClients clients;
  private final TopicPartition partition;
  private int recordCount;

  TieredTopic(LocalCluster cluster, String name, Map<String, String> settings) throws Exception {
    this.cluster = cluster;
    clients = new KafkaClients(cluster);
    partition = new TopicPartition(name, 0);
    try (Admin admin = clients.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(settings))).all().get();
    }
  }

  TopicPartition getPartition() {
    return partition;
  }

  /** Returns once {@code count} more records are acknowledged. */
  void writeRecords(int count) throws Exception {
    try (KafkaProducer<String, String> producer = clients.createProducer("none")) {
      List<Future<RecordMetadata>> results = new ArrayList<>();
      for (int end = recordCount + count; recordCount < end; recordCount++) {
        results.add(
            producer.send(
                new ProducerRecord<>(
                    partition.topic(),
                    0,
                    firstTimestamp + recordCount,
                    "key",
                    formatValue(recordCount))));
      }
      for (Future<RecordMetadata> result : results) {
        result.get();
      }
    }
  }

  /** Returns a consumer at {@code offset}, which fails instead of skipping records. */
  KafkaConsumer<String, String> openConsumer(long offset) {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers(), "auto.offset.reset", "none"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(partition));
    consumer.seek(partition, offset);
    return consumer;
  }

  /** Requires that the log starts at {@code startOffset}, and has every record from there on. */
  void verifyRecords(long startOffset) {
    try (KafkaConsumer<String, String> consumer = openConsumer(startOffset)) {
      assertThat(consumer.beginningOffsets(List.of(partition))).containsValue(startOffset);
      long searchedOffset = startOffset + 17;
      assertThat(
              consumer
                  .offsetsForTimes(Map.of(partition, firstTimestamp + searchedOffset))
                  .get(partition)
                  .offset())
          .isEqualTo(searchedOffset);
      verifyRemainingRecords(consumer);
    }
  }

  void verifyRemainingRecords(KafkaConsumer<String, String> consumer) {
    long deadlineNanos = System.nanoTime() + LocalCluster.TIMEOUT.toNanos();
    for (long offset = consumer.position(partition); offset < recordCount; ) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout at offset %d", offset).isNegative();
      for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
        assertThat(record.offset()).isEqualTo(offset);
        assertThat(record.value()).isEqualTo(formatValue(offset++));
      }
    }
  }

  void waitForUpload() {
    await("the upload of " + partition)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchShard().path("remote_end_offset").asLong() == recordCount);
  }

  void waitForEviction() {
    waitForUpload();
    await("the eviction of " + partition)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchShard().path("local_start_offset").asLong() > recordCount * 3L / 4);
  }

  JsonNode fetchShard() throws IOException, InterruptedException {
    return describeStream().at("/shards/0");
  }

  String getKeyPrefix() throws IOException, InterruptedException {
    return ShardDirectory.STREAMS_PREFIX + describeStream().get("id").asInt() + "-";
  }

  private JsonNode describeStream() throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "http://" + cluster.getNode(0).getHttpAddress() + "/v1/streams/" + partition.topic());
    try (HttpClient client = HttpClient.newHttpClient()) {
      return new ObjectMapper()
          .readTree(
              client
                  .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                  .body());
    }
  }

  private static String formatValue(long offset) {
    return (offset + " ").repeat(VALUE_LENGTH).substring(0, VALUE_LENGTH);
  }
}
