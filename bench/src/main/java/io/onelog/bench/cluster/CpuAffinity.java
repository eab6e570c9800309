package io.onelog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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
}
