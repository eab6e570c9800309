package io.onelog.bench.interference;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Repeats a request of 20 gzip batches of commands, each just within every limit of a batch. An
 * offline session subscribes to them, so that no key filter drops them.
 */
final class CompressedBatchesInterference implements Interference {
  private static final int BATCH_COUNT = 20;
  private static final int RECORD_COUNT = 100_000;
  private static final int HEADER_COUNT = 5;
  private static final int VALUE_BYTES = 100;
  private static final int SESSION_EXPIRY_SECONDS = 3600;

  private MemoryRecords batch = MemoryRecords.EMPTY;

  @Override
  public void prepare(InterferenceContext context) throws IOException {
    try (BlockingMqttClient subscriber = context.openMqttClient(0)) {
      context.recordMqttOutcome(
          "connects", subscriber.connect(context.createId(0), SESSION_EXPIRY_SECONDS));
      context.recordMqttOutcome(
          "subscriptions", subscriber.subscribe("devices/" + context.createId(0) + "/commands"));
    }

    Header[] headers = new Header[HEADER_COUNT];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    byte[] key = context.createId(0).getBytes(UTF_8);
    SimpleRecord[] records = new SimpleRecord[RECORD_COUNT];
    Arrays.fill(
        records, new SimpleRecord(System.currentTimeMillis(), key, new byte[VALUE_BYTES], headers));
    batch = MemoryRecords.withRecords(Compression.gzip().build(), records);
  }

  @Override
  public void run(InterferenceContext context) {
    context.runClients(
        context.scaleSize(1),
        _ -> {
          var partition = new TopicPartition(RunPlan.COMMANDS_TOPIC, 0);
          try (var client = BlockingKafkaClient.connectToLeader(context, partition)) {
            while (context.isRunning()) {
              client
                  .produceBatches(partition, Collections.nCopies(BATCH_COUNT, batch))
                  .forEach(errorCode -> context.recordKafkaOutcome("batches", errorCode));
            }
          }
        });
  }
}
