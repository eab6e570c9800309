package io.onelog.bench.report;

import io.onelog.bench.metrics.Histograms;
import io.onelog.bench.metrics.Latency;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Percentiles of one latency, rounded up by at most 1%. All are zero if {@code count} is. */
public record LatencySummary(
    long count, double p50Ms, double p90Ms, double p99Ms, double p999Ms, double maxMs) {
  public static final LatencySummary EMPTY = new LatencySummary(0, 0, 0, 0, 0, 0);

  private static final double MICROS_PER_MS = 1_000;

  /** Returns a summary for every {@link Latency}. */
  static Map<Latency, LatencySummary> summarizeAll(Histograms histograms) {
    Map<Latency, LatencySummary> summaries = new EnumMap<>(Latency.class);
    for (Latency latency : Latency.values()) {
      Histogram histogram = histograms.get(latency);
      summaries.put(
          latency,
          new LatencySummary(
              histogram.getTotalCount(),
              histogram.getValueAtPercentile(50) / MICROS_PER_MS,
              histogram.getValueAtPercentile(90) / MICROS_PER_MS,
              histogram.getValueAtPercentile(99) / MICROS_PER_MS,
              histogram.getValueAtPercentile(99.9) / MICROS_PER_MS,
              histogram.getMaxValue() / MICROS_PER_MS));
    }
    return summaries;
  }
}
