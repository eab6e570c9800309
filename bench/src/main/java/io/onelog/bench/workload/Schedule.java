package io.onelog.bench.workload;

import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;

/**
 * The open-loop send times of one flow, as elapsed nanoseconds of the run. Immutable.
 *
 * <p>Message {@code sequence} of a device is due at {@code phase + sequence * period}. The period
 * follows from the device's rank and the phase is pseudo-random. A backlog is therefore just a
 * count, and a receiver computes latency without a timestamp in the payload.
 *
 * <p>A ramp stretches the first {@code rampNanos / 2} of that schedule to {@code rampNanos}.
 */
public final class Schedule {
  /** A prime above any device count, so that multiplication by it permutes the indexes. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private static final double MAX_PERIOD_NANOS = 1e18;

  private final int deviceCount;
  private final long rampNanos;
  private final long endNanos;
  private final IntToDoubleFunction relativePeriods;
  private final double shortestPeriodNanos;
  private final long phaseLimitNanos;
  private final long seed;

  /** {@code relativePeriods} maps a rank to its period, which is infinite for no messages. */
  Schedule(
      Workload workload,
      long rate,
      IntToDoubleFunction relativePeriods,
      long phaseLimitNanos,
      int seed) {
    this.deviceCount = workload.deviceCount();
    this.rampNanos = TimeUnit.SECONDS.toNanos(workload.rampSeconds());
    this.endNanos = rate == 0 ? 0 : workload.getEndNanos() - rampNanos / 2;
    this.relativePeriods = relativePeriods;
    this.phaseLimitNanos = phaseLimitNanos;
    this.seed = Hashing.mixBits(seed);
    double totalWeight = 0;
    for (int rank = 0; rank < deviceCount; rank++) {
      totalWeight += 1 / getRelativePeriod(rank);
    }
    this.shortestPeriodNanos = 1e9 * totalWeight / Math.max(rate, 1);
  }

  /** Returns 0 for the busiest device. Adjacent ranks are far apart, and so on other workers. */
  static int getRank(int device, int deviceCount) {
    return (int) (device * RANK_MULTIPLIER % deviceCount);
  }

  public long getDueNanos(int device, int sequence) {
    long periodNanos = getPeriodNanos(device);
    long steadyNanos = getPhaseNanos(device, periodNanos) + sequence * periodNanos;
    return steadyNanos < rampNanos / 2
        ? (long) Math.sqrt(2.0 * rampNanos * steadyNanos)
        : steadyNanos + rampNanos / 2;
  }

  /** Returns the number of messages of {@code device} in the whole run. */
  public int getMessageCount(int device) {
    long periodNanos = getPeriodNanos(device);
    if (periodNanos >= MAX_PERIOD_NANOS) {
      return 0;
    }
    long activeNanos = Math.max(0, endNanos - getPhaseNanos(device, periodNanos));
    return Math.toIntExact(Math.ceilDiv(activeNanos, periodNanos));
  }

  private long getPeriodNanos(int device) {
    double periodNanos = shortestPeriodNanos * getRelativePeriod(getRank(device, deviceCount));
    return (long) Math.clamp(periodNanos, 1, MAX_PERIOD_NANOS);
  }

  private long getPhaseNanos(int device, long periodNanos) {
    return Math.floorMod(Hashing.mixBits(seed + device), Math.min(periodNanos, phaseLimitNanos));
  }

  private double getRelativePeriod(int rank) {
    return relativePeriods.applyAsDouble(rank);
  }
}
