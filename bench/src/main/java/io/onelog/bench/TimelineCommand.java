package io.onelog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.chart.TimelineChart;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code onelog bench timeline}. */
@Command(name = "timeline", description = "Draws the seconds of a --json report as SVG.")
final class TimelineCommand extends AbstractBenchCommand {
  @Parameters(paramLabel = "FILE", description = "The report.")
  private Path reportFile = Path.of("");

  @Option(names = "--title", paramLabel = "TEXT", description = "The title of the chart.")
  private String title = "";

  @Override
  boolean execute(PrintWriter output) throws IOException {
    output.println(
        TimelineChart.drawTimeline(new ObjectMapper().readTree(reportFile.toFile()), title));
    return true;
  }
}
