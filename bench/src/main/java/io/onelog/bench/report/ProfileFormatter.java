package io.onelog.bench.report;

import java.util.Formatter;
import java.util.Map;

/** Formats the tables that say where the brokers' CPU time and latency go. */
final class ProfileFormatter {
  private ProfileFormatter() {}

  static void appendCosts(Formatter output, Map<String, ReadingCost> costs) {
    if (!costs.isEmpty()) {
      output.format(
          "%n%-20s %9s %9s %9s %12s %12s%n",
          "Per reading", "us", "user", "system", "wake-ups", "preemptions");
    }
    costs.forEach(
        (group, cost) ->
            output.format(
                "%-20s %9.2f %9.2f %9.2f %12.4f %12.4f%n",
                group,
                cost.userMicros() + cost.systemMicros(),
                cost.userMicros(),
                cost.systemMicros(),
                cost.voluntarySwitches(),
                cost.involuntarySwitches()));
  }

  static void appendActivity(Formatter output, BrokerActivity activity) {
    if (!activity.stages().isEmpty()) {
      output.format(
          "%n%-20s %9s %9s %9s %12s%n", "Stage, ms", "mean", "p50 <=", "p99 <=", "samples/s");
    }
    activity
        .stages()
        .forEach(
            (label, stage) ->
                output.format(
                    "%-20s %9.2f %9.2f %9.2f %,12.0f%n",
                    label, stage.meanMs(), stage.p50Ms(), stage.p99Ms(), stage.samplesPerSecond()));
    if (!activity.loops().isEmpty()) {
      output.format("%n%-20s %9s %9s %9s%n", "Loops", "count", "cycles/s", "busiest");
    }
    activity
        .loops()
        .forEach(
            (group, loops) ->
                output.format(
                    "%-20s %9d %,9.0f %8.0f%%%n",
                    group, loops.count(), loops.cyclesPerSecond(), loops.maxBusyPercent()));
    if (!activity.rates().isEmpty()) {
      output.format("%nPer second, on %d nodes%n", activity.nodeCount());
    }
    activity
        .rates()
        .forEach((name, rate) -> output.format("%-20s %,9.0f%n", name.replace('_', ' '), rate));
  }
}
