package io.onelog.replication;

/**
 * Tells whether a shard has so many writes that a {@link Replica#requestBulkFlush} combines
 * several.
 */
public final class BulkWriteDetector {
  private static final long WINDOW_NANOS = 100_000_000;

  /** Four writes per bulk flush, by default. */
  private static final long MAX_NANOS_PER_WRITE = 5_000_000;

  private long windowStartNanos;
  private long writeCount;
  private boolean wasRateHigh;

  public void countWrites(int count, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      wasRateHigh = writeCount * MAX_NANOS_PER_WRITE >= elapsedNanos;
      windowStartNanos = nowNanos;
      writeCount = 0;
    }
    writeCount += count;
  }

  /** Returns whether the rate was high in the previous window. */
  public boolean isRateHigh(long nowNanos) {
    return wasRateHigh && nowNanos - windowStartNanos < 2 * WINDOW_NANOS;
  }
}
