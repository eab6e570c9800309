package io.onelog.transport.netty;

import java.time.Duration;

/**
 * Decides whether a loop is woken by its sockets, or polls them on a timer.
 *
 * <p>A wake-up costs both sides more than a reading does, so a loop uses the timer while events are
 * frequent enough to share one. The interval is a small fraction of a socket's mean time between
 * events. Clients that wait for each reply therefore lose almost none of their rate, and the
 * interval shrinks as the load rises. Polls fall on multiples of the interval, so that the loops of
 * a process poll together. See journal/51-virtual-loops.md.
 *
 * <p>A loop whose sockets each have an event only every few seconds finds cold caches at each poll,
 * and sends a frame to each storage node. It uses the longest interval. See
 * journal/2521-sparse-gateways.md.
 */
final class PollPacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MIN_EVENTS_PER_POLL = 2;
  private static final int MIN_POLLS_PER_SOCKET_EVENT = 32;
  private static final int MIN_LONGEST_POLLS_PER_SOCKET_EVENT = 256;

  /** The limit of the interval for sockets that are too busy for the longest one. */
  private static final long MAX_DENSE_INTERVAL_NANOS = Duration.ofMillis(6).toNanos();

  private final long minIntervalNanos;
  private final long maxIntervalNanos;
  private long intervalNanos;
  private long nextPollNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private long alignedPeriodNanos;
  private long alignedPhaseNanos;

  /** A zero {@code maxInterval} disables the timer. */
  PollPacer(Duration minInterval, Duration maxInterval) {
    maxIntervalNanos = maxInterval.toNanos();
    minIntervalNanos = Math.min(minInterval.toNanos(), maxIntervalNanos);
  }

  boolean isPollingOnTimer() {
    return intervalNanos > 0;
  }

  /** Returns whether events already wait so long that other loops' work may precede them. */
  boolean isDelayTolerant() {
    return intervalNanos > minIntervalNanos;
  }

  /** Requires {@link #isPollingOnTimer}. */
  long getNextPollNanos() {
    return nextPollNanos;
  }

  /** See {@link io.onelog.core.loop.EventLoop#alignPolls}. It applies after the next poll. */
  void alignPolls(long periodNanos, long phaseNanos) {
    alignedPeriodNanos = periodNanos;
    alignedPhaseNanos = periodNanos == 0 ? 0 : phaseNanos;
  }

  void recordPoll(long nowNanos, int eventCount, int socketCount) {
    windowEventCount += eventCount;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      intervalNanos =
          computeIntervalNanos(elapsedNanos / Math.max(1, windowEventCount), socketCount);
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
    if (isPollingOnTimer()) {
      nextPollNanos = findNextPollNanos(nowNanos);
    }
  }

  /** An interval that does not divide the period is cut short at the period's end. */
  private long findNextPollNanos(long nowNanos) {
    long periodNanos = alignedPeriodNanos == 0 ? intervalNanos : alignedPeriodNanos;
    long elapsedNanos = Math.floorMod(nowNanos - alignedPhaseNanos, periodNanos);
    return nowNanos
        + Math.min(intervalNanos - elapsedNanos % intervalNanos, periodNanos - elapsedNanos);
  }

  private long computeIntervalNanos(long nanosPerEvent, int socketCount) {
    double socketGapNanos = (double) nanosPerEvent * socketCount;
    long nanos = maxIntervalNanos;
    while (nanos > MAX_DENSE_INTERVAL_NANOS
        && nanos > socketGapNanos / MIN_LONGEST_POLLS_PER_SOCKET_EVENT) {
      nanos = nanos / 2 >= 2 * MAX_DENSE_INTERVAL_NANOS ? nanos / 2 : MAX_DENSE_INTERVAL_NANOS;
    }
    while (nanos > socketGapNanos / MIN_POLLS_PER_SOCKET_EVENT) {
      nanos /= 2;
    }
    nanos = Math.max(nanos, minIntervalNanos);
    return nanos > MIN_EVENTS_PER_POLL * nanosPerEvent ? nanos : 0;
  }
}
