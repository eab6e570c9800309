package io.onelog.bench.kafka;

import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.audit.OutcomeTracker;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the outcomes of the commands, if the broker reports them. It runs in the coordinator's
 * worker.
 */
public final class OutcomeTask implements LoadTask {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final TaskContext context;
  private final LongSupplier acknowledgedCommandCount;
  private final Thread thread;
  private volatile @Nullable OutcomeTracker tracker;
  private volatile boolean isReady;
  private volatile boolean stopped;

  /** {@code acknowledgedCommandCount} returns the total of all workers' dispatchers. */
  public OutcomeTask(TaskContext context, LongSupplier acknowledgedCommandCount) {
    this.acknowledgedCommandCount = acknowledgedCommandCount;
    this.context = context;
    thread = context.startThread("bench-outcomes", this::readUntilStopped);
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public void start() {
    // The consumer is polling already.
  }

  @Override
  public boolean isDrained() {
    return true;
  }

  @Override
  public boolean hasReached(long[] endOffsets) {
    Workload workload = context.plan().workload();
    return tracker == null
        || context.metrics().getCounts().getOrDefault(Counter.OUTCOMES_READ, 0L)
            >= acknowledgedCommandCount.getAsLong()
                * (workload.broadcast() ? workload.deviceCount() : 1);
  }

  @Override
  public void requestStop() {
    stopped = true;
  }

  @Override
  public void stop(Ledgers ledgers) throws InterruptedException {
    thread.join();
    if (tracker != null) {
      ledgers.outcomesRead().add(tracker.getLedger());
    }
  }

  @Override
  public void close() {
    requestStop();
  }

  private void readUntilStopped() {
    RunPlan plan = context.plan();
    try {
      if (EventSettings.areOutcomesReported(plan)) {
        readOutcomes(
            new OutcomeTracker(
                plan.getDeviceIdPrefix(),
                plan.workload().deviceCount(),
                plan.workload().hasExpiringCommands(),
                context.findings()));
      }
    } catch (InterruptedException | ExecutionException | IOException | KafkaException e) {
      context.findings().add(Findings.OUTCOMES, FindingKind.PROTOCOL_ERROR, 1, e.toString());
      tracker = null;
    }
    isReady = true;
  }

  private void readOutcomes(OutcomeTracker outcomes) throws IOException {
    LatencyRecorder latency = context.metrics().createRecorder(Latency.OUTCOME);
    try (Consumer<byte[], byte[]> consumer =
        KafkaClients.createScanner(context.plan(), "outcomes")) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(EventSettings.DELIVERIES_TOPIC).stream()
              .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.endOffsets(partitions).forEach(consumer::seek);
      tracker = outcomes;
      isReady = true;
      while (!stopped) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          int device = outcomes.recordOutcome(record.key(), record.value());
          if (device != OutcomeTracker.NO_DEVICE) {
            int sequence = outcomes.getLedger().countOutcomes(device) - 1;
            latency.recordLatency(
                context.commandSchedule().getDueNanos(device, sequence),
                context.clock().getElapsedNanos());
            context.metrics().increment(Counter.OUTCOMES_READ);
          }
        }
      }
    }
  }
}
