package io.onelog.testkit;

import io.onelog.core.loop.WorkBudget;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * The seeded event queue and clock of a simulated cluster. Exceptions from events reach the caller.
 */
public final class Simulator {
  private static final long START_NANOS = Duration.ofHours(1).toNanos();

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private long nowNanos = START_NANOS;
  private long eventCount;
  private int workLimit = WorkBudget.DEFAULT_LIMIT;

  public Simulator(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this);
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of events scheduled so far; two runs of one seed agree on it. */
  public long getEventCount() {
    return eventCount;
  }

  /** Sets the {@link WorkBudget} of processes that start later. A small one makes them yield. */
  public void setWorkLimit(int workLimit) {
    this.workLimit = workLimit;
  }

  int getWorkLimit() {
    return workLimit;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the host called {@code name}, creating it with an empty disk on first use. */
  public SimulatedHost getHost(String name) {
    return hosts.computeIfAbsent(name, _ -> new SimulatedHost(this, name));
  }

  /** Runs {@code action} after {@code delay}, outside any process. */
  public void schedule(Duration delay, Runnable action) {
    scheduleAt(nowNanos + delay.toNanos(), action);
  }

  void scheduleAt(long timeNanos, Runnable action) {
    events.add(new Event(Math.max(timeNanos, nowNanos), eventCount++, action));
  }

  /** Runs every event that is due within {@code duration}. */
  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs events until {@code condition} holds, and throws {@link AssertionError} after {@code
   * timeout}.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "condition did not hold within timeout=" + timeout + " of simulated time");
    }
  }

  /**
   * Runs events until {@code condition} holds or {@code timeout} passes, and returns whether it
   * held.
   */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    return true;
  }
}
