package io.onelog.bench.metrics;

import java.io.File;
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
import org.jspecify.annotations.Nullable;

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

  private record TaskSample(String name, ThreadUsage usage, long residentBytes) {}

  private final Path procDirectory;
  private final List<Long> pids;
  private final List<Path> pidFiles;
  private final Map<String, Long> previousTotals = new HashMap<>();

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
      usage = usage.add(sampleProcess(pid)).add(new Usage(0, 0, 0, 0, 0, 0, sampleThreads(pid)));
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
    TaskSample process = sampleTask(procDirectory.resolve(pid));
    return process == null
        ? Usage.NONE
        : new Usage(
            process.usage().userTicks(),
            process.usage().systemTicks(),
            process.residentBytes(),
            0,
            0,
            0);
  }

  private Map<String, ThreadUsage> sampleThreads(String pid) {
    Map<String, ThreadUsage> groups = new HashMap<>();
    File[] directories = procDirectory.resolve(pid, "task").toFile().listFiles();
    for (File directory : directories == null ? new File[0] : directories) {
      TaskSample thread = sampleTask(directory.toPath());
      if (thread != null && !thread.usage().equals(ThreadUsage.NONE)) {
        groups.merge(ThreadUsage.getGroupName(thread.name()), thread.usage(), ThreadUsage::add);
      }
    }
    return groups;
  }

  /** Samples the process or thread of {@code directory}, or returns null if it has exited. */
  private @Nullable TaskSample sampleTask(Path directory) {
    String stat = readIfPresent(directory.resolve("stat"));
    String status = readIfPresent(directory.resolve("status"));
    if (stat.isEmpty() || status.isEmpty()) {
      return null;
    }
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
    // The start time distinguishes tasks that had the same id.
    String task = directory + "@" + fields[START_TIME_FIELD];
    return new TaskSample(
        stat.substring(stat.indexOf('(') + 1, nameEnd),
        new ThreadUsage(
            computeIncrease(task + " user", Long.parseLong(fields[USER_FIELD])),
            computeIncrease(task + " system", Long.parseLong(fields[SYSTEM_FIELD])),
            computeIncrease(
                task + " voluntary", parseStatusField(status, "voluntary_ctxt_switches:")),
            computeIncrease(
                task + " involuntary", parseStatusField(status, "nonvoluntary_ctxt_switches:"))),
        parseStatusField(status, "VmRSS:") * 1024);
  }

  private static long parseStatusField(String status, String label) {
    return status
        .lines()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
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

  private long computeIncrease(String key, long total) {
    Long previous = previousTotals.put(key, total);
    return previous == null ? total : total - previous;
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
