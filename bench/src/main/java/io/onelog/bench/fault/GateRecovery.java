package io.onelog.bench.fault;

import io.onelog.bench.metrics.Latency;
import io.onelog.bench.report.LatencySummary;
import io.onelog.bench.report.Report;
import io.onelog.bench.report.Timeline;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Finds the seconds in which a gate is missed, during a fault and after it. */
final class GateRecovery {
  private static final List<Latency> LATENCIES =
      List.of(Latency.ACKNOWLEDGMENT, Latency.COMMAND, Latency.CONSUMER);

  private GateRecovery() {}

  /** The times count from the start of the warm-up. */
  static String formatSummary(Report report, long faultStartNanos, long faultEndNanos) {
    Workload workload = report.plan().workload();
    int startSecond = (int) TimeUnit.NANOSECONDS.toSeconds(faultStartNanos);
    int endSecond = (int) TimeUnit.NANOSECONDS.toSeconds(faultEndNanos);
    int lastSecond = (int) TimeUnit.NANOSECONDS.toSeconds(workload.getEndNanos());
    String text = "Seconds outside a gate: ";
    if (endSecond > startSecond + 1) {
      return text
          + "during the fault "
          + formatPeriod(report, startSecond, endSecond)
          + "; after it "
          + formatPeriod(report, endSecond, lastSecond);
    }
    return text + formatPeriod(report, startSecond, lastSecond);
  }

  private static String formatPeriod(Report report, int startSecond, int endSecond) {
    List<String> parts = new ArrayList<>();
    for (Latency latency : LATENCIES) {
      int gateMs = latency.getGateMs(report.plan().workload().spansSites());
      if (report.latencies().getOrDefault(latency, LatencySummary.EMPTY).count() == 0) {
        continue;
      }
      int missedCount = 0;
      int lastMissedSecond = 0;
      double maxP99Ms = 0;
      for (Timeline.Entry entry : report.timeline()) {
        LatencySummary summary = entry.latencies().getOrDefault(latency, LatencySummary.EMPTY);
        if (entry.second() >= startSecond && entry.second() < endSecond) {
          maxP99Ms = Math.max(maxP99Ms, summary.p99Ms());
          if (summary.count() == 0 || summary.p99Ms() > gateMs) {
            missedCount++;
            lastMissedSecond = entry.second() - startSecond + 1;
          }
        }
      }
      parts.add(
          "%s %d of %d (%sworst p99 %d ms)"
              .formatted(
                  latency.getLabel(),
                  missedCount,
                  endSecond - startSecond,
                  missedCount == 0 ? "" : "until " + lastMissedSecond + " s, ",
                  Math.round(maxP99Ms)));
    }
    return String.join(", ", parts);
  }
}
