package io.onelog.bench.compare;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.cluster.ProcessScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs cases in turn, each with a new generator process and a new cluster. Every build is copied
 * first, so its checkout may be edited and rebuilt meanwhile.
 */
public final class Comparison {
  private static final int ERROR_LINE_COUNT = 3;

  private final ProcessScope scope;
  private final Path outputDirectory;
  private final PrintWriter output;
  private final Checkout currentCheckout = Checkout.findCurrent();
  private final Map<Checkout, Checkout> buildCopies = new HashMap<>();
  private boolean hasFailedRun;

  /** Creates a comparison that keeps the rows, reports and logs in {@code outputDirectory}. */
  public Comparison(ProcessScope scope, Path outputDirectory, PrintWriter output) {
    this.scope = scope;
    this.outputDirectory = outputDirectory;
    this.output = output;
  }

  /** Runs the list {@code runCount} times, and returns whether every run passed. */
  public boolean runCases(List<ComparisonCase> cases, int runCount)
      throws IOException, InterruptedException {
    Set<Path> logFiles = new HashSet<>();
    for (ComparisonCase comparisonCase : cases) {
      Path logFile = outputDirectory.resolve(comparisonCase.getFileName(1, "log"));
      if (!logFiles.add(logFile) || Files.exists(logFile)) {
        throw new IllegalArgumentException(
            logFile + " is already in use; give each case its own LABEL");
      }
      prepareBrokerBuild(comparisonCase);
    }
    copyBuildOnce(currentCheckout);
    Files.createDirectories(outputDirectory);
    output.println("Reports: " + outputDirectory);
    recordLine(RowTable.HEADER);
    for (int runNumber = 1; runNumber <= runCount; runNumber++) {
      for (ComparisonCase comparisonCase : cases) {
        recordLine(RowTable.formatRun(runCase(comparisonCase, runNumber)));
      }
    }
    output.println("Summary, median/worst:");
    RowTable.formatSummary(RowTable.parseRows(Files.readAllLines(getRowFile())))
        .forEach(output::println);
    return !hasFailedRun;
  }

  private Row runCase(ComparisonCase run, int runNumber) throws IOException, InterruptedException {
    Path reportFile = outputDirectory.resolve(run.getFileName(runNumber, "json"));
    Path logFile = outputDirectory.resolve(run.getFileName(runNumber, "log"));
    List<String> command =
        new ArrayList<>(
            List.of(
                copyBuildOnce(currentCheckout).getLauncher(), "bench", "local", run.workload()));
    command.add("--rate=" + run.rate());
    command.add("--json=" + reportFile);
    command.add("--checkout=" + prepareBrokerBuild(run).directory());
    if (run.isPeer()) {
      command.add("--peer=" + run.system());
    }
    command.addAll(run.options());
    int exitCode = scope.startProcess(new ProcessBuilder(command), logFile).waitFor();
    hasFailedRun |= exitCode != 0;
    if (exitCode <= 1 && Files.exists(reportFile)) {
      return Row.fromReport(
          run.label(),
          run.workload(),
          run.rate(),
          new ObjectMapper().readTree(reportFile.toFile()));
    }
    List<String> logLines = Files.readAllLines(logFile);
    logLines.stream()
        .skip(Math.max(0, logLines.size() - ERROR_LINE_COUNT))
        .forEach(line -> output.println("> " + line));
    return new Row(run.label(), run.workload(), run.rate(), Map.of(), "error");
  }

  /** A peer is built from its sources, which a copy lacks. */
  private Checkout prepareBrokerBuild(ComparisonCase run) throws IOException, InterruptedException {
    if (run.isPeer()) {
      return currentCheckout;
    }
    return copyBuildOnce(
        run.isOtherCheckout() ? new Checkout(Path.of(run.system())) : currentCheckout);
  }

  private Checkout copyBuildOnce(Checkout checkout) throws IOException, InterruptedException {
    Checkout copy = buildCopies.get(checkout);
    if (copy == null) {
      copy = checkout.copyBuild(scope.getDirectory().resolve("build-" + buildCopies.size()));
      buildCopies.put(checkout, copy);
    }
    return copy;
  }

  private void recordLine(String line) throws IOException {
    output.println(line);
    Files.write(getRowFile(), List.of(line), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private Path getRowFile() {
    return outputDirectory.resolve("rows.txt");
  }
}
