package io.onelog.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CompareCommandTest {
  /** In the format of release 0.1.0, without a header. */
  private static final String ROWS =
      """
      Reports: results
      a dense 1000 1000 500 2 10 - 11 1 0.5 met
      b dense 1000 1000 100 10 40 20 41 1 0 audit
      a dense 1000 990 330 3 90 - 91 1 0.1 missed
      b dense 1000 - - - - - - - - error
      a dense 1000 1000 400 2.5 12 - 13 1 0.2 met
      """;

  @Test
  void shouldSummarizeMedianAndWorstAndNameFailures() {
    assertThat(runCompare("summarize", ROWS).replaceAll(" +", " ").lines().skip(1))
        .containsExactly(
            "a dense 1000 1000/990 400/330 - - - 2.5/3 - - - - - 12/90 - 13/91 1/1 0.2/0.5 2/3",
            "b dense 1000 1000/1000 100/100 - - - 10/10 - - - - - 40/40 20/20 41/41 1/1 0/0 0/2,audit,error");
  }

  @Test
  void shouldDrawSameChartFromRunsAndFromTheirSummary() {
    assertThat(runCompare("chart", runCompare("summarize", ROWS)))
        .contains(">a, dense<", ">b, dense<")
        .isEqualTo(runCompare("chart", ROWS));
  }

  private static String runCompare(String subcommand, String input) {
    StringWriter output = new StringWriter();
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
    try {
      CommandLine command = new CommandLine(new BenchCommand()).setOut(new PrintWriter(output));
      assertThat(command.execute("compare", subcommand)).isZero();
    } finally {
      System.setIn(originalInput);
    }
    return output.toString();
  }
}
