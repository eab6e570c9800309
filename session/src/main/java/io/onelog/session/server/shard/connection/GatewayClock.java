package io.onelog.session.server.shard.connection;

import java.time.Duration;

/**
 * Converts a gateway's monotonic times to the leader's. The result is too late by the shortest
 * recent transit time, so one delayed batch does not affect it. Old samples are dropped because the
 * clocks drift.
 */
public final class GatewayClock {
  /** Spans more than one heartbeat. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(2).toNanos();

  private long windowEndNanos = Long.MIN_VALUE;
  private long minOffsetNanos = Long.MAX_VALUE;
  private long previousMinOffsetNanos = Long.MAX_VALUE;

  public void recordSample(long gatewayNanos, long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      previousMinOffsetNanos = minOffsetNanos;
      minOffsetNanos = Long.MAX_VALUE;
    }
    minOffsetNanos = Math.min(minOffsetNanos, nowNanos - gatewayNanos);
  }

  /** Requires an earlier {@link #recordSample}. */
  long toLeaderNanos(long gatewayNanos) {
    return gatewayNanos + Math.min(minOffsetNanos, previousMinOffsetNanos);
  }
}
