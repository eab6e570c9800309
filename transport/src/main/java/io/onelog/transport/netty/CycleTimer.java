package io.onelog.transport.netty;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a loop's cycles, for its metrics and for the {@link LoopBalancer}. */
final class CycleTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CycleTimer.class);
  private static final long WARNING_NANOS = Duration.ofMillis(500).toNanos();

  private final String loopName;
  private final AtomicLong busyNanos = new AtomicLong();
  private @Nullable Timer timer;

  CycleTimer(String loopName) {
    this.loopName = loopName;
  }

  void startMetrics(MeterRegistry metrics) {
    timer =
        Timer.builder("onelog.loop.cycle")
            .tag("loop", loopName)
            .serviceLevelObjectives(
                Stream.of(1, 5, 25, 100, 500).map(Duration::ofMillis).toArray(Duration[]::new))
            .register(metrics);
  }

  void recordCycle(long elapsedNanos) {
    busyNanos.addAndGet(elapsedNanos);
    if (timer != null) {
      timer.record(elapsedNanos, TimeUnit.NANOSECONDS);
      if (elapsedNanos > WARNING_NANOS) {
        LOGGER.warn(
            "A cycle of loop {} took {} ms", loopName, TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
      }
    }
  }

  /** Returns the duration of the cycles since the last call. Thread-safe. */
  long takeBusyNanos() {
    return busyNanos.getAndSet(0);
  }
}
