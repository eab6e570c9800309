package io.onelog.bench;

import io.onelog.bench.metrics.ProcessMonitor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The broker processes on this machine whose CPU time and memory are measured. */
final class MonitorOptions {
  @Option(
      names = "--broker-pid",
      split = ",",
      paramLabel = "PID",
      description = "Broker processes on this machine to measure.")
  private List<Long> pids = new ArrayList<>();

  @Option(
      names = "--broker-pid-file",
      paramLabel = "FILE",
      description = "As --broker-pid, but follows restarts. Repeatable.")
  private List<Path> pidFiles = new ArrayList<>();

  ProcessMonitor createMonitor(List<Path> additionalPidFiles) {
    return new ProcessMonitor(
        pids, Stream.concat(pidFiles.stream(), additionalPidFiles.stream()).toList());
  }
}
