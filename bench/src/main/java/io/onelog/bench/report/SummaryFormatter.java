package io.onelog.bench.report;

import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.workload.PayloadFormat;
import io.onelog.bench.workload.Workload;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/** Formats a report for a terminal. The last line holds the main figures, for scripts. */
public final class SummaryFormatter {
  private static final double BYTES_PER_GIB = 1 << 30;

  private final Report report;
  private final Formatter output = new Formatter(Locale.ROOT);

  private SummaryFormatter(Report report) {
    this.report = report;
  }

  /** Returns the summary, which ends with a line separator. */
  public static String format(Report report) {
    return format(report, BrokerActivity.summarize(List.of()));
  }

  /** As {@link #format(Report)}, with the tables of {@code activity}. */
  public static String format(Report report, BrokerActivity activity) {
    SummaryFormatter formatter = new SummaryFormatter(report);
    formatter.appendWorkload();
    formatter.appendAudit();
    formatter.appendLatencies();
    formatter.appendEvents();
    formatter.appendThroughput();
    ProfileFormatter.appendCosts(formatter.output, report.readingCosts());
    ProfileFormatter.appendActivity(formatter.output, activity);
    formatter.appendResult();
    return formatter.output.toString();
  }

  /** Returns the workload, the audit and the events, without any figure that has a gate. */
  public static String formatAudit(Report report) {
    SummaryFormatter formatter = new SummaryFormatter(report);
    formatter.appendWorkload();
    formatter.appendAudit();
    formatter.appendEvents();
    return formatter.output.toString();
  }

  private void appendWorkload() {
    Workload workload = report.plan().workload();
    output.format(
        "%n%s: %,d %s, %,d readings/s of %s, %,d commands/s, %d groups, %d s after %d s of"
            + " warm-up%n",
        workload.kind(),
        workload.deviceCount(),
        workload.hasDevices() ? "devices" : "keys",
        workload.rate(),
        workload.payloadFormat() == PayloadFormat.JSON
            ? "JSON"
            : "%,d bytes".formatted(workload.payloadBytes()),
        workload.commandRate(),
        workload.groupCount(),
        workload.durationSeconds(),
        workload.warmupSeconds());
    if (workload.offlineDeviceCount() > 0) {
      output.format("%,d further devices are offline%n", workload.offlineDeviceCount());
    }
  }

  private void appendAudit() {
    AuditResult audit = report.audit();
    output.format(
        "%nAcknowledged: %,d of %,d readings, %,d of %,d commands%n",
        audit.readings().acknowledgedCount(),
        audit.readings().scheduledCount(),
        audit.commands().acknowledgedCount(),
        audit.commands().scheduledCount());
    if (report.plan().workload().hasExpiringCommands()) {
      output.format("Expired:      %,d commands after the warm-up%n", audit.expiredCommandCount());
    }
    output.format(
        "%-10s %13s %7s %8s %10s %11s %17s%n",
        "Reader", "read", "lost", "skipped", "reordered", "duplicated", "QoS 1 redelivery");
    for (AuditResult.Reader reader : audit.readers()) {
      output.format(
          "%-10s %,13d %,7d %,8d %,10d %,11d %,17d%n",
          reader.scope(),
          reader.readCount(),
          countFaults(reader, FindingKind.LOST),
          countFaults(reader, FindingKind.SKIPPED),
          countFaults(reader, FindingKind.REORDERED),
          countFaults(reader, FindingKind.DUPLICATED),
          reader.allowedDuplicateCount());
    }
    for (Finding finding : audit.findings()) {
      output.format(
          "FAULT %s: %s x %,d; first: %s%n",
          finding.scope(), finding.fault(), finding.count(), finding.example());
    }
  }

  private void appendLatencies() {
    output.format(
        "%n%-20s %9s %9s %9s %9s %9s %9s%n",
        "Latency, ms", "p50", "p90", "p99", "p99.9", "max", "p99 gate");
    report
        .latencies()
        .forEach(
            (latency, summary) -> {
              if (summary.count() > 0) {
                output.format(
                    "%-20s %9.1f %9.1f %9.1f %9.1f %9.1f %9d%n",
                    latency.getLabel(),
                    summary.p50Ms(),
                    summary.p90Ms(),
                    summary.p99Ms(),
                    summary.p999Ms(),
                    summary.maxMs(),
                    latency.getGateMs(report.plan().workload().spansSites()));
              }
            });
    output.format("%nLongest stall:");
    report.longestStallsMs().forEach((path, ms) -> output.format(" %,.0f ms (%s)", ms, path));
    output.format("%n");
  }

  private void appendEvents() {
    if (report.plan().workload().hasDevices()) {
      output.format(
          "Devices:       %,d disconnects, %,d sessions resumed, %,d lost, %,d failed connects,"
              + " %,d retransmissions%n",
          report.getCount(Counter.DISCONNECTS),
          report.getCount(Counter.SESSIONS_RESUMED),
          report.audit().countFaults(FindingKind.SESSION_LOST),
          report.getCount(Counter.CONNECT_FAILURES),
          report.getCount(Counter.RETRANSMISSIONS));
    }
    output.format(
        "Consumers:     %,d rebalances, %,d failed commits%n",
        report.getCount(Counter.REBALANCES), report.getCount(Counter.COMMIT_FAILURES));
  }

  private void appendThroughput() {
    Throughput throughput = report.throughput();
    if (report.plan().workload().scannerCount() > 0) {
      output.format(
          "Scanners:      %,.0f MB/s of keys and values%n",
          throughput.scannedBytesPerSecond() / 1e6);
    }
    if (throughput.brokerCores() > 0) {
      output.format(
          "Broker:        %.2f cores (%.2f user, %.2f system), %.2f GiB resident, %.1f%% steal"
              + " time%n",
          throughput.brokerCores(),
          throughput.brokerUserCores(),
          throughput.brokerSystemCores(),
          throughput.peakResidentBytes() / BYTES_PER_GIB,
          throughput.stealPercent());
    }
    output.format("Generator:     %.2f cores%n", throughput.generatorCores());
  }

  private void appendResult() {
    Throughput throughput = report.throughput();
    output.format(
        "%nResult: audit %s, gates %s, %.0f readings/s",
        report.audit().isClean() ? "clean" : "FAILED",
        report.failedGates().isEmpty() ? "met" : "missed " + report.failedGates(),
        throughput.readingsPerSecond());
    if (throughput.brokerCores() > 0) {
      output.format(", %.0f readings per CPU-second", throughput.readingsPerCpuSecond());
    }
    if (throughput.readingsPerCpuSecond() > 0) {
      output.format(", %.1f us per reading", 1e6 / throughput.readingsPerCpuSecond());
    }
    output.format(
        ", p99 ms: ack %s command %s consumer %s, steal %.1f%%",
        formatP99(Latency.ACKNOWLEDGMENT),
        formatP99(Latency.COMMAND),
        formatP99(Latency.CONSUMER),
        throughput.stealPercent());
    output.format("%n");
  }

  private String formatP99(Latency latency) {
    LatencySummary summary = report.latencies().get(latency);
    return summary == null || summary.count() == 0
        ? "-"
        : String.format(Locale.ROOT, "%.1f", summary.p99Ms());
  }

  private long countFaults(AuditResult.Reader reader, FindingKind fault) {
    return report.audit().findings().stream()
        .filter(finding -> finding.fault() == fault && finding.scope().equals(reader.scope()))
        .mapToLong(Finding::count)
        .sum();
  }
}
