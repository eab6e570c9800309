package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
          + " --warmup=3";

  @TempDir private Path outputDirectory;
  @TempDir private Path temporaryDirectory;

  @Test
  void shouldReportEveryStageAndCounterAndRemoveTheCluster() throws Exception {
    JsonNode report = runBenchmark("--duration=5");

    assertThat(report.at("/broker_activity/stages").properties())
        .extracting(Map.Entry::getKey)
        .containsExactlyElementsOf(Arrays.stream(Stage.values()).map(Stage::getLabel).toList());
    for (String name : List.of("cycles", "remote_frames", "entries", "wal_syncs")) {
      assertThat(report.at("/broker_activity/rates/" + name).asDouble()).as(name).isPositive();
    }
    assertThat(report.at("/reading_costs/gateway/voluntary_switches").asDouble()).isPositive();
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void shouldDelayPacketsBetweenSitesAndSilenceOneSite() throws Exception {
    assumeTrue(
        new ProcessBuilder(
                    "sh",
                    "-c",
                    "unshare --net sh -c 'nft list ruleset && iptables -S' >/dev/null 2>&1")
                .start()
                .waitFor()
            == 0,
        "sites need root, unshare, nft and iptables");

    JsonNode report =
        runBenchmark(
            "--duration=15",
            "--sites=3",
            "--site-round-trip=40",
            "--fault=silent-site",
            "--fault-delay=0",
            "--fault-duration=8",
            "--response-timeout=3");

    assertThat(report.at("/latencies/acknowledgment/p50_ms").asDouble()).isGreaterThan(39);
    assertThat(report.at("/counts/disconnects").asLong()).isPositive();
    assertThat(Files.readString(outputDirectory.resolve("bench.log")))
        .containsPattern(
            "Longest wait of a command: [0-9]+ ms for devices on other nodes, [0-9]{4,} ms");
  }

  private JsonNode runBenchmark(String... arguments) throws IOException, InterruptedException {
    Path reportFile = outputDirectory.resolve("report.json");
    Path logFile = outputDirectory.resolve("bench.log");
    try (PortReservation ports = PortReservation.acquire(3)) {
      ProcessBuilder builder = new ProcessBuilder(System.getProperty("onelog.launcher"));
      builder.command().addAll(List.of(ARGUMENTS.split(" ", -1)));
      builder.command().addAll(List.of("--port-offset=" + ports.offset(), "--json=" + reportFile));
      builder.command().addAll(List.of(arguments));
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
