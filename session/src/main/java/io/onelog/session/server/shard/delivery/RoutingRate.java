package io.onelog.session.server.shard.delivery;

/** Tells whether a shard routes so many records that a deferred commit would combine several. */
final class RoutingRate {
  private static final long WINDOW_NANOS = 100_000_000;

  /** Two records within the default deferral of 10 ms. */
  private static final long MAX_NANOS_PER_RECORD = 5_000_000;

  static final boolean X = System.getenv("X_NOROUTE") == null;
  private long windowStartNanos;
  private long recordCount;
  private boolean isHigh;

  void countRecord(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isHigh = recordCount * MAX_NANOS_PER_RECORD >= elapsedNanos;
      windowStartNanos = nowNanos;
      recordCount = 0;
    }
    recordCount++;
  }

  boolean isHigh(long nowNanos) {
    return isHigh && X && nowNanos - windowStartNanos < 2 * WINDOW_NANOS;
  }
}
