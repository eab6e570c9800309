package io.onelog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.AuditResult;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Histograms;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.Sample;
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

  private Report createReport() {
    AuditResult.Totals totals = new AuditResult.Totals(0, 0);
    return Report.create(
        TestPlans.createPlan(WorkloadKind.DENSE, "--warmup=1 --duration=2"),
        new AuditResult(totals, totals, List.of(), List.of()),
        histograms,
        Map.of(),
        Map.of(),
        timeline.getEntries());
  }
}
