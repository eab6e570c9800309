package io.onelog.bench.report;

import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Formats the table that grows by one row per second during a run. */
public final class ProgressFormatter {
  public static final String HEADER =
      "second phase    readings/s consumed/s commands/s |  p99 ms: ack  command consumer"
          + " | disconnects connects | broker cores";

  private ProgressFormatter() {}

  /** Returns the row of {@code entry}, aligned with {@link #HEADER}. */
  public static String formatRow(Workload workload, Timeline.Entry entry) {
    return String.format(
        Locale.ROOT,
        "%6d %-8s %,10d %,10d %,10d | %12.1f %8.1f %8.1f | %,11d %,8d | %12.2f",
        entry.second() + 1,
        getPhase(workload, entry.second()),
        entry.getCount(Counter.READINGS_ACKNOWLEDGED),
        entry.getCount(Counter.READINGS_CONSUMED),
        entry.getCount(Counter.COMMANDS_RECEIVED),
        getP99Ms(entry, Latency.ACKNOWLEDGMENT),
        getP99Ms(entry, Latency.COMMAND),
        getP99Ms(entry, Latency.CONSUMER),
        entry.getCount(Counter.DISCONNECTS),
        entry.getCount(Counter.CONNECTS),
        Throughput.average(List.of(entry)).brokerCores());
  }

  private static String getPhase(Workload workload, int second) {
    if (second < workload.warmupSeconds()) {
      return "warm-up";
    }
    return second < workload.warmupSeconds() + workload.durationSeconds() ? "measure" : "drain";
  }

  private static double getP99Ms(Timeline.Entry entry, Latency latency) {
    return Objects.requireNonNull(entry.latencies().get(latency)).p99Ms();
  }
}
