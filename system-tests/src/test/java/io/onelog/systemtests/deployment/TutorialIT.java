package io.onelog.systemtests.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.cluster.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@code sh} blocks of docs/tutorial.md in one shell, on other ports, and requires the
 * output that the {@code text} block after each shows. The build in its {@code bash} block is that
 * of the tests.
 */
class TutorialIT {
  private static final Path CHECKOUT = Path.of(System.getProperty("basedir")).getParent();
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final Pattern STEP =
      Pattern.compile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)\n```)?");
  private static final Pattern PORT = Pattern.compile("\\b(1883|1884|9092)\\b");
  private static final String EXIT_ON_ERROR = "trap 'kill $(jobs -p); wait; exit 1' ERR\n";
  private static final String STEP_SEPARATOR = "=== end of step ===";

  @Test
  void shouldPrintWhatTutorialShows(@TempDir Path directory) throws Exception {
    List<MatchResult> steps =
        STEP.matcher(Files.readString(CHECKOUT.resolve("docs/tutorial.md"))).results().toList();
    String script =
        steps.stream()
            .map(step -> step.group(1) + "echo '" + STEP_SEPARATOR + "'\n")
            .collect(Collectors.joining());

    String[] outputs = runScript(script, directory).split(STEP_SEPARATOR, -1);

    assertThat(steps).filteredOn(step -> step.group(2) != null).hasSizeGreaterThan(5);
    for (int index = 0; index < steps.size(); index++) {
      String expectedText = steps.get(index).group(2);
      if (expectedText != null) {
        assertThat(outputs[index])
            .as(steps.get(index).group(1))
            .containsPattern(compileOutputPattern(expectedText));
      }
    }
  }

  private static Pattern compileOutputPattern(String expectedText) {
    return Pattern.compile(
        Stream.of(expectedText.split("\\.\\.\\.", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining(".*", "(?m)^", "$")));
  }

  private static String runScript(String script, Path directory) throws Exception {
    Path outputFile = directory.resolve("output.log");
    try (PortReservation ports = PortReservation.acquire(3)) {
      String shiftedScript =
          PORT.matcher(script)
              .replaceAll(port -> "" + (Integer.parseInt(port.group()) + ports.offset()))
              .replace("onelog local", "onelog local --port-offset " + ports.offset());
      ProcessBuilder builder =
          new ProcessBuilder("bash", "-c", EXIT_ON_ERROR + shiftedScript)
              .directory(CHECKOUT.toFile())
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile());
      builder
          .environment()
          .putAll(
              Map.of(
                  "JAVA_HOME", System.getProperty("java.home"),
                  "TMPDIR", directory.toString(),
                  "ONELOG_CLI_SERVER", "127.0.0.1:" + (8080 + ports.offset())));
      Process shell = builder.start();
      try {
        boolean hasSucceeded = shell.waitFor(TIMEOUT) && shell.exitValue() == 0;
        String output = Files.readString(outputFile);
        assertThat(hasSucceeded).as("success of the tutorial:%n%s", output).isTrue();
        return output;
      } finally {
        if (shell.isAlive()) {
          List<ProcessHandle> processes = new ArrayList<>(shell.descendants().toList());
          processes.addFirst(shell.toHandle());
          processes.forEach(ProcessHandle::destroyForcibly);
        }
      }
    }
  }
}
