package io.onelog.systemtests.fault.load;

import io.onelog.systemtests.fault.history.Event;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A group without members on a stream that retains nothing by itself. The group has no offset in
 * the last shard, which has a record. An administrator also moves another group back and forth, one
 * shard per request.
 */
final class StoppedGroupProbe implements AutoCloseable {
  static final String STREAM = "ledger";

  private static final int SHARD_COUNT = 3;
  private static final int MAX_OFFSET = 10;
  private static final TopicPartition UNREAD_SHARD = new TopicPartition(STREAM, SHARD_COUNT - 1);
  private static final int TIMEOUT_MS = (int) KafkaSettings.REQUEST_TIMEOUT.toMillis();

  private final KafkaRecorder recorder;
  private final Admin admin;
  private int groupIndex;
  private int cycleCount;

  StoppedGroupProbe(KafkaSettings settings, KafkaRecorder recorder)
      throws InterruptedException, ExecutionException {
    this.recorder = recorder;
    this.admin = settings.createAdmin();
    admin
        .createTopics(
            List.of(
                new NewTopic(STREAM, SHARD_COUNT, (short) 3).configs(Map.of("retention.ms", "1"))))
        .all()
        .get();
    admin
        .alterConsumerGroupOffsets(
            "stopped", Map.of(new TopicPartition(STREAM, 0), new OffsetAndMetadata(0)))
        .all()
        .get();
    try (KafkaProducer<String, byte[]> producer = settings.createProducer()) {
      producer
          .send(new ProducerRecord<>(STREAM, UNREAD_SHARD.partition(), "key", new byte[1]))
          .get();
    }
  }

  void runCycle() throws InterruptedException {
    try {
      long startOffset =
          admin
              .listOffsets(
                  Map.of(UNREAD_SHARD, OffsetSpec.earliest()),
                  new ListOffsetsOptions().timeoutMs(TIMEOUT_MS))
              .partitionResult(UNREAD_SHARD)
              .get()
              .offset();
      recorder.history().record(new Event.UnreadShardListed(UNREAD_SHARD, startOffset));
      moveOffset();
    } catch (ExecutionException e) {
      // An unanswered commit may still be applied, so its group is not used again.
      groupIndex++;
      recorder.recordError(
          "administrator",
          e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e));
    }
  }

  private void moveOffset() throws InterruptedException, ExecutionException {
    String group = "rewound-" + groupIndex;
    TopicPartition shard = new TopicPartition(Load.STREAMS.get(cycleCount % 2), 0);
    long offset = MAX_OFFSET - cycleCount++ % MAX_OFFSET;
    admin
        .alterConsumerGroupOffsets(
            group,
            Map.of(shard, new OffsetAndMetadata(offset)),
            new AlterConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MS))
        .all()
        .get();
    OffsetAndMetadata fetched =
        admin
            .listConsumerGroupOffsets(
                group, new ListConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MS))
            .partitionsToOffsetAndMetadata()
            .get()
            .get(shard);
    recorder
        .history()
        .record(
            new Event.OffsetMoved(group, shard, offset, fetched == null ? -1 : fetched.offset()));
  }

  @Override
  public void close() {
    admin.close(KafkaSettings.REQUEST_TIMEOUT);
  }
}
