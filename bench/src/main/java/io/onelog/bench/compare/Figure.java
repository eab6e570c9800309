package io.onelog.bench.compare;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;

/** A column of the comparison, and where the JSON report has its value. */
public enum Figure {
  ACKNOWLEDGED_RATE("acked/s", "/throughput/readings_per_second"),
  READINGS_PER_CPU_SECOND("per-cpu-s", "/throughput/readings_per_cpu_second"),
  CPU_MICROS("us", "/throughput/readings_per_cpu_second"),
  USER_MICROS("user", "/reading_costs/total/user_micros"),
  SYSTEM_MICROS("sys", "/reading_costs/total/system_micros"),
  CORES("cores", "/throughput/broker_cores"),
  WAKE_UPS("wake-ups", "/reading_costs/total/voluntary_switches"),
  CYCLES("cycles/s", "/broker_activity/rates/cycles"),
  FRAMES("frames/s", "/broker_activity/rates/remote_frames"),
  ENTRIES("entries/s", "/broker_activity/rates/entries"),
  SYNCS("syncs/s", "/broker_activity/rates/wal_syncs"),
  ACKNOWLEDGMENT("ack", "/latencies/acknowledgment"),
  COMMAND("command", "/latencies/command"),
  CONSUMER("consumer", "/latencies/consumer"),
  LAG("lag", "/latencies/generator_lag"),
  STEAL("steal%", "/throughput/steal_percent");

  private final String label;
  private final String pointer;

  Figure(String label, String pointer) {
    this.label = label;
    this.pointer = pointer;
  }

  /** Returns the figure with {@code label}, or throws {@link IllegalArgumentException}. */
  public static Figure parse(String label) {
    return Arrays.stream(values())
        .filter(figure -> figure.label.equals(label))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "figure '" + label + "' is not one of " + List.of(values())));
  }

  public boolean isLatency() {
    return pointer.startsWith("/latencies");
  }

  boolean isHigherBetter() {
    return this == ACKNOWLEDGED_RATE || this == READINGS_PER_CPU_SECOND;
  }

  /** Returns the value in {@code report}, unless it was not measured. */
  OptionalDouble readValue(JsonNode report) {
    JsonNode node = report.at(pointer);
    if (isLatency()) {
      return node.path("count").asLong() > 0
          ? OptionalDouble.of(node.path("p99_ms").asDouble())
          : OptionalDouble.empty();
    } else if (this == CPU_MICROS) {
      return node.asDouble() > 0
          ? OptionalDouble.of(1e6 / node.asDouble())
          : OptionalDouble.empty();
    }
    return node.isNumber() ? OptionalDouble.of(node.asDouble()) : OptionalDouble.empty();
  }

  @Override
  public String toString() {
    return label;
  }
}
