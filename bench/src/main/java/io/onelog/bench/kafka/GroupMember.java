package io.onelog.bench.kafka;

import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.GroupTracker;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.PayloadCodec;
import io.onelog.bench.workload.RunPlan;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/** One consumer of a group. It passes every record to the audit and commits every second. */
final class GroupMember implements ConsumerRebalanceListener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskContext context;
  private final String scope;
  private final GroupTracker tracker;
  private final Consumer<byte[], byte[]> consumer;
  private final LatencyRecorder latency;
  private final PayloadCodec codec;

  /** The next offset of each assigned partition. */
  private final Map<TopicPartition, Long> positions = new HashMap<>();

  private volatile int assignedCount = -1;
  private volatile boolean stopped;
  private boolean wasAssigned;

  GroupMember(
      TaskContext context, int group, GroupTracker tracker, Consumer<byte[], byte[]> consumer) {
    this.context = context;
    this.scope = Findings.getGroupScope(group);
    this.tracker = tracker;
    this.codec = context.plan().createReadingCodec();
    this.consumer = consumer;
    this.latency = context.metrics().createRecorder(Latency.CONSUMER);
  }

  /** Returns the number of assigned partitions, or -1 during a rebalance. Thread-safe. */
  int getAssignedCount() {
    return assignedCount;
  }

  /** Makes {@link #consumeUntilStopped} leave the group and return. Thread-safe. */
  void requestStop() {
    stopped = true;
    consumer.wakeup();
  }

  void consumeUntilStopped() {
    try {
      consumer.subscribe(List.of(RunPlan.READINGS_TOPIC), this);
      long lastCommitNanos = System.nanoTime();
      while (!stopped) {
        boolean commitDue = System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL_NANOS;
        if (commitDue) {
          lastCommitNanos = System.nanoTime();
        }
        pollOnce(commitDue);
      }
    } finally {
      consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }
  }

  /** Polls, and then commits if {@code commitDue}. An exception from the client is a finding. */
  void pollOnce(boolean commitDue) {
    try {
      auditRecords(consumer.poll(POLL_TIMEOUT));
      if (commitDue && !positions.isEmpty()) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        positions.forEach(
            (partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
        consumer.commitAsync(offsets, (_, failure) -> completeCommit(offsets, failure));
      }
    } catch (WakeupException e) {
      stopped = true;
    } catch (InvalidOffsetException e) {
      e.partitions()
          .forEach(partition -> consumer.seek(partition, positions.getOrDefault(partition, 0L)));
      reportException(FindingKind.OFFSET_RESET, e);
    } catch (KafkaException | IllegalStateException e) {
      reportException(FindingKind.PROTOCOL_ERROR, e);
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    assignedCount = -1;
    partitions.forEach(positions::remove);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    addNewPartitions(partitions);
    Map<TopicPartition, OffsetAndMetadata> committed =
        callWithRetries(() -> consumer.committed(new HashSet<>(partitions)));
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata offset = committed.get(partition);
      long position;
      synchronized (tracker) {
        position =
            tracker.resumePartition(partition.partition(), offset == null ? -1 : offset.offset());
      }
      consumer.seek(partition, position);
      positions.put(partition, position);
    }
    if (wasAssigned) {
      context.metrics().increment(Counter.REBALANCES);
    }
    wasAssigned = true;
    assignedCount = positions.size();
  }

  private void addNewPartitions(Collection<TopicPartition> partitions) {
    List<TopicPartition> added;
    synchronized (tracker) {
      added = partitions.stream().filter(each -> !tracker.hasPartition(each.partition())).toList();
    }
    if (!added.isEmpty()) {
      Map<TopicPartition, Long> offsets = callWithRetries(() -> consumer.beginningOffsets(added));
      synchronized (tracker) {
        offsets.forEach((partition, offset) -> tracker.addPartition(partition.partition(), offset));
      }
    }
  }

  private <T> T callWithRetries(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (TimeoutException e) {
        // A node is unavailable. Only requestStop ends the retries.
        if (stopped) {
          throw new WakeupException();
        }
      }
    }
  }

  private void auditRecords(ConsumerRecords<byte[], byte[]> records) {
    long nowNanos = context.clock().getElapsedNanos();
    int readingCount = 0;
    for (TopicPartition partition : records.partitions()) {
      long position = positions.getOrDefault(partition, 0L);
      synchronized (tracker) {
        for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
          if (tracker.recordRead(record, position)) {
            int device = codec.getDevice(record.value());
            int sequence = codec.getSequence(record.value());
            latency.recordLatency(
                context.readingSchedule().getDueNanos(device, sequence), nowNanos);
            readingCount++;
          }
          position = record.offset() + 1;
        }
      }
      positions.put(partition, position);
    }
    context.metrics().add(Counter.READINGS_CONSUMED, readingCount);
  }

  private void completeCommit(
      Map<TopicPartition, OffsetAndMetadata> offsets, @Nullable Exception failure) {
    if (failure != null) {
      context.metrics().increment(Counter.COMMIT_FAILURES);
      return;
    }
    synchronized (tracker) {
      offsets.forEach(
          (partition, offset) -> tracker.recordCommit(partition.partition(), offset.offset()));
    }
  }

  private void reportException(FindingKind fault, RuntimeException exception) {
    context.findings().add(scope, fault, 1, exception.toString());
    // The next poll is likely to fail in the same way.
    LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
  }
}
