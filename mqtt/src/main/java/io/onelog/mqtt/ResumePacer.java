package io.onelog.mqtt;

import java.time.Duration;

/**
 * Paces connects while this gateway's publishes wait and its devices time out. A device that
 * resumed then would add its backlog, time out as well, and take a connected device along. Devices
 * that do not time out are never paced, because they get no command until they have resumed. See
 * journal/2840-congestion-collapse.md.
 */
final class ResumePacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A window is backlogged if most publishes took longer. One slow leader does not cause that. */
  private static final long MAX_LATENCY_NANOS = Duration.ofMillis(400).toNanos();

  /** A client that leaves after a shorter wait has not timed out. */
  private static final long MIN_CLIENT_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** Pacing is possible for this long after a client's timeout. */
  private static final long PACING_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  /** Also the time for which unused turns are saved, which exceeds a gateway's poll interval. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** The factor on the interval for each window that is not backlogged. */
  private static final double DECAY = 0.9;

  private long pacingEndNanos = Long.MIN_VALUE;
  private long windowStartNanos;
  private int slowCount;
  private int fastCount;
  private long intervalNanos;
  private long nextTurnNanos = Long.MIN_VALUE;

  /** Records that a client has closed its socket after waiting {@code waitNanos} for a reply. */
  void recordClientClose(long nowNanos, long waitNanos) {
    if (waitNanos >= MIN_CLIENT_TIMEOUT_NANOS) {
      pacingEndNanos = nowNanos + PACING_PERIOD_NANOS;
    }
  }

  void recordLatency(long nowNanos, long latencyNanos) {
    endWindowIfDue(nowNanos);
    if (latencyNanos > MAX_LATENCY_NANOS) {
      slowCount++;
    } else {
      fastCount++;
    }
  }

  /** Returns the earliest time of the next connect. */
  long getNextTurnNanos() {
    return nextTurnNanos;
  }

  void takeTurn(long nowNanos) {
    endWindowIfDue(nowNanos);
    nextTurnNanos = Math.max(nextTurnNanos, nowNanos - MAX_INTERVAL_NANOS) + intervalNanos;
  }

  private void endWindowIfDue(long nowNanos) {
    double windowCount = (double) (nowNanos - windowStartNanos) / WINDOW_NANOS;
    if (windowCount < 1) {
      return;
    }
    if (nowNanos >= pacingEndNanos) {
      intervalNanos = 0;
    } else if (slowCount > fastCount) {
      intervalNanos = Math.clamp(2 * intervalNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    } else {
      intervalNanos = (long) (intervalNanos * Math.pow(DECAY, windowCount));
    }
    windowStartNanos = nowNanos;
    slowCount = 0;
    fastCount = 0;
  }
}
