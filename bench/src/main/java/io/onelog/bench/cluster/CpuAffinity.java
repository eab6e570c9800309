package io.onelog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** Confines processes to CPUs with {@code taskset}. */
public final class CpuAffinity {
  private CpuAffinity() {}

  /** Throws unless {@code cpus}, the value of {@code option}, lists CPUs that may be used. */
  public static void checkCpuList(String option, String cpus) throws InterruptedException {
    String message = option + "=" + cpus + " is not a list of available CPUs, such as 0-3,8";
    if (!cpus.matches("[0-9]+(-[0-9]+)?(,[0-9]+(-[0-9]+)?)*")) {
      throw new IllegalArgumentException(message);
    }
    try {
      Programs.runCommand("taskset", "--cpu-list", cpus, "true");
    } catch (IOException e) {
      throw new IllegalArgumentException(message + ": " + e.getMessage(), e);
    }
  }

  static String readCurrentCpus() throws IOException {
    return Files.readString(Path.of("/proc/self/status"))
        .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
  }

  /** Confines this process, and those that it starts from now on. */
  public static void confineCurrentProcess(String cpus) throws IOException, InterruptedException {
    Programs.runCommand(
        "taskset",
        "--all-tasks",
        "--pid",
        "--cpu-list",
        cpus,
        Long.toString(ProcessHandle.current().pid()));
  }

  /**
   * Writes a wrapper of {@code launcher} that starts node N on {@code cpusByNode[N]}. A node sizes
   * its threads when it starts, so it cannot be confined afterwards.
   */
  static void writeLauncher(Path file, String launcher, List<String> cpusByNode)
      throws IOException {
    String command = "'" + launcher.replace("'", "'\\''") + "' \"$@\"";
    List<String> lines = new ArrayList<>(List.of("#!/bin/sh", "unset _JAVA_OPTIONS", "case $3 in"));
    for (int nodeId = 0; nodeId < cpusByNode.size(); nodeId++) {
      lines.add(
          "*/node-%d.toml) exec taskset --cpu-list %s %s ;;"
              .formatted(nodeId, cpusByNode.get(nodeId), command));
    }
    lines.addAll(List.of("esac", "exec " + command));
    Files.write(file, lines);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
