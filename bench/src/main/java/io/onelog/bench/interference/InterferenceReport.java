package io.onelog.bench.interference;

import io.onelog.bench.metrics.Latency;
import io.onelog.bench.report.LatencySummary;
import io.onelog.bench.report.Report;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The outcomes of an interference's operations, and its effect on the cluster.
 *
 * @param failed the operations that were neither served nor refused with the protocol's error
 */
public record InterferenceReport(
    String name,
    int scale,
    Map<String, Long> served,
    Map<String, Long> refused,
    Map<String, Long> failed,
    ClusterObserver.Changes cluster) {

  /** Returns whether no operation failed, no leader was elected and no node exited. */
  public boolean wasTolerated() {
    return failed.isEmpty() && cluster.equals(ClusterObserver.Changes.NONE);
  }

  /** Returns the summary lines, with the command latency from {@code workloadReport}. */
  public String formatSummary(Report workloadReport) {
    LatencySummary commands =
        Objects.requireNonNull(workloadReport.latencies().get(Latency.COMMAND));
    return String.format(
        Locale.ROOT,
        "%nServed: %s%nRefused: %s%nFailed: %s%nInterference: %s at scale %d; command p99 %.1f ms,"
            + " max %.1f ms; %d shard elections, %d controller elections, %d node exits%n",
        formatCounts(served),
        formatCounts(refused),
        formatCounts(failed),
        name,
        scale,
        commands.p99Ms(),
        commands.maxMs(),
        cluster.shardElectionCount(),
        cluster.controllerElectionCount(),
        cluster.nodeExitCount());
  }

  private static String formatCounts(Map<String, Long> counts) {
    return counts.isEmpty()
        ? "none"
        : counts.entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%,d %s", entry.getValue(), entry.getKey()))
            .collect(Collectors.joining("; "));
  }
}
