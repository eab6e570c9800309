package io.onelog.transport.netty;

import java.time.Duration;

/**
 * Decides how long a busy loop sleeps before it polls again.
 *
 * <p>A loop that blocks in the kernel is woken by every packet, and a wake-up costs both sides more
 * than a reading does. A loop that sleeps on a timer is woken by nothing, and then handles all that
 * has arrived. That adds up to one interval of latency per hop, so it is done only while events are
 * frequent enough to share a wake-up. See journal/17-steady-state-cpu.md.
 */
final class PollPacer {
  private static final int INTERVALS_PER_WINDOW = 64;
  private static final int MIN_EVENTS_PER_INTERVAL = 2;

  private long intervalNanos;
  private long pollStartNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private boolean busy;

  /** A zero {@code interval} disables pacing. */
  PollPacer(Duration interval) {
    setInterval(interval);
  }

  void setInterval(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  /** Returns the time to sleep before the next poll; zero or less for none. */
  long getDelayNanos(long nowNanos) {
    return busy ? pollStartNanos + intervalNanos - nowNanos : 0;
  }

  /** Records a poll that began at {@code startNanos} and handled {@code eventCount} events. */
  void recordPoll(long startNanos, int eventCount) {
    pollStartNanos = startNanos;
    windowEventCount += eventCount;
    long elapsedNanos = startNanos - windowStartNanos;
    if (elapsedNanos >= INTERVALS_PER_WINDOW * intervalNanos) {
      busy = windowEventCount * intervalNanos > MIN_EVENTS_PER_INTERVAL * elapsedNanos;
      windowStartNanos = startNanos;
      windowEventCount = 0;
    }
  }
}
