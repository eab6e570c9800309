package io.onelog.systemtests.benchmark;

import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times the commits of the producers that it creates, from the offsets to the acknowledgment. */
final class CommitTimer {
  private final Recorder commitMicros = new Recorder(3);
  private final Recorder intervalMicros = new Recorder(3);

  Producer<byte[], byte[]> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
      private long startedAtNanos;
      private long committedAtNanos = System.nanoTime();

      @Override
      public void sendOffsetsToTransaction(
          Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
        startedAtNanos = System.nanoTime();
        super.sendOffsetsToTransaction(offsets, group);
      }

      @Override
      public void commitTransaction() {
        super.commitTransaction();
        long nowNanos = System.nanoTime();
        commitMicros.recordValue((nowNanos - startedAtNanos) / 1_000);
        intervalMicros.recordValue((nowNanos - committedAtNanos) / 1_000);
        committedAtNanos = nowNanos;
      }
    };
  }

  /** Describes the commits since the last call. */
  String takeSummary() {
    Histogram commits = commitMicros.getIntervalHistogram();
    Histogram intervals = intervalMicros.getIntervalHistogram();
    return "%d commits: p50 %.1f ms, p99 %.1f ms, max %.1f ms; between a thread's commits: p50 %.0f ms, p99 %.0f ms, max %.0f ms"
        .formatted(
            commits.getTotalCount(),
            commits.getValueAtPercentile(50) / 1e3,
            commits.getValueAtPercentile(99) / 1e3,
            commits.getMaxValue() / 1e3,
            intervals.getValueAtPercentile(50) / 1e3,
            intervals.getValueAtPercentile(99) / 1e3,
            intervals.getMaxValue() / 1e3);
  }
}
