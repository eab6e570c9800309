package io.onelog.stream.client;

/**
 * Derives the delays of batching from the typical gap between two publishes of one connection.
 *
 * <p>A delay is a small fraction of that gap. A client that waits for each acknowledgment has a gap
 * of one round trip, so its delays vanish, and all delays shrink as the load rises. The typical gap
 * is a geometric mean over recent publishes, so neither idle connections nor a few long gaps hide a
 * fast publisher. See journal/56-reading-path.md.
 */
final class BatchingDelays {
  /** The publishes of one socket read have a gap of 0, which has no logarithm. */
  private static final long MIN_GAP_NANOS = 100_000;

  private static final int AVERAGED_PUBLISH_COUNT = 64;
  private static final int FLUSH_DELAYS_PER_GAP = 16;

  /** A loop with many connections already polls on a timer, so frames wait only for slow meters. */
  private static final int SEND_INTERVALS_PER_GAP = 1024;

  /** A shorter interval would save less than its timer costs. */
  private static final long MIN_SEND_INTERVAL_NANOS = 2_000_000;

  /** The bits of a positive float are a piecewise linear approximation of its logarithm. */
  private int meanGapBits = Float.floatToRawIntBits((float) MIN_GAP_NANOS);

  void recordGap(long gapNanos) {
    int gapBits = Float.floatToRawIntBits((float) Math.max(gapNanos, MIN_GAP_NANOS));
    meanGapBits += (gapBits - meanGapBits) / AVERAGED_PUBLISH_COUNT;
  }

  /** Returns how long a leader may wait to merge operations into one entry. */
  long getFlushDelayNanos() {
    return getMeanGapNanos() / FLUSH_DELAYS_PER_GAP;
  }

  /**
   * Returns the least time between two frames to one endpoint, which is at most {@code maxNanos}.
   */
  long getSendIntervalNanos(long maxNanos) {
    long intervalNanos = getMeanGapNanos() / SEND_INTERVALS_PER_GAP;
    return intervalNanos < MIN_SEND_INTERVAL_NANOS ? 0 : Math.min(intervalNanos, maxNanos);
  }

  long getMeanGapNanos() {
    return (long) Float.intBitsToFloat(meanGapBits);
  }
}
