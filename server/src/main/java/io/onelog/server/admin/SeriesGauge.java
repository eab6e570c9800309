package io.onelog.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Map;

/** A gauge per reader and stream, whose values are replaced together. */
final class SeriesGauge {
  record Series(String reader, String streamName) {}

  private final MultiGauge gauge;
  private final String readerTag;

  /** Scrapes read it from other threads. Replacing it spares registering every gauge again. */
  private volatile Map<Series, Long> values = Map.of();

  SeriesGauge(MeterRegistry metrics, String name, String readerTag) {
    this.gauge = MultiGauge.builder(name).register(metrics);
    this.readerTag = readerTag;
  }

  void setValues(Map<Series, Long> newValues) {
    boolean hasSameSeries = newValues.keySet().equals(values.keySet());
    values = newValues;
    if (!hasSameSeries) {
      gauge.register(newValues.keySet().stream().map(this::createRow).toList());
    }
  }

  private MultiGauge.Row<?> createRow(Series series) {
    return MultiGauge.Row.of(
        Tags.of(readerTag, series.reader(), "stream", series.streamName()),
        () -> values.getOrDefault(series, 0L));
  }
}
