package io.onelog.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessMonitorTest {
  @TempDir private Path directory;

  @Test
  void shouldFollowBrokerAcrossRestart() throws IOException {
    Path pidFile = Files.writeString(directory.resolve("node.pid"), "10\n");
    ProcessMonitor monitor = new ProcessMonitor(directory, List.of(), List.of(pidFile));
    writeProcess(10, 500, 300);
    monitor.takeSample();

    writeProcess(10, 520, 330);
    assertThat(monitor.takeSample()).isEqualTo(new Usage(20, 30, 2048, 0, 0, 0));

    Files.delete(directory.resolve("10/stat"));
    assertThat(monitor.takeSample()).isEqualTo(Usage.NONE);

    Files.writeString(pidFile, "11\n");
    writeProcess(11, 7, 8);
    assertThat(monitor.takeSample()).isEqualTo(new Usage(7, 8, 2048, 0, 0, 0));
  }

  @Test
  void shouldReportStealTimeOfTheMachine() throws IOException {
    ProcessMonitor monitor = new ProcessMonitor(directory, List.of(10L), List.of());
    Files.writeString(directory.resolve("stat"), "cpu  1 1 1 1 1 1 1 1 0 0\n");
    monitor.takeSample();

    Files.writeString(directory.resolve("stat"), "cpu  41 1 21 31 1 1 1 11 0 0\n");

    assertThat(monitor.takeSample()).isEqualTo(new Usage(0, 0, 0, 10, 100, 0));
  }

  private void writeProcess(int pid, int userTicks, int systemTicks) throws IOException {
    Path process = Files.createDirectories(directory.resolve(Integer.toString(pid)));
    Files.writeString(
        process.resolve("stat"),
        "%d (a) name) S 1 1 1 0 -1 0 0 0 0 0 %d %d 0 0 20 0 30 0 12345 0 0\n"
            .formatted(pid, userTicks, systemTicks));
    Files.writeString(process.resolve("status"), "Name:\tjava\nVmRSS:\t       2 kB\n");
  }
}
