package io.onelog.simulation.history;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Counts how often one run reached each fault and each path. */
public final class Coverage {
  private final SortedMap<String, Long> counts = new TreeMap<>();

  public void increment(String name) {
    add(name, 1);
  }

  /** Adds {@code count}. Zero lists the name, so that a report shows what was never reached. */
  public void add(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  /** Adds each counter of {@code registry} as {@code name{key=value}}. */
  public void addCounters(MeterRegistry registry) {
    for (Meter meter : registry.getMeters()) {
      if (meter instanceof Counter counter) {
        StringJoiner tags = new StringJoiner(",", "{", "}").setEmptyValue("");
        meter.getId().getTags().forEach(tag -> tags.add(tag.getKey() + "=" + tag.getValue()));
        add(meter.getId().getName() + tags, (long) counter.count());
      }
    }
  }

  public SortedMap<String, Long> getCounts() {
    return counts;
  }
}
