package io.onelog.bench.metrics;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads the usage of the broker processes on this machine from Linux's {@code /proc}. Pid files are
 * read at every sample, so a restarted broker is followed, with all CPU time since its start. The
 * time between a process's last sample and its death is not counted.
 */
public final class ProcessMonitor {
  // Indexes into /proc/PID/stat, counted from the field after the command name.
  private static final int USER_FIELD = 11;
  private static final int SYSTEM_FIELD = 12;
  private static final int START_TIME_FIELD = 19;
  // The first line of /proc/stat has the label, seven kinds of time, and then the steal time.
  private static final int STEAL_FIELD = 8;

  private final Path procDirectory;
  private final List<Long> pids;
  private final List<Path> pidFiles;
  private final Map<String, Long> previousTicks = new HashMap<>();

  /** Creates a monitor of {@code pids} and of the processes that {@code pidFiles} name. */
  public ProcessMonitor(List<Long> pids, List<Path> pidFiles) {
    this(Path.of("/proc"), pids, pidFiles);
  }

  ProcessMonitor(Path procDirectory, List<Long> pids, List<Path> pidFiles) {
    this.procDirectory = procDirectory;
    this.pids = List.copyOf(pids);
    this.pidFiles = List.copyOf(pidFiles);
  }

  /** Returns the usage since the previous call. */
  public Usage takeSample() {
    Usage usage = Usage.NONE;
    Set<String> brokerPids = findBrokerPids();
    for (String pid : brokerPids) {
      usage = usage.add(sampleProcess(pid));
    }
    if (!brokerPids.isEmpty()) {
      usage = usage.add(sampleMachine());
    }
    Usage generator = sampleProcess("self");
    return usage.add(new Usage(0, 0, 0, 0, 0, generator.userTicks() + generator.systemTicks()));
  }

  private Set<String> findBrokerPids() {
    Set<String> result = new LinkedHashSet<>();
    pids.forEach(pid -> result.add(pid.toString()));
    pidFiles.stream()
        .map(file -> readIfPresent(file).strip())
        .filter(text -> text.matches("[0-9]+"))
        .forEach(result::add);
    return result;
  }

  private Usage sampleProcess(String pid) {
    String stat = readIfPresent(procDirectory.resolve(pid, "stat"));
    if (stat.isEmpty()) {
      return Usage.NONE;
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    // The start time distinguishes processes that had the same pid.
    String process = pid + "@" + fields[START_TIME_FIELD];
    long userTicks = computeIncrease(process + " user", Long.parseLong(fields[USER_FIELD]));
    long systemTicks = computeIncrease(process + " system", Long.parseLong(fields[SYSTEM_FIELD]));
    long residentKib =
        readIfPresent(procDirectory.resolve(pid, "status"))
            .lines()
            .filter(line -> line.startsWith("VmRSS:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
            .sum();
    return new Usage(userTicks, systemTicks, residentKib * 1024, 0, 0, 0);
  }

  private Usage sampleMachine() {
    String line = readIfPresent(procDirectory.resolve("stat")).lines().findFirst().orElse("");
    String[] fields = line.split(" +", -1);
    if (fields.length <= STEAL_FIELD) {
      return Usage.NONE;
    }
    long totalTicks = Arrays.stream(fields, 1, STEAL_FIELD + 1).mapToLong(Long::parseLong).sum();
    long stealTicks = computeIncrease("steal", Long.parseLong(fields[STEAL_FIELD]));
    return new Usage(0, 0, 0, stealTicks, computeIncrease("machine", totalTicks), 0);
  }

  private long computeIncrease(String key, long ticks) {
    Long previous = previousTicks.put(key, ticks);
    return previous == null ? ticks : ticks - previous;
  }

  /** Returns an empty string if the file is unreadable, as it is after its process has exited. */
  private static String readIfPresent(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
