package io.onelog.bench.report;

import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.ThreadUsage;
import io.onelog.bench.metrics.Usage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What some broker threads spend per acknowledged reading. See {@link ThreadUsage}. */
public record ReadingCost(
    double userMicros, double systemMicros, double voluntarySwitches, double involuntarySwitches) {
  /** The group of all threads. Its time also includes threads that exited between two samples. */
  public static final String TOTAL_GROUP = "total";

  /** A group with less than this share of both the time and the switches is not listed. */
  private static final double MIN_SHARE = 0.005;

  /** Returns the costs by thread group, or nothing if no reading or broker was measured. */
  static Map<String, ReadingCost> computeByGroup(List<Timeline.Entry> entries) {
    Usage usage = entries.stream().map(Timeline.Entry::usage).reduce(Usage.NONE, Usage::add);
    long readingCount =
        entries.stream().mapToLong(entry -> entry.getCount(Counter.READINGS_ACKNOWLEDGED)).sum();
    if (readingCount == 0 || usage.threadGroups().isEmpty()) {
      return Map.of();
    }
    ThreadUsage sum =
        usage.threadGroups().values().stream().reduce(ThreadUsage.NONE, ThreadUsage::add);
    Map<String, ReadingCost> costs = new LinkedHashMap<>();
    ThreadUsage other = ThreadUsage.NONE;
    for (Map.Entry<String, ThreadUsage> entry : usage.threadGroups().entrySet()) {
      if (isNegligible(entry.getValue(), sum) || entry.getKey().equals(ThreadUsage.OTHER_GROUP)) {
        other = other.add(entry.getValue());
      } else {
        costs.put(entry.getKey(), divideUsage(entry.getValue(), readingCount));
      }
    }
    ThreadUsage total =
        new ThreadUsage(
            usage.userTicks(),
            usage.systemTicks(),
            sum.voluntarySwitches(),
            sum.involuntarySwitches());
    costs.put(ThreadUsage.OTHER_GROUP, divideUsage(other, readingCount));
    costs.put(TOTAL_GROUP, divideUsage(total, readingCount));
    return costs;
  }

  private static boolean isNegligible(ThreadUsage group, ThreadUsage sum) {
    return group.userTicks() + group.systemTicks()
            <= MIN_SHARE * (sum.userTicks() + sum.systemTicks())
        && group.voluntarySwitches() <= MIN_SHARE * sum.voluntarySwitches();
  }

  private static ReadingCost divideUsage(ThreadUsage usage, long readingCount) {
    double microsPerTick = 1e6 / Usage.TICKS_PER_SECOND;
    return new ReadingCost(
        usage.userTicks() * microsPerTick / readingCount,
        usage.systemTicks() * microsPerTick / readingCount,
        (double) usage.voluntarySwitches() / readingCount,
        (double) usage.involuntarySwitches() / readingCount);
  }
}
