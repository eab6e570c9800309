package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.core.Stage;
import io.onelog.systemtests.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Notices a hook or counter that a change of the data path has disconnected from the report. */
class BenchmarkIT {
  private static final String ARGUMENTS =
      "bench local dense --shards=6 --devices=100 --rate=500 --command-rate=100 --groups=1"
          + " --warmup=3 --duration=5";

  @TempDir private Path outputDirectory;
  @TempDir private Path temporaryDirectory;

  @Test
  void shouldReportEveryStageAndCounterAndRemoveTheCluster() throws Exception {
    JsonNode report = runBenchmark();

    assertThat(report.at("/broker_activity/stages").properties())
        .extracting(Map.Entry::getKey)
        .containsExactlyElementsOf(Arrays.stream(Stage.values()).map(Stage::getLabel).toList());
    for (String name : List.of("cycles", "remote_frames", "entries", "wal_syncs")) {
      assertThat(report.at("/broker_activity/rates/" + name).asDouble()).as(name).isPositive();
    }
    assertThat(report.at("/reading_costs/gateway/voluntary_switches").asDouble()).isPositive();
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  private JsonNode runBenchmark() throws IOException, InterruptedException {
    Path reportFile = outputDirectory.resolve("report.json");
    Path logFile = outputDirectory.resolve("bench.log");
    try (PortReservation ports = PortReservation.acquire(3)) {
      ProcessBuilder builder = new ProcessBuilder(System.getProperty("onelog.launcher"));
      builder.command().addAll(List.of(ARGUMENTS.split(" ", -1)));
      builder.command().addAll(List.of("--port-offset=" + ports.offset(), "--json=" + reportFile));
      builder.environment().put("TMPDIR", temporaryDirectory.toString());
      Process process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
      try {
        boolean succeeded = process.waitFor(Duration.ofMinutes(5)) && process.exitValue() == 0;
        assertThat(succeeded).as(Files.readString(logFile)).isTrue();
      } finally {
        process.destroy();
      }
    }
    return new ObjectMapper().readTree(reportFile.toFile());
  }
}
