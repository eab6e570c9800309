package io.onelog.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates Kafka's Java clients for one cluster, with string keys and values. */
public record KafkaClients(LocalCluster cluster) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** A producer waits this long for a frozen node before it tries another. */
  private static final int PRODUCER_REQUEST_TIMEOUT_MS = 5000;

  public Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  /** Creates a producer, which is idempotent by default. */
  public KafkaProducer<String, String> createProducer(String compressionType) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "compression.type",
            compressionType,
            "request.timeout.ms",
            PRODUCER_REQUEST_TIMEOUT_MS),
        new StringSerializer(),
        new StringSerializer());
  }

  /** Creates a producer on which {@code initTransactions} has yet to be called. */
  public static KafkaProducer<String, String> createTransactionalProducer(
      String servers, String transactionalId) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", servers, "transactional.id", transactionalId),
        new StringSerializer(),
        new StringSerializer());
  }

  /** Creates a consumer that starts at the earliest offset and commits only on request. */
  public KafkaConsumer<String, String> createConsumer(String groupId) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "group.id",
            groupId,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "fetch.max.wait.ms",
            (int) POLL_TIMEOUT.toMillis()),
        new StringDeserializer(),
        new StringDeserializer());
  }

  /** Returns every record with {@code key} that {@code topic} holds now, in each shard's order. */
  public List<ConsumerRecord<String, String>> readRecords(String topic, String key) {
    try (KafkaConsumer<String, String> consumer = createConsumer("reader")) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      long startNanos = System.nanoTime();
      while (partitions.stream().anyMatch(next -> consumer.position(next) < endOffsets.get(next))) {
        pollOnce(consumer, key, records, startNanos);
      }
      return records;
    }
  }

  public List<String> readValues(String topic, String key) {
    return readRecords(topic, key).stream().map(ConsumerRecord::value).toList();
  }

  /** Polls until at least {@code count} records with {@code key} have arrived. */
  public static List<String> pollValues(
      KafkaConsumer<String, String> consumer, String key, int count) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    long startNanos = System.nanoTime();
    while (records.size() < count) {
      pollOnce(consumer, key, records, startNanos);
    }
    return records.stream().map(ConsumerRecord::value).toList();
  }

  private static void pollOnce(
      KafkaConsumer<String, String> consumer,
      String key,
      List<ConsumerRecord<String, String>> records,
      long startNanos) {
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("time spent polling for key=%s, with %d records so far", key, records.size())
        .isLessThan(LocalCluster.TIMEOUT);
    for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
      if (key.equals(record.key())) {
        records.add(record);
      }
    }
  }
}
