package io.onelog.kafka.produce;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ProducedBatchValidator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates batches on a worker thread, one at a time in arrival order. A connection has at most
 * one batch here. Confined to one loop.
 */
final class ValidationQueue {
  /** {@code callback} gets null if the request ended before the validation began. */
  record Job(
      ClusterMetadata image, PartitionWrite write, Consumer<@Nullable ProducedBatch> callback) {}

  private final EventLoop loop;
  private final Executor workers;
  private final ProducedBatchValidator validator;
  private final BiFunction<ProducedBatch, Duration, Duration> pauseFunction;

  /** The first job is running, or its pause lasts. */
  private final Queue<Job> jobs = new ArrayDeque<>();

  /** {@code pauseFunction} gives the pause after a batch from the duration of its validation. */
  ValidationQueue(
      EventLoop loop,
      Executor workers,
      ProducedBatchValidator validator,
      BiFunction<ProducedBatch, Duration, Duration> pauseFunction) {
    this.loop = loop;
    this.workers = workers;
    this.validator = validator;
    this.pauseFunction = pauseFunction;
  }

  void addJob(Job job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      startJob(job);
    }
  }

  private void startJob(Job job) {
    long startNanos = loop.getMonotonicNanos();
    ByteBuffer sent = job.write().findBytes();
    FutureTask<@Nullable ProducedBatch> task =
        new FutureTask<>(
            () ->
                sent == null
                    ? null
                    : validator.validateBatch(job.image(), job.write().getShardId(), sent));
    workers.execute(
        () -> {
          task.run();
          loop.execute(() -> completeJob(task, startNanos));
        });
  }

  private void completeJob(Future<@Nullable ProducedBatch> task, long startNanos) {
    if (task.state() == Future.State.FAILED) {
      throw new IllegalStateException("the validation of a batch failed", task.exceptionNow());
    }
    ProducedBatch batch = task.resultNow();
    Duration elapsed = Duration.ofNanos(loop.getMonotonicNanos() - startNanos);
    Duration pause = batch == null ? Duration.ZERO : pauseFunction.apply(batch, elapsed);
    jobs.element().callback().accept(batch);
    if (pause.isZero()) {
      startNextJob();
    } else {
      loop.schedule(pause, this::startNextJob);
    }
  }

  private void startNextJob() {
    jobs.remove();
    if (!jobs.isEmpty()) {
      startJob(jobs.element());
    }
  }
}
