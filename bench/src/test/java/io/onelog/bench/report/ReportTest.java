package io.onelog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Histograms;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.Sample;
import io.onelog.bench.metrics.ThreadUsage;
import io.onelog.bench.metrics.Usage;
import io.onelog.bench.workload.WorkloadKind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
  private final Timeline timeline = new Timeline(2, _ -> {});
  private final Histograms histograms = new Histograms();

  @Test
  void shouldAverageOnlyTheMeasuredSecondsOfAllWorkers() {
    long[] readingCounts = {1, 1_000, 3_000, 7};
    for (int second = 0; second < readingCounts.length; second++) {
      Map<Counter, Long> counts = Map.of(Counter.READINGS_ACKNOWLEDGED, readingCounts[second]);
      timeline.addSample(new Sample(second, counts, Map.of(), Usage.NONE));
      timeline.addSample(
          new Sample(second, counts, Map.of(), new Usage(50, 150, second, 4, 400, 100)));
    }

    assertThat(createReport().throughput())
        .isEqualTo(new Throughput(4_000, 0, 0, 2_000, 2, 0.5, 1.5, 2, 1, 1));
  }

  @Test
  void shouldFailOnlyTheGatesThatAreExceeded() {
    histograms.get(Latency.ACKNOWLEDGMENT).recordValue(60_000);
    histograms.get(Latency.COMMAND).recordValue(60_000);

    assertThat(SummaryFormatter.format(createReport()))
        .contains("Result: audit clean, gates missed [acknowledgment]");
  }

  @Test
  void shouldDivideUsageOfThreadGroupsByReadings() {
    Map<String, ThreadUsage> groups =
        Map.of(
            "main",
            new ThreadUsage(100, 200, 5_000, 1_000),
            "identity",
            new ThreadUsage(1, 0, 0, 0));
    for (int second = 0; second < 3; second++) {
      timeline.addSample(
          new Sample(
              second, Map.of(Counter.READINGS_ACKNOWLEDGED, 100_000L), Map.of(), Usage.NONE));
      timeline.addSample(
          new Sample(second, Map.of(), Map.of(), new Usage(110, 200, 0, 0, 0, 0, groups)));
    }

    assertThat(createReport().readingCosts())
        .containsExactly(
            Map.entry("main", new ReadingCost(10, 20, 0.05, 0.01)),
            Map.entry("other", new ReadingCost(0.1, 0, 0, 0)),
            Map.entry("total", new ReadingCost(11, 20, 0.05, 0.01)));
    assertThat(SummaryFormatter.format(createReport()))
        .endsWith("31.0 us per reading, p99 ms: ack - command - consumer -, steal 0.0%\n");
  }

  private Report createReport() {
    AuditResult.Totals totals = new AuditResult.Totals(0, 0);
    return Report.create(
        TestPlans.createPlan(WorkloadKind.DENSE, "--warmup=1 --duration=2"),
        new AuditResult(totals, totals, 0, List.of(), List.of()),
        histograms,
        Map.of(),
        Map.of(),
        timeline.getEntries());
  }
}
