package io.onelog.mqtt;

/** Spaces out the turns of clients that share one rate, in the order of their requests. */
final class TurnSchedule {
  /** This many turns in a row are not delayed. */
  private static final int BURST_TURN_COUNT = 8;

  private long nextTurnNanos;
  private long lastRequestNanos;

  /** Returns the time since the last call of {@link #reserveTurn}. */
  long getRequestGapNanos(long nowNanos) {
    return nowNanos - lastRequestNanos;
  }

  boolean hasBacklog(long nowNanos) {
    return nextTurnNanos > nowNanos;
  }

  /** Returns the delay until the caller's turn, which is at most {@code maxDelayNanos}. */
  long reserveTurn(long nowNanos, long intervalNanos, long maxDelayNanos) {
    lastRequestNanos = nowNanos;
    long turnNanos =
        intervalNanos == 0
            ? nowNanos
            : Math.clamp(
                nextTurnNanos,
                nowNanos - BURST_TURN_COUNT * intervalNanos,
                nowNanos + maxDelayNanos);
    nextTurnNanos = turnNanos + intervalNanos;
    return Math.max(0, turnNanos - nowNanos);
  }
}
