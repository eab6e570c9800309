package io.onelog.bench;

import static io.onelog.core.Ranges.checkMinimum;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.onelog.bench.chart.ComparisonCharts;
import io.onelog.bench.cluster.Checkout;
import io.onelog.bench.cluster.ProcessScope;
import io.onelog.bench.compare.Comparison;
import io.onelog.bench.compare.ComparisonCase;
import io.onelog.bench.compare.Figure;
import io.onelog.bench.compare.Row;
import io.onelog.bench.compare.RowTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code onelog bench compare}, which {@code scripts/compare} runs. */
@Command(
    name = "compare",
    customSynopsis = "onelog bench compare [--runs N] [--output DIRECTORY] CASE... [-- OPTION...]",
    description = {
      "Measures several systems alternately under one generator.",
      "Prints a row per run, and then median/worst of each figure. The exit code is 1 if a run gave no report or failed its audit."
    },
    subcommands = {CompareCommand.Summarize.class, CompareCommand.Chart.class})
final class CompareCommand extends AbstractBenchCommand {
  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs of each case. Default: ${DEFAULT-VALUE}.")
  private int runCount = 3;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Keeps the rows, reports and logs. Default: a new one under target/compare.")
  private @Nullable Path outputDirectory;

  @Parameters(
      paramLabel = "CASE",
      description =
          "One argument: '[LABEL=]SYSTEM WORKLOAD RATE[,RATE...] [OPTION...]'. SYSTEM is onelog,"
              + " a peer, or the path of another checkout. OPTIONs go to onelog bench local; those"
              + " after -- apply to every case.")
  private List<String> arguments = new ArrayList<>();

  @Override
  boolean execute(PrintWriter output) throws IOException, InterruptedException {
    checkMinimum("--runs", runCount, 1);
    List<String> caseTexts =
        arguments.stream().takeWhile(argument -> !argument.startsWith("-")).toList();
    if (caseTexts.isEmpty()) {
      throw new IllegalArgumentException("CASE is missing; see onelog bench compare --help");
    }
    List<String> commonOptions = arguments.subList(caseTexts.size(), arguments.size());
    List<ComparisonCase> cases =
        caseTexts.stream()
            .flatMap(text -> ComparisonCase.parse(text, commonOptions).stream())
            .toList();
    String time =
        DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss")
            .format(LocalDateTime.now(ZoneId.systemDefault()));
    Path directory =
        requireNonNullElse(
            outputDirectory, Checkout.findCurrent().directory().resolve("target/compare", time));
    try (ProcessScope scope = ProcessScope.createGraceful("onelog-compare.")) {
      return new Comparison(scope, directory, output).runCases(cases, runCount);
    }
  }

  private static List<Row> readRows() throws IOException {
    return RowTable.parseRows(new String(System.in.readAllBytes(), UTF_8).lines().toList());
  }

  @Command(name = "summarize", description = "Summarizes the rows of runs on standard input.")
  static final class Summarize extends AbstractBenchCommand {
    @Override
    boolean execute(PrintWriter output) throws IOException {
      RowTable.formatSummary(readRows()).forEach(output::println);
      return true;
    }
  }

  @Command(
      name = "chart",
      description = "Draws p99 against the rate as SVG, from the rows on standard input.")
  static final class Chart extends AbstractBenchCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "LATENCY",
        description = "ack (the default), command, consumer or lag.")
    private String latencyLabel = "ack";

    @Option(
        names = "--cpu",
        description =
            "Draw CPU time per reading against p99. Labels of the form BUILD@SETTING share the line of their BUILD.")
    private boolean drawsCpu;

    @Override
    boolean execute(PrintWriter output) throws IOException {
      Figure latency = Figure.parse(latencyLabel);
      if (!latency.isLatency()) {
        throw new IllegalArgumentException(
            "LATENCY=" + latency + " is not ack, command, consumer or lag");
      }
      List<Row> rows = RowTable.mergeRuns(readRows());
      output.println(
          drawsCpu
              ? ComparisonCharts.drawCpuAgainstLatency(rows, latency)
              : ComparisonCharts.drawLatencyAgainstRate(rows, latency));
      return true;
    }
  }
}
