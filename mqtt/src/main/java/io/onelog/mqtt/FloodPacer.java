package io.onelog.mqtt;

import java.time.Duration;

/**
 * Makes the connections that publish far more than their share take turns at one common rate, which
 * the {@link CongestionMonitor} sets. See journal/2522-floods-and-reconnect-loops.md.
 *
 * <p>Each connection has a leaky bucket, kept as the time at which it is empty. A publish adds the
 * <em>fair gap</em> to it, and a full bucket costs one turn.
 */
final class FloodPacer {
  private static final int PUBLISHES_PER_TURN = 32;
  private static final int RESIDUAL_PUBLISH_COUNT = 8;

  /** A connection floods if it publishes this many times as often as the mean connection. */
  private static final int FLOOD_FACTOR = 64;

  /** Five publishes per second never count as a flood. */
  private static final long MAX_FAIR_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /** Far below the hold timeout, however many connections wait. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Floods together always get the other connections' rate divided by this. */
  private static final int MIN_RATE_DIVISOR = 2;

  private final CongestionMonitor congestion;
  private final TurnSchedule turns = new TurnSchedule();
  private long fairGapNanos;
  private long maxIntervalNanos;
  private long windowStartNanos;
  private long publishCount;
  private long turnCount;

  FloodPacer(CongestionMonitor congestion) {
    this.congestion = congestion;
  }

  /** Counts a publish, and returns the new value of its connection's {@code bucketEmptyNanos}. */
  long chargePublish(long bucketEmptyNanos, long nowNanos) {
    publishCount++;
    return Math.max(bucketEmptyNanos, nowNanos) + fairGapNanos;
  }

  /** Returns whether the connection is above its share while floods wait for their turns. */
  boolean isPaced(long bucketEmptyNanos, long nowNanos) {
    return turns.hasBacklog(nowNanos)
        && bucketEmptyNanos - nowNanos > RESIDUAL_PUBLISH_COUNT / 2 * fairGapNanos;
  }

  boolean isBucketFull(long bucketEmptyNanos, long nowNanos) {
    return fairGapNanos > 0
        && bucketEmptyNanos - nowNanos
            >= (RESIDUAL_PUBLISH_COUNT + PUBLISHES_PER_TURN) * fairGapNanos;
  }

  /** Returns the delay of a connection whose bucket is full. */
  long reserveTurn(long nowNanos) {
    turnCount++;
    long intervalNanos = congestion.chargeFloodTurn(nowNanos, turns.getRequestGapNanos(nowNanos));
    return turns.reserveTurn(nowNanos, Math.min(intervalNanos, maxIntervalNanos), MAX_DELAY_NANOS);
  }

  /** The bucket stays above the connection's share, so that the flood is still recognized. */
  long computeBucketAfterTurn(long turnNanos) {
    return turnNanos + RESIDUAL_PUBLISH_COUNT * fairGapNanos;
  }

  /** Measures the rates since the last call. */
  void updateRates(long nowNanos, int connectionCount) {
    long elapsedNanos = nowNanos - windowStartNanos;
    long gapNanos = elapsedNanos / Math.max(1, publishCount);
    fairGapNanos =
        connectionCount <= FLOOD_FACTOR
            ? 0
            : (long)
                Math.min(
                    (double) MAX_FAIR_GAP_NANOS,
                    (double) gapNanos * connectionCount / FLOOD_FACTOR);
    long ordinaryCount = Math.max(1, publishCount - turnCount * PUBLISHES_PER_TURN);
    maxIntervalNanos = elapsedNanos / ordinaryCount * PUBLISHES_PER_TURN * MIN_RATE_DIVISOR;
    windowStartNanos = nowNanos;
    publishCount = 0;
    turnCount = 0;
  }
}
