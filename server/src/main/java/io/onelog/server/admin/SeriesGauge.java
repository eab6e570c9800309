package io.onelog.server.admin;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.Environment;
import io.onelog.core.loop.BudgetedJob;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;

/** A gauge per reader and stream, whose values are replaced together. */
final class SeriesGauge {
  /** Beyond this count, only the series with the greatest values are exported. */
  private static final int MAX_SERIES_COUNT = 10_000;

  private static final int REGISTRATION_WORK_UNITS = 50;

  record Series(String reader, String streamName) {}

  private final Environment environment;
  private final String name;
  private final String readerTag;
  private final BudgetedJob registration;
  private final Map<Series, Gauge> gauges = new HashMap<>();

  /** The series that have a gauge and no value, or a value and no gauge. */
  private final Queue<Series> changedSeries = new ArrayDeque<>();

  /** Scrapes read it from other threads. Replacing it spares registering every gauge again. */
  private volatile Map<Series, Long> values = Map.of();

  SeriesGauge(Environment environment, String name, String readerTag) {
    this.environment = environment;
    this.name = name;
    this.readerTag = readerTag;
    this.registration = new BudgetedJob(environment.loop(), this::updateNextGauge);
  }

  void setValues(Map<Series, Long> newValues) {
    values =
        newValues.size() <= MAX_SERIES_COUNT
            ? newValues
            : newValues.entrySet().stream()
                .sorted(Map.Entry.<Series, Long>comparingByValue().reversed())
                .limit(MAX_SERIES_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    changedSeries.clear();
    gauges.keySet().stream()
        .filter(series -> !values.containsKey(series))
        .forEach(changedSeries::add);
    values.keySet().stream()
        .filter(series -> !gauges.containsKey(series))
        .forEach(changedSeries::add);
    registration.runSteps();
  }

  private boolean updateNextGauge() {
    Series series = changedSeries.poll();
    if (series == null) {
      return false;
    }
    environment.loop().getWorkBudget().charge(REGISTRATION_WORK_UNITS);
    Gauge removed = gauges.remove(series);
    if (removed == null) {
      gauges.put(
          series,
          Gauge.builder(name, () -> values.getOrDefault(series, 0L))
              .tags(readerTag, series.reader(), "stream", series.streamName())
              .register(environment.metrics()));
    } else {
      environment.metrics().remove(removed);
    }
    return true;
  }
}
