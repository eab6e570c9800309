package io.onelog.replication.leader;

import io.onelog.replication.context.ReplicationContext;
import java.time.Duration;

/**
 * Measures a replica's lag in time: the age of a marker on the leader's log end, which moves when
 * the follower reaches it. Under load a follower is never at the very end, but it keeps reaching
 * the marker.
 */
final class LagTracker {
  /** A follower is tracking within this fraction of the lag that removes it, for hysteresis. */
  private static final int TRACKING_LAG_DIVISOR = 4;

  private final ReplicationContext context;
  private long markerIndex;
  private long markedAtNanos;
  private long trackingSinceNanos;

  LagTracker(ReplicationContext context) {
    this.context = context;
    this.markedAtNanos = context.getTickNanos();
    this.trackingSinceNanos = markedAtNanos;
  }

  /** Records the progress of a follower on the live lane. */
  void recordProgress(long durableIndex, long leaderLastIndex) {
    long nowNanos = context.getTickNanos();
    long maxLagNanos = context.getTimeouts().maxLag().toNanos();
    if (nowNanos - markedAtNanos > maxLagNanos / TRACKING_LAG_DIVISOR) {
      restartTracking();
    }
    if (durableIndex >= markerIndex) {
      markerIndex = leaderLastIndex;
      markedAtNanos = nowNanos;
    }
  }

  void restartTracking() {
    trackingSinceNanos = context.getTickNanos();
  }

  boolean isLagging() {
    return context.hasElapsed(markedAtNanos, context.getTimeouts().maxLag());
  }

  boolean hasTrackedFor(Duration duration) {
    return context.hasElapsed(trackingSinceNanos, duration);
  }
}
