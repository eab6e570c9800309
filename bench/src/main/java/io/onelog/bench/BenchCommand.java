package io.onelog.bench;

import io.onelog.bench.workload.Workload;
import io.onelog.bench.workload.WorkloadKind;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command {@code onelog bench}. */
@Command(
    name = "bench",
    description = "Runs a workload against a broker and audits every message.",
    subcommands = {
      LocalBenchCommand.class,
      CompareCommand.class,
      TimelineCommand.class,
      WorkerCommand.class
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The audit is clean.",
      "1:The audit failed, --interference did harm, or a gate of --require-gates was missed.",
      "2:An option is invalid.",
      "3:The run could not be set up, or a worker failed."
    })
public final class BenchCommand extends AbstractBenchCommand {
  // Optional to picocli only, so that a subcommand can be given instead.
  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private @Nullable WorkloadKind kind;

  @Mixin private final RunOptions runOptions = new RunOptions();

  @Override
  boolean execute(PrintWriter output) throws IOException, InterruptedException {
    if (kind == null) {
      throw new IllegalArgumentException("WORKLOAD is missing; see onelog bench --help");
    }
    Workload workload = runOptions.workloadOptions.createWorkload(kind);
    return runOptions.runWorkload(workload, output, () -> {}).passed();
  }
}
