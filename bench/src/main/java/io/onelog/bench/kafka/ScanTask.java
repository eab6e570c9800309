package io.onelog.bench.kafka;

import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * One consumer without a group. During the measurement it reads every record that preceded the run,
 * repeatedly and as fast as it can. It checks that offsets are contiguous, and the client checks
 * each batch's CRC.
 */
public final class ScanTask implements LoadTask {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final TaskContext context;
  private final int scanner;
  private final long[] endOffsets;
  private final long[] positions;
  private final Thread thread;
  private volatile boolean started;
  private volatile boolean stopped;

  /** Starts a scanner that reads each partition up to its element of {@code endOffsets}. */
  public ScanTask(TaskContext context, int scanner, long[] endOffsets) {
    this.context = context;
    this.scanner = scanner;
    this.endOffsets = endOffsets.clone();
    this.positions = new long[endOffsets.length];
    this.thread = context.startThread("bench-scanner-" + scanner, this::scanUntilStopped);
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void start() {
    started = true;
  }

  @Override
  public boolean isDrained() {
    return true;
  }

  @Override
  public void stop(Ledgers ledgers) throws InterruptedException {
    close();
    thread.join();
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void scanUntilStopped() {
    List<TopicPartition> partitions =
        IntStream.range(0, endOffsets.length)
            .mapToObj(partition -> new TopicPartition(RunPlan.READINGS_TOPIC, partition))
            .toList();
    try (Consumer<byte[], byte[]> consumer =
        KafkaClients.createScanner(context.plan(), "scanner-" + scanner)) {
      Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(partitions);
      consumer.assign(partitions);
      partitions.forEach(partition -> rewindPartition(consumer, partition, startOffsets));
      while (!stopped) {
        if (isMeasuring()) {
          ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
          for (TopicPartition partition : records.partitions()) {
            auditRecords(partition.partition(), records.records(partition));
            if (positions[partition.partition()] >= endOffsets[partition.partition()]) {
              rewindPartition(consumer, partition, startOffsets);
            }
          }
        } else {
          LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
        }
      }
    } catch (KafkaException e) {
      reportFault(FindingKind.PROTOCOL_ERROR, e.toString());
    }
  }

  private boolean isMeasuring() {
    Workload workload = context.plan().workload();
    long elapsedNanos = context.clock().getElapsedNanos();
    return started
        && elapsedNanos >= workload.getWarmupNanos()
        && elapsedNanos < workload.getEndNanos();
  }

  private void rewindPartition(
      Consumer<byte[], byte[]> consumer,
      TopicPartition partition,
      Map<TopicPartition, Long> startOffsets) {
    positions[partition.partition()] = startOffsets.getOrDefault(partition, 0L);
    consumer.seek(partition, positions[partition.partition()]);
  }

  private void auditRecords(int partition, List<ConsumerRecord<byte[], byte[]>> records) {
    long byteCount = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() != positions[partition]) {
        reportFault(
            FindingKind.OFFSET_GAP,
            "partition=%d offset=%d expected=%d"
                .formatted(partition, record.offset(), positions[partition]));
      }
      positions[partition] = record.offset() + 1;
      byteCount +=
          Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
    }
    context.metrics().add(Counter.BYTES_SCANNED, byteCount);
  }

  private void reportFault(FindingKind fault, String example) {
    context.findings().add("scanner " + scanner, fault, 1, example);
  }
}
