package io.onelog.systemtests.fault.load;

import io.onelog.systemtests.fault.history.Event.OffsetReported;
import io.onelog.systemtests.fault.history.Event.OffsetsRequested;
import io.onelog.systemtests.fault.history.Event.Produced;
import io.onelog.systemtests.fault.history.Event.Read;
import io.onelog.systemtests.fault.history.Event.Refused;
import io.onelog.systemtests.fault.history.Event.Sent;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;

/** Turns the results of Kafka's Java clients into events. */
record KafkaRecorder(History history) {
  private static final long START_MILLIS = ManagementFactory.getRuntimeMXBean().getStartTime();

  /** A timestamp further than this outside the run came from a wrong clock. */
  private static final long MAX_SKEW_MILLIS = 60_000;

  void sendMessage(KafkaProducer<String, byte[]> producer, MessageId message) {
    history.record(new Sent(message, false));
    producer.send(
        new ProducerRecord<>(message.series().stream(), message.series().key(), message.encode()),
        (metadata, error) -> {
          if (error == null) {
            history.record(
                new Produced(
                    message,
                    new TopicPartition(metadata.topic(), metadata.partition()),
                    metadata.offset()));
          } else {
            history.record(new Refused("producer", false, message + ": " + error));
          }
        });
  }

  ConsumerRecords<String, byte[]> pollRecords(
      KafkaConsumer<String, byte[]> consumer, String reader, String group) {
    ConsumerRecords<String, byte[]> records = consumer.poll(KafkaSettings.POLL_TIMEOUT);
    for (TopicPartition shard : records.partitions()) {
      for (ConsumerRecord<String, byte[]> record : records.records(shard)) {
        MessageId message =
            MessageId.decode(new Series(shard.topic(), record.key()), record.value());
        history.record(new Read(reader, group, shard, record.offset(), message));
        if (record.timestamp() < START_MILLIS - MAX_SKEW_MILLIS
            || record.timestamp() > System.currentTimeMillis() + MAX_SKEW_MILLIS) {
          history.record(
              new Refused(reader, false, message + " has timestamp=" + record.timestamp()));
        }
      }
    }
    return records;
  }

  /** Runs {@code query} and records its result for each of {@code shards}, or its error. */
  void queryOffsets(
      String subject, List<TopicPartition> shards, Supplier<Map<TopicPartition, Long>> query) {
    history.record(new OffsetsRequested(subject));
    try {
      Map<TopicPartition, Long> offsets = query.get();
      shards.forEach(
          shard ->
              history.record(new OffsetReported(subject, shard, offsets.getOrDefault(shard, -1L))));
    } catch (KafkaException e) {
      recordError(subject, e);
    }
  }

  /** The errors of a rebalance count as retriable, because {@link Rebalanced} reports it. */
  void recordError(String client, KafkaException error) {
    boolean isRetriable =
        error instanceof RetriableException
            || error instanceof RebalanceInProgressException
            || error instanceof CommitFailedException;
    history.record(new Refused(client, isRetriable, error.toString()));
  }
}
