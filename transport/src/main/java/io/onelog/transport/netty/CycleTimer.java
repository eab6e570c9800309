package io.onelog.transport.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a loop's cycles, for its metrics and for the {@link LoopBalancer}. Only long cycles
 * enter a histogram, because that would be a noticeable part of a short one.
 */
final class CycleTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CycleTimer.class);
  private static final long LONG_CYCLE_NANOS = Duration.ofMillis(2).toNanos();
  private static final long WARNING_NANOS = Duration.ofMillis(500).toNanos();

  private final String loopName;
  private final AtomicLong busyNanos = new AtomicLong();
  private long cycleCount;
  private long takenBusyNanos;
  private @Nullable Timer longCycles;

  CycleTimer(String loopName) {
    this.loopName = loopName;
  }

  void startMetrics(MeterRegistry metrics) {
    FunctionTimer.builder(
            "onelog.loop.cycle",
            this,
            timer -> timer.cycleCount,
            timer -> timer.busyNanos.doubleValue(),
            NANOSECONDS)
        .tag("loop", loopName)
        .register(metrics);
    longCycles =
        Timer.builder("onelog.loop.long.cycle")
            .tag("loop", loopName)
            .serviceLevelObjectives(
                Stream.of(5, 25, 100, 500).map(Duration::ofMillis).toArray(Duration[]::new))
            .register(metrics);
  }

  void recordCycle(long elapsedNanos) {
    cycleCount++;
    busyNanos.setRelease(busyNanos.getPlain() + elapsedNanos);
    if (elapsedNanos > LONG_CYCLE_NANOS && longCycles != null) {
      longCycles.record(elapsedNanos, NANOSECONDS);
      if (elapsedNanos > WARNING_NANOS) {
        LOGGER.warn("A cycle of loop {} took {} ms", loopName, NANOSECONDS.toMillis(elapsedNanos));
      }
    }
  }

  /** Returns the duration of the cycles since the last call. Callers hold the group's lock. */
  long takeBusyNanos() {
    long previousNanos = takenBusyNanos;
    takenBusyNanos = busyNanos.get();
    return takenBusyNanos - previousNanos;
  }
}
