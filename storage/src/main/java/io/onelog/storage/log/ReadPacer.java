package io.onelog.storage.log;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The rate limit of one class of background reads. It grows while commits are fast and shrinks
 * while they are slow, whether the disk or the network is the cause. Its floor follows the rate of
 * live writes, so that a reader that is behind always gains. See journal/28-fleet-scale-layout.md.
 */
final class ReadPacer {
  static final double MIN_BYTES_PER_SECOND = 32 << 20;

  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.1;

  /** Applies while the latency is below half its limit. */
  private static final double FAST_INCREASE_FACTOR = 1.5;

  /**
   * The limit stays this near to the use, so that it binds when the demand returns. A reader that
   * alternates between reads and transfers pauses for the inverse of this share of its time.
   */
  private static final int MAX_LIMIT_PER_USE = 8;

  /** Reads may run this far ahead of the limit, so that an occasional one never pauses. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final int floorFactor;
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private long windowBytes;
  private long chargedUntilNanos = Long.MIN_VALUE;

  ReadPacer(int floorFactor) {
    this.floorFactor = floorFactor;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Returns the pause that keeps the reads so far within the limit. */
  Duration recordRead(long nowNanos, int byteCount) {
    windowBytes += byteCount;
    chargedUntilNanos =
        Math.max(chargedUntilNanos, nowNanos - BURST_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
    return Duration.ofNanos(Math.max(0, chargedUntilNanos - nowNanos));
  }

  /** Returns whether the current window of {@code seconds} has too few reads to affect commits. */
  boolean isIdle(double seconds) {
    return windowBytes / seconds < MIN_BYTES_PER_SECOND / 2;
  }

  /**
   * Ends a window of {@code seconds}.
   *
   * @param liveBytes the growth of the write-ahead log in the window
   * @param latencyRatio the window's mean commit latency divided by its limit
   */
  void adjustRate(double seconds, long liveBytes, double latencyRatio) {
    double usedBytesPerSecond = windowBytes / seconds;
    double target = DECREASE_FACTOR * Math.min(bytesPerSecond, 2 * usedBytesPerSecond);
    if (latencyRatio <= 1) {
      target = bytesPerSecond * (latencyRatio < 0.5 ? FAST_INCREASE_FACTOR : INCREASE_FACTOR);
    }
    double floorBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, floorFactor * liveBytes / seconds);
    double ceiling =
        Math.max(MAX_LIMIT_PER_USE * usedBytesPerSecond, DECREASE_FACTOR * bytesPerSecond);
    bytesPerSecond = Math.max(floorBytesPerSecond, Math.min(target, ceiling));
    windowBytes = 0;
  }
}
