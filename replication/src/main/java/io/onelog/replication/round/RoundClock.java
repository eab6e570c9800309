package io.onelog.replication.round;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when the commit rounds of a node's loops start. It is thread-safe.
 *
 * <p>A round starts at once while a token bucket allows it. Otherwise the node is <em>paced</em>,
 * and rounds start when the <em>round time</em> is a multiple of the interval. Every frame carries
 * its sender's round time, and a receiver that is behind advances to it. So the rounds of connected
 * nodes start within the least network delay of each other, and one sync can serve them all. A
 * wrong round time affects only that sharing.
 *
 * <p>Parameters and results whose names end in {@code Nanos} are monotonic times or durations.
 */
public final class RoundClock {
  /** The bucket holds the tokens that it gains in this time, which are 128 by default. */
  private static final long CAPACITY_NANOS = 51_200_000;

  /** A node stays paced for at most this long after its load has ended. */
  private static final long MAX_DEFICIT_NANOS = 50_000_000;

  /** A periodic flush that follows the previous one by more than this is not deferred. */
  private static final long MAX_PERIODIC_GAP_NANOS = 50_000_000;

  private final AtomicLong periodicRequestNanos = new AtomicLong(-MAX_PERIODIC_GAP_NANOS);
  private final long intervalNanos;
  private final long maxDeferredRoundCount;
  private final long nanosPerToken;
  private final AtomicLong roundTimeOffset = new AtomicLong();

  /** The time at which the bucket holds exactly zero tokens. */
  private final AtomicLong zeroTokensNanos = new AtomicLong(-CAPACITY_NANOS);

  public RoundClock(Duration interval, Duration maxDeferral, Duration tokenInterval) {
    nanosPerToken = tokenInterval.toNanos();
    intervalNanos = Math.max(1, interval.toNanos());
    maxDeferredRoundCount = Math.max(1, maxDeferral.toNanos() / intervalNanos);
  }

  public boolean isPaced(long nowNanos) {
    return zeroTokensNanos.get() > nowNanos;
  }

  /** Takes {@code tokenCount} tokens, even if the bucket has fewer. */
  public void takeTokens(long nowNanos, long tokenCount) {
    zeroTokensNanos.updateAndGet(
        zeroNanos ->
            Math.min(
                Math.max(zeroNanos, nowNanos - CAPACITY_NANOS) + tokenCount * nanosPerToken,
                nowNanos + MAX_DEFICIT_NANOS));
  }

  /**
   * Returns whether a periodic flush must wait although the node is not paced, because the previous
   * one was recent enough that others are likely to share its round.
   */
  public boolean recordPeriodicRequest(long nowNanos) {
    return !isPaced(nowNanos)
        && nowNanos - periodicRequestNanos.getAndSet(nowNanos) < MAX_PERIODIC_GAP_NANOS;
  }

  /** Returns the number of intervals, at least 1, that a flush may wait. */
  public long countRoundsWithin(long maxDelayNanos) {
    return Math.clamp(maxDelayNanos / intervalNanos, 1, maxDeferredRoundCount);
  }

  /**
   * Returns the start of the round that serves a request made at {@code requestNanos}.
   *
   * @param roundCount a paced node uses only the rounds whose number is a multiple of this
   */
  public long findRoundStart(long requestNanos, long roundCount) {
    return Math.clamp(
        zeroTokensNanos.get(), requestNanos, findPacedRoundStart(requestNanos, roundCount));
  }

  /**
   * As {@link #findRoundStart}, for a bulk flush. It takes every second round of the longest
   * deferral.
   */
  public long findBulkRoundStart(long requestNanos) {
    return findRoundStart(requestNanos, 2 * maxDeferredRoundCount);
  }

  /** Returns the start of the next round for work that all loops do about every {@code period}. */
  public long findPeriodicRoundStart(long nowNanos, Duration period) {
    return findPacedRoundStart(nowNanos, Math.max(1, period.toNanos() / intervalNanos));
  }

  /**
   * Returns the first start after {@code requestNanos} whose number is a multiple of {@code
   * roundCount}.
   */
  public long findPacedRoundStart(long requestNanos, long roundCount) {
    long periodNanos = roundCount * intervalNanos;
    return requestNanos + periodNanos - Math.floorMod(getRoundTime(requestNanos), periodNanos);
  }

  public long getRoundTime(long nowNanos) {
    return nowNanos + roundTimeOffset.get();
  }

  /** Advances the round time to {@code peerRoundTime}, if it is behind. */
  public void observeRoundTime(long nowNanos, long peerRoundTime) {
    long offset = roundTimeOffset.get();
    if (peerRoundTime - (nowNanos + offset) > 0) {
      roundTimeOffset.compareAndSet(offset, peerRoundTime - nowNanos);
    }
  }

  long getRoundNumber(long roundTime) {
    return Math.floorDiv(roundTime, intervalNanos);
  }

  public long getMaxDeferredRoundCount() {
    return maxDeferredRoundCount;
  }

  public long getIntervalNanos() {
    return intervalNanos;
  }
}
