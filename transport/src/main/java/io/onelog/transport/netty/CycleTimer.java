package io.onelog.transport.netty;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a loop's cycles, each from its first event or task to the next poll. */
final class CycleTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CycleTimer.class);
  private static final long WARNING_NANOS = Duration.ofMillis(500).toNanos();

  private final String loopName;
  private final Timer timer;
  private boolean running;
  private long startNanos;

  CycleTimer(String loopName, MeterRegistry metrics) {
    this.loopName = loopName;
    this.timer =
        Timer.builder("onelog.loop.cycle")
            .tag("loop", loopName)
            .serviceLevelObjectives(
                Stream.of(1, 5, 25, 100, 500).map(Duration::ofMillis).toArray(Duration[]::new))
            .register(metrics);
  }

  /** Does nothing during a cycle. */
  void startCycle() {
    if (!running) {
      running = true;
      startNanos = System.nanoTime();
    }
  }

  void endCycle() {
    if (running) {
      running = false;
      long elapsedNanos = System.nanoTime() - startNanos;
      timer.record(elapsedNanos, TimeUnit.NANOSECONDS);
      if (elapsedNanos > WARNING_NANOS) {
        LOGGER.warn(
            "A cycle of loop {} took {} ms", loopName, TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
      }
    }
  }
}
