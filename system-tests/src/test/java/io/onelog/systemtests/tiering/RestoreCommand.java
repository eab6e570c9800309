package io.onelog.systemtests.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code onelog restore} with the store that {@code variables} select. */
record RestoreCommand(Map<String, String> variables) {
  static final String READ_ONLY_VARIABLE = "ONELOG_OBJECT_STORE_READ_ONLY";

  private static final Pattern RESTORED_TIME = Pattern.compile(" as of (\\S+Z)");

  Program.Result runCommand(ClusterNode node, String... options) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("onelog.launcher"),
                "restore",
                "--config=" + node.getConfigFile()));
    command.addAll(List.of(options));
    try (Program program = new Program(command, variables)) {
      return program.awaitExit();
    }
  }

  /**
   * Prepares {@code directory} for a rehearsal, until that reports a time after {@code
   * requiredTime}.
   */
  void waitForBackup(ClusterNode node, Instant requiredTime, Path directory) {
    Map<String, String> rehearsal = new HashMap<>(variables);
    rehearsal.putAll(Map.of(READ_ONLY_VARIABLE, "true", "ONELOG_DATA_DIR", directory.toString()));
    await("a backup after " + requiredTime)
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              Program.Result result = new RestoreCommand(rehearsal).runCommand(node);
              assertThat(parseRestoredTime(result)).isAfter(requiredTime);
              assertThat(result.output()).doesNotContain("have no backup");
            });
  }

  static Instant parseRestoredTime(Program.Result result) {
    assertThat(result.exitCode()).as("%s", result).isZero();
    return findTime(result.output());
  }

  static Instant findTime(String output) {
    Matcher time = RESTORED_TIME.matcher(output);
    assertThat(time.find()).as(output).isTrue();
    return Instant.parse(time.group(1));
  }
}
