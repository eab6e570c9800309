package io.onelog.mqtt;

import java.time.Duration;
import java.util.List;

/**
 * Paces floods of publishes, of new sessions and of reconnects by the commit latency of this
 * gateway's ordinary publishes. That latency includes every queue that a command also passes,
 * whether a loop, the network or a disk is saturated. See journal/47-flood-pacing.md.
 */
final class CongestionMonitor {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A window with a lower mean latency is never congested. */
  private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(12).toNanos();

  /** After this long without an ordinary publish, nothing is paced. */
  private static final long SAMPLE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Bulk work may raise the latency to this multiple of its baseline. */
  private static final double MAX_INFLATION = 1.5;

  /** A single publish may take this multiple of the limit of the mean. */
  private static final double TAIL_FACTOR = 2.5;

  private static final int BASELINE_WINDOW_COUNT = 256;

  private final PacingInterval mebibyteInterval =
      new PacingInterval(Duration.ofMillis(500), Duration.ofSeconds(2), false);
  private final PacingInterval sessionInterval =
      new PacingInterval(Duration.ofMillis(20), Duration.ofMillis(50), false);
  private final PacingInterval floodTurnInterval =
      new PacingInterval(Duration.ofMillis(8), Duration.ofMillis(64), true);
  private final PacingInterval reconnectInterval =
      new PacingInterval(Duration.ofMillis(20), Duration.ofMillis(200), false);
  private final List<PacingInterval> intervals =
      List.of(mebibyteInterval, sessionInterval, floodTurnInterval, reconnectInterval);

  /** The usual latency that no pacing can lower, such as that between distant zones. */
  private double baselineNanos;

  private long windowStartNanos;
  private long latencySumNanos;
  private long maxLatencyNanos;
  private int sampleCount;
  private long pacingEndNanos = Long.MIN_VALUE;

  /** Records the commit latency of a small publish whose connection has no bulk work pending. */
  void recordLatency(long nowNanos, long latencyNanos) {
    latencySumNanos += latencyNanos;
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
    sampleCount++;
    pacingEndNanos = nowNanos + SAMPLE_TIMEOUT_NANOS;
    endWindowIfDue(nowNanos);
  }

  /**
   * Records that one connection took {@code gapNanos} for a MiB of large publishes, and returns the
   * least time that it should have taken.
   */
  long chargeMebibyte(long nowNanos, long gapNanos) {
    return chargeWork(mebibyteInterval, nowNanos, gapNanos);
  }

  /** The same for a new session, which came {@code gapNanos} after the gateway's previous one. */
  long chargeNewSession(long nowNanos, long gapNanos) {
    return chargeWork(sessionInterval, nowNanos, gapNanos);
  }

  /** The same for a turn of the {@link FloodPacer}. */
  long chargeFloodTurn(long nowNanos, long gapNanos) {
    return chargeWork(floodTurnInterval, nowNanos, gapNanos);
  }

  /** The same for a CONNECT whose client id last had a brief connection. */
  long chargeReconnect(long nowNanos, long gapNanos) {
    return chargeWork(reconnectInterval, nowNanos, gapNanos);
  }

  private long chargeWork(PacingInterval interval, long nowNanos, long gapNanos) {
    endWindowIfDue(nowNanos);
    interval.recordWork(nowNanos, gapNanos);
    return nowNanos < pacingEndNanos ? interval.getNanos() : 0;
  }

  private void endWindowIfDue(long nowNanos) {
    double windowCount = (double) (nowNanos - windowStartNanos) / WINDOW_NANOS;
    if (windowCount < 1) {
      return;
    }
    double meanNanos = (double) latencySumNanos / Math.max(1, sampleCount);
    double limitNanos = Math.max((double) TARGET_LATENCY_NANOS, MAX_INFLATION * baselineNanos);
    boolean canReduceLoad =
        intervals.stream().anyMatch(interval -> interval.canReduceLoad(nowNanos));
    if (sampleCount > 0 && (!canReduceLoad || meanNanos < baselineNanos)) {
      // One election or pause must not count as the usual latency.
      baselineNanos +=
          (Math.min(meanNanos, 2 * limitNanos) - baselineNanos) / BASELINE_WINDOW_COUNT;
    }
    for (PacingInterval interval : intervals) {
      interval.adjustInterval(
          nowNanos,
          meanNanos > limitNanos,
          maxLatencyNanos > TAIL_FACTOR * limitNanos,
          windowCount);
    }
    windowStartNanos = nowNanos;
    latencySumNanos = 0;
    maxLatencyNanos = 0;
    sampleCount = 0;
  }
}
