package io.onelog.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class CompareScriptTest {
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
  void shouldSummarizeMedianAndWorstAndNameFailures() throws Exception {
    assertThat(runCompare("summarize", ROWS).lines().skip(1))
        .containsExactly(
            "a dense 1000 1000/990 400/330 2.5/3 12/90 - 13/91 1/1 0.2/0.5 2/3",
            "b dense 1000 1000/1000 100/100 10/10 40/40 20/20 41/41 1/1 0/0 0/2,audit,error");
  }

  @Test
  void shouldDrawSameChartFromRunsAndFromTheirSummary() throws Exception {
    assertThat(runCompare("chart", runCompare("summarize", ROWS)))
        .contains(">a, dense<", ">b, dense<")
        .isEqualTo(runCompare("chart", ROWS));
  }

  private static String runCompare(String subcommand, String input)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("../scripts/compare", subcommand).redirectErrorStream(true).start();
    try (OutputStream stdin = process.getOutputStream()) {
      stdin.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
