package io.onelog.kafka.protocol;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.PacedQueue;
import io.onelog.core.loop.WorkBudget;
import io.onelog.stream.record.BatchCost;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Shares a loop among Kafka connections, so that those with little work never wait for the others.
 *
 * <p>A connection that has used up a task's {@link WorkBudget} continues in turn with the others
 * that have. A request or batch cannot be interrupted, so each <em>expensive</em> one is followed
 * by a proportional pause for the expensive work of all connections. See
 * journal/41-client-limits.md.
 */
public final class RequestScheduler {
  /** The work of decompressing the size of the largest uncompressed batch. */
  public static final int MIN_EXPENSIVE_UNITS = (2 << 20) / WorkBudget.BYTES_PER_UNIT;

  /** Leaves time for the other readers of a batch as well, each of which repeats the work. */
  private static final long PAUSE_NANOS_PER_UNIT = 16_000;

  /** The pause for the ordinary part of a batch, which leaves the loop about half of its time. */
  private static final long PAUSE_NANOS_PER_ORDINARY_UNIT = 1_000;

  /** Up to this ratio, a batch's work is in proportion to the bytes that its producer has sent. */
  private static final long MAX_ORDINARY_COMPRESSION_RATIO = 32;

  /** A longer time is a pause of the process, and not the cost of the work. */
  private static final long MAX_MEASURED_UNITS = 250_000;

  private final EventLoop loop;
  private final WorkBudget budget;
  private final PacedQueue busyConnections;
  private final PacedQueue expensiveConnections;
  private final Counter expensiveOperations;

  RequestScheduler(Environment environment) {
    loop = environment.loop();
    budget = environment.loop().getWorkBudget();
    busyConnections = new PacedQueue(environment.loop());
    expensiveConnections = new PacedQueue(environment.loop());
    expensiveOperations = environment.metrics().counter("onelog.kafka.expensive.operations");
  }

  public WorkBudget getBudget() {
    return budget;
  }

  /** Returns whether expensive work must wait for its turn. */
  public boolean isPacingExpensiveWork() {
    return expensiveConnections.isActive();
  }

  /**
   * Reports the {@code units} of one request, response or batch; returns whether it was expensive.
   */
  public boolean recordWork(long units) {
    return recordWork(units, 0);
  }

  /** The same for a batch that arrived as {@code sentBytes}. */
  public boolean recordWork(long units, int sentBytes) {
    if (units < MIN_EXPENSIVE_UNITS) {
      return false;
    }
    expensiveOperations.increment();
    long creditUnits = sentBytes * MAX_ORDINARY_COMPRESSION_RATIO / WorkBudget.BYTES_PER_UNIT;
    // At their cap, the charged units may be only half of the work.
    long ordinaryUnits =
        Math.min(units, units < BatchCost.MAX_UNITS ? creditUnits : creditUnits / 2);
    expensiveConnections.extendPause(
        Duration.ofNanos(
            ordinaryUnits * PAUSE_NANOS_PER_ORDINARY_UNIT
                + (units - ordinaryUnits) * PAUSE_NANOS_PER_UNIT));
    return true;
  }

  /**
   * Grants no further expensive turn until the result has been run. That also records the time by
   * which a slow CPU has exceeded the largest charge.
   */
  public Runnable extendExpensiveTurn() {
    long startNanos = loop.getMonotonicNanos();
    expensiveConnections.suspend();
    return () -> {
      long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(loop.getMonotonicNanos() - startNanos);
      recordWork(Math.min(elapsedMicros, MAX_MEASURED_UNITS) - BatchCost.MAX_UNITS);
      expensiveConnections.resume();
    };
  }

  void awaitTurn(boolean isExpensive, Runnable task) {
    (isExpensive ? expensiveConnections : busyConnections).addTask(task);
  }

  void cancelTurn(Runnable task) {
    busyConnections.removeTask(task);
    expensiveConnections.removeTask(task);
  }
}
