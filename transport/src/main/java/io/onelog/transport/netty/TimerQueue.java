package io.onelog.transport.netty;

import io.onelog.core.loop.Cancellable;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The timers of one loop. A long timer may be slightly late, so that it shares a wake-up. */
final class TimerQueue {
  private static final long MIN_DELAY_WITH_SLACK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SLACK_NANOS = Duration.ofMillis(3).toNanos();

  /** Exceeds the default interval of the slowest polls, so that long timers run with those. */
  private static final long POLLING_SLACK_NANOS = Duration.ofMillis(17).toNanos();

  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

  private final class Timer implements Cancellable, Comparable<Timer> {
    final long deadlineNanos;
    final long sequence = nextSequence++;
    final NavigableSet<Timer> owner;
    final Runnable task;

    Timer(long deadlineNanos, NavigableSet<Timer> owner, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.owner = owner;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (owner.remove(this)) {
        updateDeadlines();
      }
    }

    @Override
    public int compareTo(Timer other) {
      return deadlineNanos != other.deadlineNanos
          ? Long.compare(deadlineNanos, other.deadlineNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final NavigableSet<Timer> shortTimers = new TreeSet<>();
  private final NavigableSet<Timer> longTimers = new TreeSet<>();
  private long shortDeadlineNanos = Long.MAX_VALUE;
  private long longDeadlineNanos = Long.MAX_VALUE;
  private long nextSequence;

  Cancellable addTimer(long nowNanos, long delayNanos, Runnable task) {
    Timer timer =
        new Timer(
            nowNanos + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS),
            delayNanos < MIN_DELAY_WITH_SLACK_NANOS ? shortTimers : longTimers,
            task);
    timer.owner.add(timer);
    updateDeadlines();
    return timer;
  }

  /**
   * Returns the latest time at which the loop must run again.
   *
   * @param isThreadPolling whether the loop's thread wakes periodically to poll sockets
   */
  long getWakeUpNanos(boolean isThreadPolling) {
    long slackNanos = isThreadPolling ? POLLING_SLACK_NANOS : SLACK_NANOS;
    return Math.min(shortDeadlineNanos - slackNanos, longDeadlineNanos) + slackNanos;
  }

  boolean hasDueTask(long nowNanos) {
    return Math.min(shortDeadlineNanos, longDeadlineNanos) <= nowNanos;
  }

  /** Removes and returns the earliest task that is due, or returns null. */
  @Nullable Runnable pollDueTask(long nowNanos) {
    if (!hasDueTask(nowNanos)) {
      return null;
    }
    Timer timer = (shortDeadlineNanos < longDeadlineNanos ? shortTimers : longTimers).removeFirst();
    updateDeadlines();
    return timer.task;
  }

  private void updateDeadlines() {
    shortDeadlineNanos = shortTimers.isEmpty() ? Long.MAX_VALUE : shortTimers.first().deadlineNanos;
    longDeadlineNanos = longTimers.isEmpty() ? Long.MAX_VALUE : longTimers.first().deadlineNanos;
  }
}
