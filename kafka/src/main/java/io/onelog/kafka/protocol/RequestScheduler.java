package io.onelog.kafka.protocol;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.PacedQueue;
import io.onelog.core.loop.WorkBudget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a loop among Kafka connections, so that those with little work never wait for the others.
 *
 * <p>A connection that has used up a task's {@link WorkBudget} continues in turn with the others
 * that have. A request cannot be interrupted, so each <em>expensive</em> one is followed by a
 * proportional pause for the expensive work of all of the node's connections. See
 * journal/41-client-limits.md.
 */
public final class RequestScheduler {
  /** The work of decompressing the size of the largest uncompressed batch. */
  public static final int MIN_EXPENSIVE_UNITS = (2 << 20) / WorkBudget.BYTES_PER_UNIT;

  /** The pause after each unit of expensive work. */
  public static final long PAUSE_NANOS_PER_UNIT = 16_000;

  private final EventLoop loop;
  private final WorkBudget budget;
  private final PacedQueue busyConnections;
  private final PacedQueue expensiveConnections;
  private final Counter expensiveOperations;

  private final AtomicLong nodePauseEndNanos;
  private long pauseEndNanos;

  /** The schedulers of a node share {@code nodePauseEndNanos}, so their pauses do not overlap. */
  RequestScheduler(Environment environment, AtomicLong nodePauseEndNanos) {
    this.nodePauseEndNanos = nodePauseEndNanos;
    loop = environment.loop();

    budget = environment.loop().getWorkBudget();
    busyConnections = new PacedQueue(environment.loop());
    expensiveConnections = new PacedQueue(environment.loop());
    expensiveOperations = getExpensiveCounter(environment);
  }

  public static Counter getExpensiveCounter(Environment environment) {
    return environment.metrics().counter("onelog.kafka.expensive.operations");
  }

  WorkBudget getBudget() {
    return budget;
  }

  /** Returns whether expensive work must wait for its turn. */
  boolean isPacingExpensiveWork() {
    return expensiveConnections.isActive();
  }

  /** Reports the {@code units} of one request or response; returns whether it was expensive. */
  boolean recordWork(long units) {
    if (units < MIN_EXPENSIVE_UNITS) {
      return false;
    }
    expensiveOperations.increment();
    long nowNanos = loop.getMonotonicNanos();
    long startNanos = Math.max(pauseEndNanos, nowNanos);
    pauseEndNanos =
        nodePauseEndNanos.updateAndGet(
            endNanos -> Math.max(endNanos, nowNanos) + units * PAUSE_NANOS_PER_UNIT);
    expensiveConnections.extendPause(Duration.ofNanos(pauseEndNanos - startNanos));
    return true;
  }

  void awaitTurn(boolean isExpensive, Runnable task) {
    (isExpensive ? expensiveConnections : busyConnections).addTask(task);
  }

  void cancelTurn(Runnable task) {
    busyConnections.removeTask(task);
    expensiveConnections.removeTask(task);
  }
}
