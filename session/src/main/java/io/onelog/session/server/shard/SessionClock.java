package io.onelog.session.server.shard;

import io.onelog.core.time.ClusterClock;
import io.onelog.session.server.state.EndedConnections;
import java.time.Duration;

/**
 * The time for which a session shard has been writable, in milliseconds. Its leader advances it by
 * the monotonic clock, and a new leader continues from the last logged value. It stops while no
 * device could resume its session, and while the cluster's clocks do not confirm its rate. See
 * journal/2001-session-clock.md.
 */
public final class SessionClock {
  /** A longer gap between two ticks is a pause of the process, which is an outage of the shard. */
  private static final long MAX_STEP_MS = 1000;

  /** Bounds the error that one monotonic clock with a wrong rate can cause. */
  private static final long MAX_LEAD_MS = 1500;

  /** Exceeds the drift that ticks and the delays of confirmations cause. */
  private static final long MAX_NORMAL_DRIFT_MS = 250;

  /** A gain of one part in this many is within the tolerance of a right clock. */
  private static final long DRIFT_TOLERANCE_DIVISOR = 500;

  private static final long MIN_LOGGING_PERIOD_MS = 1000;

  /** An idle shard logs the clock after 1% of its shortest running expiry interval. */
  private static final long LOGGING_MS_PER_EXPIRY_SECOND = 10;

  private final ClusterClock hostClock;
  private final EndedConnections logged;
  private final long maxStepMs;
  private long tickMs;
  private long tickMonotonicMs;
  private long tickUptimeMs;
  private boolean isRunning;

  /** How far this clock has run ahead of the uptime that a majority of clocks has confirmed. */
  private long leadMs;

  /** The lead just before the latest confirmation. */
  private long peakLeadMs;

  /** This clock at the latest confirmation, or -1 before the first. */
  private long confirmationMs = -1;

  /** What this clock has gained on the confirmed uptime, as of the latest confirmation. */
  private long driftMs;

  private long loggingLimitMs = Long.MAX_VALUE;

  public SessionClock(
      ClusterClock hostClock, EndedConnections logged, Duration tickInterval, boolean isWritable) {
    this.hostClock = hostClock;
    this.logged = logged;
    maxStepMs = Math.max(MAX_STEP_MS, 2 * tickInterval.toMillis());
    tickMs = logged.getClockMillis();
    tickMonotonicMs = hostClock.getMonotonicMillis();
    tickUptimeMs = hostClock.getAgreedUptimeMillis();
    isRunning = isWritable;
  }

  public long getMillis() {
    return computeMillis(hostClock.getMonotonicMillis());
  }

  /** Returns how much of the time so far may be due to a wrong rate, which is usually 0. */
  public long getUnconfirmedMillis() {
    return driftMs > MAX_NORMAL_DRIFT_MS ? Math.max(peakLeadMs, leadMs) : 0;
  }

  /** No value above {@code limitMs} is logged, so a new leader continues from at most that. */
  public void setLoggingLimit(long limitMs) {
    loggingLimitMs = limitMs;
  }

  long getLoggableMillis() {
    return Math.min(getMillis(), loggingLimitMs);
  }

  /** Must be called at every tick. */
  void setRunning(boolean isWritable) {
    long monotonicMs = hostClock.getMonotonicMillis();
    long stepMs = computeMillis(monotonicMs) - tickMs;
    long uptimeMs = hostClock.getAgreedUptimeMillis();
    long confirmedMs = Math.max(0, uptimeMs - tickUptimeMs);
    if (confirmedMs > 0) {
      // The next confirmation is as far away as the previous one.
      peakLeadMs = Math.max(leadMs + stepMs, 0);
      leadMs = peakLeadMs - confirmedMs;
      measureDrift(tickMs + stepMs, confirmedMs);
    } else if (hostClock.hasSeenAgreement()) {
      leadMs += stepMs;
    }
    tickMs += stepMs;
    tickUptimeMs = uptimeMs;
    tickMonotonicMs = monotonicMs;
    isRunning = isWritable;
  }

  /** Returns whether the clock runs, and an expiry interval depends on time that is not logged. */
  boolean hasUnloggedTime() {
    return isRunning
        && logged.getMinRunningExpirySeconds() > 0
        && getLoggableMillis() > logged.getClockMillis();
  }

  /** Returns whether that time needs an entry of its own. */
  boolean isLoggingDue() {
    long periodMs = logged.getMinRunningExpirySeconds() * LOGGING_MS_PER_EXPIRY_SECOND;
    return hasUnloggedTime()
        && getLoggableMillis() - logged.getClockMillis()
            >= Math.max(periodMs, MIN_LOGGING_PERIOD_MS);
  }

  private void measureDrift(long clockMs, long confirmedMs) {
    if (confirmationMs >= 0) {
      long gainMs = clockMs - confirmationMs - confirmedMs;
      driftMs = Math.max(0, driftMs + gainMs - Math.ceilDiv(confirmedMs, DRIFT_TOLERANCE_DIVISOR));
    }
    confirmationMs = clockMs;
  }

  private long computeMillis(long monotonicMs) {
    long limitMs = isRunning ? Math.min(maxStepMs, MAX_LEAD_MS - leadMs) : 0;
    return tickMs + Math.min(monotonicMs - tickMonotonicMs, limitMs);
  }
}
