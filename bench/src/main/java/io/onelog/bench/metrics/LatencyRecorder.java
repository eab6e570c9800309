package io.onelog.bench.metrics;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/** Records one latency from one thread, while the control thread collects the values. */
public final class LatencyRecorder {
  private final Latency latency;
  private final long warmupNanos;
  private final Interval warmup = new Interval();
  private final Interval measured = new Interval();

  private final class Interval {
    private final SingleWriterRecorder recorder =
        new SingleWriterRecorder(Histograms.SIGNIFICANT_DIGITS);
    private @Nullable Histogram recycled;

    void drainInto(Histograms... targets) {
      Histogram values = recorder.getIntervalHistogram(recycled);
      for (Histograms target : targets) {
        target.get(latency).add(values);
      }
      recycled = values;
    }
  }

  LatencyRecorder(Latency latency, long warmupNanos) {
    this.latency = latency;
    this.warmupNanos = warmupNanos;
  }

  /** Records a message that was scheduled at {@code dueNanos} and ended at {@code nowNanos}. */
  public void recordLatency(long dueNanos, long nowNanos) {
    Interval interval = dueNanos < warmupNanos ? warmup : measured;
    // The clocks of two machines can differ by more than a short latency.
    interval.recorder.recordValue(Math.max(0, nowNanos - dueNanos) / 1_000);
  }

  /** Moves new values to {@code second}, and those scheduled after the warm-up to {@code run}. */
  void drainInto(Histograms second, Histograms run) {
    warmup.drainInto(second);
    measured.drainInto(second, run);
  }
}
