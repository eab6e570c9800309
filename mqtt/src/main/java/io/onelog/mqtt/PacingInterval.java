package io.onelog.mqtt;

import java.time.Duration;

/**
 * The least time per unit of one kind of bulk work. It grows while ordinary publishes are slow, and
 * shrinks while they are fast. {@link CongestionMonitor} adjusts it.
 */
final class PacingInterval {
  private static final double INCREASE_FACTOR = 1.5;
  private static final double DECREASE_FACTOR = 0.85;

  /** With this, about one window in twenty is congested, instead of one in three. */
  private static final double SLOW_DECREASE_FACTOR = 0.98;

  /** The ratio of the longest interval to the shortest, which is too short to delay anything. */
  private static final int RANGE = 1000;

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final double initialNanos;
  private final double maxNanos;
  private final boolean protectsTail;
  private double intervalNanos;
  private boolean hasMetCongestion;
  private long activeUntilNanos = Long.MIN_VALUE;

  /**
   * Work starts at {@code initial}, because its effect on latency shows only afterwards.
   *
   * @param protectsTail whether one slow publish counts as congestion, and the interval shrinks
   *     slowly once it has met any
   */
  PacingInterval(Duration initial, Duration max, boolean protectsTail) {
    this.protectsTail = protectsTail;
    initialNanos = (double) initial.toNanos();
    maxNanos = (double) max.toNanos();
    intervalNanos = initialNanos;
  }

  long getNanos() {
    return (long) intervalNanos;
  }

  /** Records a unit of work that came {@code gapNanos} after the previous one. */
  void recordWork(long nowNanos, long gapNanos) {
    if (gapNanos < 2 * Math.max(initialNanos, intervalNanos)) {
      activeUntilNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    }
  }

  /** Returns whether a longer interval could lower the latency. */
  boolean canReduceLoad(long nowNanos) {
    return nowNanos < activeUntilNanos && intervalNanos < maxNanos;
  }

  /** Applies the latency that was measured during the last {@code windowCount} windows. */
  void adjustInterval(long nowNanos, boolean isMeanHigh, boolean isTailHigh, double windowCount) {
    if (nowNanos >= activeUntilNanos) {
      hasMetCongestion = false;
      intervalNanos = initialNanos;
      return;
    }
    boolean isCongested = isMeanHigh || (protectsTail && isTailHigh);
    hasMetCongestion |= isCongested;
    double decrease = protectsTail && hasMetCongestion ? SLOW_DECREASE_FACTOR : DECREASE_FACTOR;
    double factor = isCongested ? INCREASE_FACTOR : StrictMath.pow(decrease, windowCount);
    intervalNanos = Math.clamp(intervalNanos * factor, maxNanos / RANGE, maxNanos);
  }
}
