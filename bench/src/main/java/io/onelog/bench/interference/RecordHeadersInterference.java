package io.onelog.bench.interference;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.bench.workload.RunPlan;
import java.util.Arrays;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Repeats a small gzip batch of one command with 4 million empty headers. */
final class RecordHeadersInterference implements Interference {
  private static final int HEADER_COUNT = 4_000_000;

  private MemoryRecords records = MemoryRecords.EMPTY;

  @Override
  public void prepare(InterferenceContext context) {
    Header[] headers = new Header[HEADER_COUNT];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    byte[] key = context.createId(0).getBytes(UTF_8);
    records =
        MemoryRecords.withRecords(
            Compression.gzip().build(),
            new SimpleRecord(System.currentTimeMillis(), key, new byte[1], headers));
  }

  @Override
  public void run(InterferenceContext context) throws Exception {
    // Ten times the headers would exceed the size limit, so the scale multiplies the clients.
    context.runClients(
        context.scaleSize(1),
        index -> {
          var partition = new TopicPartition(RunPlan.COMMANDS_TOPIC, 0);
          try (var client = BlockingKafkaClient.connectToLeader(context, partition)) {
            while (context.isRunning()) {
              context.recordKafkaOutcome("batches", client.produceRecords(partition, records));
            }
          }
        });
  }
}
