package io.onelog.session.server.shard;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.server.state.EndedConnections;
import java.time.Duration;

/**
 * The time for which a session shard has been writable, in milliseconds. Its leader advances it by
 * the monotonic clock, and a new leader continues from the last logged value. It is therefore never
 * ahead of real time, and stops while no device could resume its session. See
 * journal/2001-session-clock.md.
 */
public final class SessionClock {
  /** A longer gap between two ticks is a pause of the process, which is an outage of the shard. */
  private static final long MAX_STEP_MS = 1000;

  private static final long MIN_LOGGING_PERIOD_MS = 1000;

  /** An idle shard logs the clock after 1% of its shortest running expiry interval. */
  private static final long LOGGING_MS_PER_EXPIRY_SECOND = 10;

  private final ClusterClock hostClock;
  private final EndedConnections logged;
  private final long maxStepMs;
  private long tickMs;
  private long tickMonotonicMs;
  private boolean isRunning;

  public SessionClock(
      ClusterClock hostClock, EndedConnections logged, Duration tickInterval, boolean isWritable) {
    this.hostClock = hostClock;
    this.logged = logged;
    maxStepMs = Math.max(MAX_STEP_MS, 2 * tickInterval.toMillis());
    tickMs = logged.getClockMillis();
    tickMonotonicMs = hostClock.getMonotonicMillis();
    isRunning = isWritable;
  }

  public long getMillis() {
    return computeMillis(hostClock.getMonotonicMillis());
  }

  /** Must be called at every tick. */
  void setRunning(boolean isWritable) {
    long monotonicMs = hostClock.getMonotonicMillis();
    tickMs = computeMillis(monotonicMs);
    tickMonotonicMs = monotonicMs;
    isRunning = isWritable;
  }

  /** Returns whether the clock runs, and an expiry interval depends on time that is not logged. */
  boolean hasUnloggedTime() {
    return isRunning
        && logged.getMinRunningExpirySeconds() > 0
        && getMillis() > logged.getClockMillis();
  }

  /** Returns whether that time needs an entry of its own. */
  boolean isLoggingDue() {
    long periodMs = logged.getMinRunningExpirySeconds() * LOGGING_MS_PER_EXPIRY_SECOND;
    return hasUnloggedTime()
        && getMillis() - logged.getClockMillis() >= Math.max(periodMs, MIN_LOGGING_PERIOD_MS);
  }

  private long computeMillis(long monotonicMs) {
    return tickMs + (isRunning ? Math.min(monotonicMs - tickMonotonicMs, maxStepMs) : 0);
  }
}
