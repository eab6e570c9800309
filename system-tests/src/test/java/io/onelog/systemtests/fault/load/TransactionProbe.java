package io.onelog.systemtests.fault.load;

import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A transactional producer that commits, aborts and abandons transactions over all shards of a
 * stream, and the {@code read_committed} consumers of that stream.
 */
final class TransactionProbe {
  static final String STREAM = "orders";

  private static final int SHARD_COUNT = 3;
  private static final List<TopicPartition> SHARDS =
      IntStream.range(0, SHARD_COUNT).mapToObj(index -> new TopicPartition(STREAM, index)).toList();
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);

  private final KafkaSettings settings;
  private final History history;
  private final Random random;
  private final KafkaConsumer<String, byte[]> liveConsumer;
  private final AtomicInteger commitCount = new AtomicInteger();
  private KafkaProducer<String, byte[]> producer;
  private int idCount;
  private int transactionCount;

  TransactionProbe(KafkaSettings settings, History history, long seed)
      throws InterruptedException, ExecutionException {
    this.settings = settings;
    this.history = history;
    random = new Random(seed);
    try (Admin admin = settings.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(STREAM, SHARD_COUNT, (short) 3))).all().get();
    }
    liveConsumer = createConsumer();
  }

  /** Runs one transaction. After any failure, a new incarnation of the producer takes over. */
  void runProducerCycle() {
    try {
      if (producer == null) {
        producer =
            settings.createTransactionalProducer(STREAM + "-" + idCount, TRANSACTION_TIMEOUT);
        producer.initTransactions();
      }
      runTransaction("t" + transactionCount++);
    } catch (KafkaException e) {
      history.record(new Event.TransactionFailed(e.toString()));
      closeProducer();
    }
  }

  void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  void runConsumerCycle() {
    pollRecords(liveConsumer, "live");
  }

  void closeConsumer() {
    liveConsumer.close(CloseOptions.timeout(KafkaSettings.REQUEST_TIMEOUT));
  }

  /** Waits until a transaction that starts after this call is committed. */
  void awaitCommit() {
    int expectedCount = commitCount.get() + 2;
    await("a new commit in " + STREAM)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> commitCount.get() >= expectedCount);
  }

  /**
   * Reads the stream from its start, and records how far it got. The producer must have stopped.
   */
  void scanLog(String reader) {
    try (KafkaConsumer<String, byte[]> consumer = createConsumer();
        KafkaConsumer<String, byte[]> uncommitted = settings.createConsumer(Map.of())) {
      Map<TopicPartition, Long> highWatermarks = uncommitted.endOffsets(SHARDS);
      long deadlineNanos = System.nanoTime() + LocalCluster.TIMEOUT.toNanos();
      while (System.nanoTime() < deadlineNanos
          && SHARDS.stream()
              .anyMatch(shard -> consumer.position(shard) < highWatermarks.get(shard))) {
        pollRecords(consumer, reader);
      }
      SHARDS.forEach(
          shard ->
              history.record(
                  new Event.StableScanEnded(
                      reader, shard, consumer.position(shard), highWatermarks.get(shard))));
    }
  }

  private void runTransaction(String name) {
    int recordCount = random.nextInt(1, 7);
    producer.beginTransaction();
    for (int index = 0; index < recordCount; index++) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  STREAM, random.nextInt(SHARD_COUNT), name, new byte[] {(byte) index}));
    }
    int choice = random.nextInt(100);
    if (choice < 70) {
      history.record(new Event.CommitRequested(name, recordCount));
      producer.commitTransaction();
      history.record(new Event.TransactionCommitted(name));
      commitCount.incrementAndGet();
      return;
    }
    // The other aborts race with their batches.
    if (choice < 80 || choice >= 94) {
      producer.flush();
    }
    if (choice < 94) {
      producer.abortTransaction();
    } else {
      // With a new id, only the timeout ends the transaction.
      idCount += choice >= 98 ? 1 : 0;
      closeProducer();
    }
  }

  private KafkaConsumer<String, byte[]> createConsumer() {
    KafkaConsumer<String, byte[]> consumer =
        settings.createConsumer(Map.of("isolation.level", "read_committed"));
    consumer.assign(SHARDS);
    SHARDS.forEach(shard -> consumer.seek(shard, 0));
    return consumer;
  }

  private void pollRecords(KafkaConsumer<String, byte[]> consumer, String reader) {
    consumer
        .poll(KafkaSettings.POLL_TIMEOUT)
        .forEach(
            record ->
                history.record(new Event.TransactionRead(reader, record.key(), record.value()[0])));
  }
}
