package io.onelog.kafka.protocol;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.Errors;

/** Counts the error codes that are sent to clients, on any loop. */
public final class ErrorCounter {
  private final MeterRegistry metrics;
  private final Map<Errors, Counter> counters = new ConcurrentHashMap<>();

  public ErrorCounter(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  /** Counts {@code error} unless it is {@code NONE}, and returns its code. */
  public short recordError(Errors error) {
    if (error != Errors.NONE) {
      counters.computeIfAbsent(error, this::createCounter).increment();
    }
    return error.code();
  }

  private Counter createCounter(Errors error) {
    return metrics.counter("onelog.kafka.errors", "error", error.name());
  }
}
