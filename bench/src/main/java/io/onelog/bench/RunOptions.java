package io.onelog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.onelog.bench.cluster.MetricScraper;
import io.onelog.bench.interference.InterferenceReport;
import io.onelog.bench.interference.InterferenceRunner;
import io.onelog.bench.report.BrokerActivity;
import io.onelog.bench.report.Report;
import io.onelog.bench.report.SummaryFormatter;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of one run, wherever its broker comes from, and the run with its report. */
final class RunOptions {
  private static final ObjectMapper REPORT_MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  @Mixin final DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final InterferenceOptions interferenceOptions = new InterferenceOptions();

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also write the report, with a per-second timeline, as JSON.")
  private @Nullable Path jsonFile;

  @Option(names = "--require-gates", description = "Exit with 1 if a latency gate is missed.")
  private boolean requireGates;

  record Outcome(Report report, boolean passed) {}

  /** Calls {@link Benchmark#run}, prints the summary and writes the {@code --json} file. */
  Outcome runWorkload(Workload workload, PrintWriter output, Runnable onStart)
      throws IOException, InterruptedException {
    InterferenceRunner interference = interferenceOptions.createRunner(workload, deploymentOptions);
    Report report;
    BrokerActivity activity;
    try (MetricScraper scraper = deploymentOptions.createScraper(workload, output::println)) {
      Runnable startAll =
          () -> {
            scraper.start();
            if (interference != null) {
              interference.start();
            }
            onStart.run();
          };
      report = Benchmark.run(workload, deploymentOptions, output::println, startAll);
      activity = BrokerActivity.summarize(scraper.awaitRates());
    }
    output.print(SummaryFormatter.format(report, activity));
    boolean passed = requireGates ? report.failedGates().isEmpty() : report.audit().isClean();
    ObjectNode document = REPORT_MAPPER.valueToTree(report);
    document.putPOJO("broker_activity", activity);
    if (interference != null) {
      InterferenceReport interferenceReport = interference.awaitReport();
      output.print(interferenceReport.formatSummary(report));
      document.putPOJO("interference", interferenceReport);
      passed &= interferenceReport.wasTolerated();
    }
    output.flush();
    if (jsonFile != null) {
      REPORT_MAPPER.writerWithDefaultPrettyPrinter().writeValue(jsonFile.toFile(), document);
    }
    return new Outcome(report, passed);
  }
}
