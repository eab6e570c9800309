package io.onelog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs the scenarios of {@code scripts/scale} with 2,000 devices. The script fails unless the audit
 * is clean, no node exits by itself, and a returning follower gets in sync.
 */
class ScaleScenariosIT {
  private static final String SIZES = "--devices=2000 --rate=2000 --groups=1 --warmup=1";

  /** The write-ahead log is also the tail cache, so a small one leaves the backlog on disk only. */
  private static final String WAL_BYTES = "16MiB";

  @Test
  void shouldResumeEverySessionWhenControllerLeaderAndGatewayDieTogether() throws Exception {
    String output =
        runScenario(
            "storm",
            "--command-rate=500 --target=controller --gateways=2 --fault-delay=2 --duration=6");

    assertThat(output)
        .containsPattern("Devices: +([1-9][0-9,]*) disconnects, \\1 sessions resumed, 0 lost");
    assertThat(output.lines().filter(line -> line.startsWith("Fault: KILL"))).hasSize(2);
  }

  @Test
  void shouldCatchUpErasedFollowerWhileScannersReadFromDisk() throws Exception {
    String output =
        runScenario(
            "follower",
            "--command-rate=500 --follower-disk=erased --backlog=200000 --scanners=2 --gateways=1 --fault-delay=1 --duration=25");

    assertThat(output)
        .contains("Follower: in sync", " 0 disconnects")
        .containsPattern("Scanners: +[1-9]");
    assertThat(Files.readString(getOutputDirectory("follower").resolve("node-0.end.metrics")))
        .containsPattern("onelog_kafka_fetch_bytes_total\\{source=\"disk\"} [1-9]");
  }

  @Test
  void shouldDeliverBroadcastsToAllDevicesAndAllReadingsToOneSubscriber() throws Exception {
    String output =
        runScenario(
            "steady", "--command-rate=1 --broadcast --mqtt-subscriber --gateways=1 --duration=2");

    assertThat(output).containsPattern("subscriber +[1-9]").containsPattern("commands +6,000 ");
  }

  @Test
  void shouldAuditGridWithOfflineSessionsThroughLossOfSite() throws Exception {
    String output =
        runScenario(
            "site",
            "--workload=grid --offline-devices=1000 --dispatcher-hosts=127.0.0.1 --gateways=3 --fault-delay=2 --duration=6");

    assertThat(output)
        .contains("3000 devices subscribed", "Longest wait of a command in site 2")
        .containsPattern("outcomes +[1-9]")
        .containsPattern("Devices: +([1-9][0-9,]*) disconnects, \\1 sessions resumed, 0 lost");
    assertThat(output.lines().filter(line -> line.startsWith("Fault: STOP"))).hasSize(2);
  }

  /** Returns the output of a successful run. */
  private static String runScenario(String scenario, String options)
      throws IOException, InterruptedException {
    Path launcher = Path.of(System.getProperty("onelog.launcher"));
    Path directory = Files.createDirectories(getOutputDirectory(scenario));
    Path outputFile = directory.resolve("scale.log");
    try (PortReservation ports = PortReservation.acquire(0)) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  launcher.resolveSibling("../scripts/scale").toString(),
                  scenario,
                  "--base-port=" + ports.getFirstSparePort(),
                  "--data-dir=" + directory,
                  "--output-dir=" + directory));
      command.addAll(List.of((SIZES + " " + options).split(" ")));
      ProcessBuilder builder =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
      builder.environment().put("ONELOG_TUNING_STORAGE_WAL_BYTES", WAL_BYTES);
      builder.environment().put("ONELOG_CLUSTER_SHARDS", "6");
      builder.environment().put("ONELOG_CLUSTER_SESSION_SHARDS", "6");
      Process script = builder.start();
      try {
        int exitCode = script.waitFor();
        List<String> lines = Files.readAllLines(outputFile);
        assertThat(exitCode)
            .as(
                "exit code after %s; see %s",
                lines.reversed().stream().limit(2).toList(), outputFile)
            .isZero();
      } finally {
        script.destroy();
      }
    }
    return Files.readString(outputFile);
  }

  private static Path getOutputDirectory(String scenario) {
    return Path.of(System.getProperty("onelog.clusters.directory"), "ScaleScenariosIT", scenario);
  }
}
