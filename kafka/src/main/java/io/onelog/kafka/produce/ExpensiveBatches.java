package io.onelog.kafka.produce;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.kafka.compression.StrictDecompressor;
import io.onelog.kafka.protocol.RequestScheduler;
import io.onelog.stream.record.BatchCost;
import io.onelog.stream.server.BatchProducer;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ProducedBatchValidator;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates the expensive batches of all I/O loops one at a time, each followed by a proportional
 * pause, because the node's readers of such a batch repeat its work. See
 * journal/41-client-limits.md.
 */
final class ExpensiveBatches {
  /** The pause for the ordinary part of a batch is about as long as its work. */
  private static final long PAUSE_NANOS_PER_ORDINARY_UNIT = 1_000;

  /** Up to this ratio, a batch's work is in proportion to the bytes that its producer has sent. */
  private static final long MAX_ORDINARY_COMPRESSION_RATIO = 32;

  /** A longer time is a pause of the process, and not the cost of the work. */
  private static final long MAX_MEASURED_UNITS = 250_000;

  private final EventLoop mainLoop;
  private final ValidationQueue queue;
  private final Counter expensiveOperations;

  ExpensiveBatches(Environment main, Executor workers, BatchProducer producer) {
    mainLoop = main.loop();
    ProducedBatchValidator validator =
        producer.createValidator(
            new StrictDecompressor(), new KafkaCompressor(), Integer.MAX_VALUE);
    queue = new ValidationQueue(mainLoop, workers, validator, this::computePause);
    expensiveOperations = RequestScheduler.getExpensiveCounter(main);
  }

  /** As {@link ValidationQueue#addJob}, from and with the callback on {@code callerLoop}. */
  void addJob(EventLoop callerLoop, ValidationQueue.Job job) {
    Consumer<@Nullable ProducedBatch> callback =
        batch -> callerLoop.execute(() -> job.callback().accept(batch));
    mainLoop.execute(
        () -> queue.addJob(new ValidationQueue.Job(job.image(), job.write(), callback)));
  }

  private Duration computePause(ProducedBatch batch, Duration elapsed) {
    long units = batch.workUnits();
    if (units < RequestScheduler.MIN_EXPENSIVE_UNITS) {
      return Duration.ZERO;
    }
    expensiveOperations.increment();
    long creditUnits =
        batch.sent().remaining() * MAX_ORDINARY_COMPRESSION_RATIO / WorkBudget.BYTES_PER_UNIT;
    // At their cap, the charged units may be only half of the work, and less on a slow CPU.
    long ordinaryUnits =
        Math.min(units, units < BatchCost.MAX_UNITS ? creditUnits : creditUnits / 2);
    long measuredUnits = Math.min(TimeUnit.MICROSECONDS.convert(elapsed), MAX_MEASURED_UNITS);
    long excessUnits = units - ordinaryUnits + Math.max(0, measuredUnits - BatchCost.MAX_UNITS);
    return Duration.ofNanos(
        ordinaryUnits * PAUSE_NANOS_PER_ORDINARY_UNIT
            + excessUnits * RequestScheduler.PAUSE_NANOS_PER_UNIT);
  }
}
