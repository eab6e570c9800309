package io.onelog.bench.report;

import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Usage;
import java.util.List;

/**
 * Average rates and costs over some seconds of a run. Broker figures are zero if no broker process
 * was monitored.
 *
 * @param readingsPerSecond acknowledged readings
 * @param commandsPerSecond commands received by devices
 * @param brokerCores user and system CPU-seconds per second, over all broker processes
 * @param peakResidentBytes the highest sum over all broker processes
 * @param stealPercent the share of the broker machines' CPU time that the hypervisor withheld
 */
public record Throughput(
    double readingsPerSecond,
    double commandsPerSecond,
    double scannedBytesPerSecond,
    double readingsPerCpuSecond,
    double brokerCores,
    double brokerUserCores,
    double brokerSystemCores,
    long peakResidentBytes,
    double stealPercent,
    double generatorCores) {

  static Throughput average(List<Timeline.Entry> entries) {
    Usage usage = entries.stream().map(Timeline.Entry::usage).reduce(Usage.NONE, Usage::add);
    double ticksPerCore = entries.size() * Usage.TICKS_PER_SECOND;
    double readingsPerSecond = computeRate(entries, Counter.READINGS_ACKNOWLEDGED);
    double brokerCores = divide(usage.userTicks() + usage.systemTicks(), ticksPerCore);
    return new Throughput(
        readingsPerSecond,
        computeRate(entries, Counter.COMMANDS_RECEIVED),
        computeRate(entries, Counter.BYTES_SCANNED),
        brokerCores == 0 ? 0 : readingsPerSecond / brokerCores,
        brokerCores,
        divide(usage.userTicks(), ticksPerCore),
        divide(usage.systemTicks(), ticksPerCore),
        entries.stream().mapToLong(entry -> entry.usage().residentBytes()).max().orElse(0),
        divide(100 * usage.stealTicks(), (double) usage.machineTicks()),
        divide(usage.generatorTicks(), ticksPerCore));
  }

  private static double computeRate(List<Timeline.Entry> entries, Counter counter) {
    return entries.stream().mapToLong(entry -> entry.getCount(counter)).average().orElse(0);
  }

  private static double divide(long dividend, double divisor) {
    return divisor == 0 ? 0 : dividend / divisor;
  }
}
