package io.onelog.simulation.fault;

import io.onelog.simulation.cluster.Draws;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes clocks wrong. Half of the seeds have one wrong clock at a time, by any amount or rate,
 * which must change nothing. The others step any number of clocks by a little, which must not break
 * replication, or all clocks together by minutes, which must change no age. No repair corrects a
 * clock, so it stays wrong through restarts and recovery.
 */
final class ClockFaults {
  private static final int MAX_SMALL_STEP_SECONDS = 30;
  private static final Duration MAX_STEP = Duration.ofDays(4_000);

  private final RandomGenerator random;
  private final boolean stepsManyClocks;
  private final boolean stepsAllClocks;
  private @Nullable SimulatedHost wrongHost;

  ClockFaults(RandomGenerator random) {
    this.random = random;
    stepsManyClocks = Draws.drawChance(random, 50);
    stepsAllClocks = stepsManyClocks && Draws.drawChance(random, 50);
  }

  /** Changes the clock of {@code host} or of {@code allHosts}, and returns a description. */
  String changeClock(SimulatedHost host, List<SimulatedHost> allHosts) {
    if (stepsAllClocks) {
      // Clocks that are further behind would refuse the timestamps of producers.
      Duration error = Duration.ofMinutes(random.nextInt(-10, 30));
      for (SimulatedHost each : allHosts) {
        each.correctClock();
        each.adjustClock(error);
      }
      return "all hosts error=" + error;
    }
    if (stepsManyClocks) {
      return stepClock(host, Duration.ofSeconds(random.nextInt(MAX_SMALL_STEP_SECONDS + 1)));
    }
    if (wrongHost != null) {
      wrongHost.correctClock();
    }
    wrongHost = host;
    if (Draws.drawChance(random, 10)) {
      double rate = Draws.drawElement(random, List.of(0.1, 0.9, 1.1, 10.0));
      host.setClockRate(rate);
      return host.getName() + " rate=" + rate;
    }
    double exponent = random.nextDouble(Math.log((double) MAX_STEP.toSeconds()));
    return stepClock(host, Duration.ofSeconds((long) Math.exp(exponent)));
  }

  private String stepClock(SimulatedHost host, Duration size) {
    Duration step = random.nextBoolean() ? size : size.negated();
    host.adjustClock(step);
    return host.getName() + " step=" + step;
  }
}
