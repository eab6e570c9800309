package io.onelog.bench.report;

import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Histograms;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The result of a run; {@code --json} writes it unchanged.
 *
 * @param failedGates the labels of the latencies above their gate, "audit" if it is not clean, and
 *     "command expiry" if a command expired
 * @param throughput averaged over the seconds after the warm-up and before the drain
 * @param readingCosts by broker thread group, over the same seconds
 * @param latencies of all messages scheduled after the warm-up, however late they ended; an expired
 *     command counts with its expiry interval
 * @param histograms the same latencies in microseconds, in HdrHistogram's Base64 encoding
 * @param longestStallsMs by MQTT address, "reconnecting", "producers" or "dispatch"; also the
 *     longest wait of a command, by {@code Metrics.getCommandPath}
 * @param counts totals over set-up, warm-up, measurement and drain
 */
public record Report(
    RunPlan plan,
    AuditResult audit,
    List<String> failedGates,
    Throughput throughput,
    Map<String, ReadingCost> readingCosts,
    Map<Latency, LatencySummary> latencies,
    Map<Latency, String> histograms,
    Map<String, Double> longestStallsMs,
    Map<Counter, Long> counts,
    List<Timeline.Entry> timeline) {

  /** Derives the averages, percentiles and gates from the merged measurements. */
  public static Report create(
      RunPlan plan,
      AuditResult audit,
      Histograms histograms,
      Map<String, Double> longestStallsMs,
      Map<Counter, Long> counts,
      List<Timeline.Entry> timeline) {
    Workload workload = plan.workload();
    if (audit.expiredCommandCount() > 0) {
      histograms
          .get(Latency.COMMAND)
          .recordValueWithCount(
              TimeUnit.SECONDS.toMicros(workload.commandExpirySeconds()),
              audit.expiredCommandCount());
    }
    Map<Latency, LatencySummary> latencies = LatencySummary.summarizeAll(histograms);
    List<String> failedGates = new ArrayList<>();
    if (!audit.isClean()) {
      failedGates.add("audit");
    }
    if (audit.expiredCommandCount() > 0) {
      failedGates.add("command expiry");
    }
    latencies.forEach(
        (latency, summary) -> {
          boolean includesReconnects =
              workload.timesByConnection()
                  && (latency == Latency.ACKNOWLEDGMENT
                      || latency == Latency.COMMAND
                      || latency == Latency.OUTCOME);
          if (!includesReconnects && summary.p99Ms() > latency.getGateMs(workload.spansSites())) {
            failedGates.add(latency.getLabel());
          }
        });
    List<Timeline.Entry> measuredEntries =
        timeline.stream().skip(workload.warmupSeconds()).limit(workload.durationSeconds()).toList();
    return new Report(
        plan,
        audit,
        failedGates,
        Throughput.average(measuredEntries),
        ReadingCost.computeByGroup(measuredEntries),
        latencies,
        histograms.encode(),
        longestStallsMs,
        counts,
        timeline);
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }
}
