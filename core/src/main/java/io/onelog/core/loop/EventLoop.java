package io.onelog.core.loop;

import io.onelog.core.time.ClusterClock;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A single thread with a clock and a random source. Only {@link #execute} and {@link #getClock} may
 * be called from other threads. An exception that escapes a task stops the node.
 */
public interface EventLoop {
  /**
   * Returns a non-negative time that never decreases and keeps running while the process is paused.
   */
  long getMonotonicNanos();

  /**
   * Returns {@link #getMonotonicNanos} as of some moment of the current cycle. A loop with a real
   * clock returns the start of the cycle, and does not read the clock.
   */
  default long getCycleNanos() {
    return getMonotonicNanos();
  }

  /** Returns the process's cluster time, which all of its loops share. */
  ClusterClock getClock();

  RandomGenerator getRandom();

  /** Runs {@code task} after the current I/O cycle, in submission order. */
  void execute(Runnable task);

  /**
   * Runs {@code task} after every loop that shares this loop's thread has run its current cycle,
   * and before any backlog. It suits one system call for the work of all those loops.
   */
  default void executeAfterAllCycles(Runnable task) {
    execute(task);
  }

  /** Returns the budget of the running task. It is the same object for the life of the loop. */
  WorkBudget getWorkBudget();

  /**
   * Announces that this node's load is about to jump, as in a failover. Loops that share a thread
   * then separate without waiting for a measurement.
   */
  default void prepareForBurst() {}

  /**
   * Makes a loop that polls its sockets on a timer do so when {@link #getMonotonicNanos} modulo
   * {@code periodNanos} is {@code phaseNanos}, and no less often than before. A {@code periodNanos}
   * of 0 ends that.
   */
  default void alignPolls(long periodNanos, long phaseNanos) {}

  /**
   * Runs {@code task}, in submission order, after the loop has served its sockets and timers again.
   * The task starts with some budget left, but not necessarily all of it.
   */
  void executeInNextCycle(Runnable task);

  /** Runs {@code task} once, no earlier than {@code delay} from now. */
  Cancellable schedule(Duration delay, Runnable task);

  /** Runs {@code task} repeatedly, with {@code interval} before the first run and between runs. */
  default Cancellable schedulePeriodic(Duration interval, Runnable task) {
    return new PeriodicTimer(this, interval, task);
  }
}
