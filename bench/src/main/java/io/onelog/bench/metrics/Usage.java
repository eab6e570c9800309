package io.onelog.bench.metrics;

/**
 * Resource usage during an interval. Ticks are hundredths of a CPU-second.
 *
 * @param residentBytes the brokers' resident memory at the end of the interval
 * @param stealTicks time that the hypervisor withheld from the brokers' machines
 * @param machineTicks all CPU time of those machines, idle and stolen time included
 * @param generatorTicks user and system time of the load generator
 */
public record Usage(
    long userTicks,
    long systemTicks,
    long residentBytes,
    long stealTicks,
    long machineTicks,
    long generatorTicks) {
  public static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0);
  public static final double TICKS_PER_SECOND = 100;

  /** Returns the component-wise sum. */
  public Usage add(Usage other) {
    return new Usage(
        userTicks + other.userTicks,
        systemTicks + other.systemTicks,
        residentBytes + other.residentBytes,
        stealTicks + other.stealTicks,
        machineTicks + other.machineTicks,
        generatorTicks + other.generatorTicks);
  }
}
