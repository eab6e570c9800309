package io.onelog.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

  @Test
  void shouldSumThreadsByGroup() throws IOException {
    ProcessMonitor monitor = new ProcessMonitor(directory, List.of(10L), List.of());
    writeThread(11, "gateway-1-3-1", 100);
    writeThread(12, "GC Thread#0", 100);
    monitor.takeSample();
    writeThread(11, "gateway-1-3-1", 103);
    writeThread(12, "GC Thread#0", 101);
    writeThread(13, "gateway-2-4-1", 2);

    assertThat(monitor.takeSample().threadGroups())
        .isEqualTo(
            Map.of("gateway", new ThreadUsage(5, 10, 15, 20), "gc", new ThreadUsage(1, 2, 3, 4)));
  }

  private void writeThread(int threadId, String name, int scale) throws IOException {
    Path thread = Files.createDirectories(directory.resolve("10/task/" + threadId));
    Files.writeString(
        thread.resolve("stat"),
        "%d (%s) S 1 1 1 0 -1 0 0 0 0 0 %d %d 0 0 20 0 30 0 12345 0 0\n"
            .formatted(threadId, name, scale, 2 * scale));
    Files.writeString(
        thread.resolve("status"),
        "voluntary_ctxt_switches:\t%d\nnonvoluntary_ctxt_switches:\t%d\n"
            .formatted(3 * scale, 4 * scale));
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
