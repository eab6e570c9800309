package io.onelog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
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
      "1:The audit failed, or --require-gates was given and a gate was missed.",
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
      Report report = runWorkload();
      boolean passed = requireGates ? report.failedGates().isEmpty() : report.audit().isClean();
      return passed ? EXIT_OK : EXIT_AUDIT_FAILED;
    } catch (IllegalArgumentException | IOException e) {
      spec.commandLine().getErr().println("onelog bench: " + e.getMessage());
      return e instanceof IOException ? EXIT_ABORTED : EXIT_INVALID_OPTION;
    }
  }

  private Report runWorkload() throws IOException, InterruptedException {
    if (kind == null) {
      throw new IllegalArgumentException("WORKLOAD is missing; see onelog bench --help");
    }
    PrintWriter output = spec.commandLine().getOut();
    Workload workload = workloadOptions.createWorkload(kind);
    Report report = Benchmark.run(workload, deploymentOptions, output::println, () -> {});
    output.print(SummaryFormatter.format(report));
    output.flush();
    if (jsonFile != null) {
      REPORT_MAPPER.writerWithDefaultPrettyPrinter().writeValue(jsonFile.toFile(), report);
    }
    return report;
  }
}
