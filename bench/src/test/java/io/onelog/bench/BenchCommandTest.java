package io.onelog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.device.AcknowledgingBroker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs the command with real sockets and processes, against a broker that only acknowledges. */
@Timeout(120)
@Tag("slow")
class BenchCommandTest {
  private static final String SMALL_FLEET =
      "fleet --devices=40 --rate=400 --warmup=0 --duration=1 --groups=0 --command-rate=0"
          + " --reconnect-window-ms=10";

  @AutoClose private final AcknowledgingBroker broker = new AcknowledgingBroker(1);
  private final StringWriter output = new StringWriter();

  @Test
  void shouldMergeWorkerProcessesAndWriteJsonReport(@TempDir Path directory) throws IOException {
    Path clusterFile = directory.resolve("cluster.json");
    Path reportFile = directory.resolve("report.json");
    Files.writeString(
        clusterFile,
        """
        {"nodes": [{"roles": ["gateway"], "mqtt": "%s", "pid_file": "absent.pid"},
                   {"roles": ["storage"], "mqtt": "not an address"}]}
        """
            .formatted(broker.getAddress()));
    broker.disconnectEachClientOnce(true);

    int exitCode =
        execute(
            SMALL_FLEET
                + " --generator=epoll --devices-per-worker=20 --cluster="
                + clusterFile
                + " --json="
                + reportFile);

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString()).contains("3 of 3 workers ready", "Result: audit clean");
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.at("/audit/readings/acknowledged_count").asInt()).isEqualTo(400);
    assertThat(report.at("/latencies/acknowledgment/count").asInt()).isEqualTo(400);
    assertThat(report.at("/plan/workload/generator").asText()).isEqualTo("epoll");
    assertThat(report.at("/counts/sessions_resumed").asInt()).isEqualTo(40);
    assertThat(report.at("/timeline/0/second").asInt(-1)).isZero();
    assertThat(broker.getSessionCount()).isZero();
  }

  @Test
  void shouldUseWorkersThatWereStartedSeparately() throws Exception {
    String address = "127.0.0.1:" + findFreePort();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      String workerCommand = "worker --timeout=60 --coordinator=" + address;
      Future<Integer> devices = executor.submit(() -> execute(workerCommand));
      Future<Integer> monitor = executor.submit(() -> execute(workerCommand + " --role=monitor"));

      int exitCode =
          execute(
              SMALL_FLEET + " --workers=2 --listen=" + address + " --mqtt=" + broker.getAddress());

      assertThat(exitCode).as(output.toString()).isZero();
      assertThat(devices.get()).isZero();
      assertThat(monitor.get()).isZero();
      assertThat(output.toString()).contains("3 of 3 workers ready", "400 of 400 readings");
    }
  }

  @ParameterizedTest
  @CsvSource({"monitor, 0, 800 of 800 readings", "devices, 1, 400 of 800 readings"})
  void shouldAuditRemainingWorkersIfOneIsLost(
      String role, int expectedExitCode, String expectedCounts) throws Exception {
    String address = "127.0.0.1:" + findFreePort();
    String workerCommand = "worker --timeout=60 --coordinator=" + address;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Integer> survivor =
          executor.submit(() -> execute(workerCommand + " --mqtt=" + broker.getAddress()));
      // An interrupt ends the worker at its next poll, and closes its connection.
      Writer interrupter =
          new StringWriter() {
            @Override
            public void flush() {
              Thread.currentThread().interrupt();
            }
          };
      Future<Integer> lost =
          executor.submit(
              () ->
                  new CommandLine(new BenchCommand())
                      .setOut(new PrintWriter(interrupter, true))
                      .setErr(new PrintWriter(output))
                      .execute((workerCommand + " --role=" + role).split(" ", -1)));

      int exitCode =
          execute(
              SMALL_FLEET.replace("duration=1", "duration=2")
                  + " --workers=2 --listen="
                  + address
                  + " --mqtt="
                  + broker.getAddress());

      assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
      assertThat(survivor.get()).isZero();
      assertThat(lost.get()).isNotZero();
      assertThat(output.toString())
          .contains("role=" + role + " was lost", expectedCounts)
          .doesNotContain("UNACKNOWLEDGED", "TIMED_OUT");
    }
  }

  @Test
  void shouldExitWithFailureIfAuditFails() {
    broker.disconnectEachClientOnce(false);

    int exitCode = execute(SMALL_FLEET + " --mqtt=" + broker.getAddress());

    assertThat(exitCode).isEqualTo(BenchCommand.EXIT_AUDIT_FAILED);
    assertThat(output.toString()).contains("SESSION_LOST x 40", "Result: audit FAILED");
  }

  @Test
  void shouldAbortIfBrokerIsUnreachable() {
    String address = broker.getAddress();
    broker.close();

    int exitCode = execute(SMALL_FLEET + " --timeout=1 --mqtt=" + address);

    assertThat(exitCode).isEqualTo(BenchCommand.EXIT_ABORTED);
    assertThat(output.toString()).contains("set-up made no progress", "0 devices subscribed");
  }

  @ParameterizedTest
  @CsvSource({
    "--rate=1, WORKLOAD is missing",
    "dense, needs --cluster or --mqtt",
    "dense --mqtt=localhost, is not HOST:PORT",
    "dense --payload-bytes=4, --payload-bytes=4 is outside",
    "dense --qos0-percent=50 --qos2-percent=60, --qos2-percent=60 is outside 0..50",
    "stream --command-rate=5, --command-rate=5 is outside"
  })
  void shouldNameInvalidOption(String commandLine, String expectedMessage) {
    assertThat(execute(commandLine)).isEqualTo(BenchCommand.EXIT_INVALID_OPTION);
    assertThat(output.toString()).contains(expectedMessage);
  }

  private int execute(String commandLine) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(new BenchCommand())
        .setOut(writer)
        .setErr(writer)
        .execute(commandLine.split(" "));
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
