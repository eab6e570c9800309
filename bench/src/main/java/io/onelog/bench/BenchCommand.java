package io.onelog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.onelog.bench.interference.InterferenceReport;
import io.onelog.bench.interference.InterferenceRunner;
import io.onelog.bench.report.Report;
import io.onelog.bench.report.SummaryFormatter;
import io.onelog.bench.workload.Workload;
import io.onelog.bench.workload.WorkloadKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code onelog bench}. */
@Command(
    name = "bench",
    description = "Runs a workload against a broker and audits every message.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = WorkerCommand.class,
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The audit is clean.",
      "1:The audit failed, --interference did harm, or a gate of --require-gates was missed.",
      "2:An option is invalid.",
      "3:The run could not be set up, or a worker failed."
    })
public final class BenchCommand implements Callable<Integer> {
  static final int EXIT_OK = 0;
  static final int EXIT_AUDIT_FAILED = 1;
  static final int EXIT_INVALID_OPTION = 2;
  static final int EXIT_ABORTED = 3;

  private static final ObjectMapper REPORT_MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  // Optional to picocli only, so that the worker subcommand can be given instead.
  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private @Nullable WorkloadKind kind;

  @Mixin private final DeploymentOptions deploymentOptions = new DeploymentOptions();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final InterferenceOptions interferenceOptions = new InterferenceOptions();

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also write the report, with a per-second timeline, as JSON.")
  private @Nullable Path jsonFile;

  @Option(names = "--require-gates", description = "Exit with 1 if a latency gate is missed.")
  private boolean requireGates;

  @Override
  public Integer call() throws InterruptedException {
    try {
      return runWorkload() ? EXIT_OK : EXIT_AUDIT_FAILED;
    } catch (IllegalArgumentException | IOException e) {
      spec.commandLine().getErr().println("onelog bench: " + e.getMessage());
      return e instanceof IOException ? EXIT_ABORTED : EXIT_INVALID_OPTION;
    }
  }

  /** Returns whether the run passed. */
  private boolean runWorkload() throws IOException, InterruptedException {
    if (kind == null) {
      throw new IllegalArgumentException("WORKLOAD is missing; see onelog bench --help");
    }
    PrintWriter output = spec.commandLine().getOut();
    Workload workload = workloadOptions.createWorkload(kind);
    InterferenceRunner interference = interferenceOptions.createRunner(workload, deploymentOptions);
    Runnable onStart = interference == null ? () -> {} : interference::start;
    Report report = Benchmark.run(workload, deploymentOptions, output::println, onStart);
    output.print(SummaryFormatter.format(report));
    boolean passed = requireGates ? report.failedGates().isEmpty() : report.audit().isClean();
    ObjectNode document = REPORT_MAPPER.valueToTree(report);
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
    return passed;
  }
}
