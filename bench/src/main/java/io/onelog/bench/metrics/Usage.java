package io.onelog.bench.metrics;

import java.util.Map;
import java.util.TreeMap;

/**
 * Resource usage during an interval. Ticks are hundredths of a CPU-second.
 *
 * @param residentBytes the brokers' resident memory at the end of the interval
 * @param stealTicks time that the hypervisor withheld from the brokers' machines
 * @param machineTicks all CPU time of those machines, idle and stolen time included
 * @param generatorTicks user and system time of the load generator
 * @param threadGroups the brokers' threads, by {@link ThreadUsage#getGroupName}
 */
public record Usage(
    long userTicks,
    long systemTicks,
    long residentBytes,
    long stealTicks,
    long machineTicks,
    long generatorTicks,
    Map<String, ThreadUsage> threadGroups) {
  public static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0);
  public static final double TICKS_PER_SECOND = 100;

  /** Creates a usage without thread groups. */
  public Usage(
      long userTicks,
      long systemTicks,
      long residentBytes,
      long stealTicks,
      long machineTicks,
      long generatorTicks) {
    this(userTicks, systemTicks, residentBytes, stealTicks, machineTicks, generatorTicks, Map.of());
  }

  /** Returns the component-wise sum. */
  public Usage add(Usage other) {
    Map<String, ThreadUsage> groups = new TreeMap<>(threadGroups);
    other.threadGroups.forEach((name, group) -> groups.merge(name, group, ThreadUsage::add));
    return new Usage(
        userTicks + other.userTicks,
        systemTicks + other.systemTicks,
        residentBytes + other.residentBytes,
        stealTicks + other.stealTicks,
        machineTicks + other.machineTicks,
        generatorTicks + other.generatorTicks,
        groups);
  }
}
