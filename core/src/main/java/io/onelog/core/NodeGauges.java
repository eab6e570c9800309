package io.onelog.core;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleSupplier;

/**
 * Combines the gauges that the loops of a node register under equal names and tags into one series.
 * It is thread-safe. A scrape calls each {@code value} on its own thread.
 */
public final class NodeGauges {
  private record Series(String name, Tags tags) {}

  private final MeterRegistry registry;
  private final Map<Series, List<DoubleSupplier>> valuesBySeries = new HashMap<>();

  public NodeGauges(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Adds {@code value} to a sum. {@code tags} alternates keys and values. */
  public void registerSum(String name, DoubleSupplier value, String... tags) {
    register(new Series(name, Tags.of(tags)), value, Double::sum);
  }

  /** Adds {@code value} to a maximum. {@code tags} alternates keys and values. */
  public void registerMax(String name, DoubleSupplier value, String... tags) {
    register(new Series(name, Tags.of(tags)), value, Math::max);
  }

  private synchronized void register(
      Series series, DoubleSupplier value, DoubleBinaryOperator combiner) {
    List<DoubleSupplier> values =
        valuesBySeries.computeIfAbsent(series, _ -> new CopyOnWriteArrayList<>());
    values.add(value);
    if (values.size() == 1) {
      Gauge.builder(
              series.name(),
              () ->
                  values.stream()
                      .mapToDouble(DoubleSupplier::getAsDouble)
                      .reduce(combiner)
                      .orElse(0))
          .tags(series.tags())
          .register(registry);
    }
  }
}
