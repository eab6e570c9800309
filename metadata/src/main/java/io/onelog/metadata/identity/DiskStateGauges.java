package io.onelog.metadata.identity;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.Environment;
import io.onelog.metadata.protocol.DiskState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Shows this node's disk state, and counts the other running nodes by theirs. A diverged or
 * outdated node has no users, so it cannot authenticate a scrape of its own gauges.
 */
final class DiskStateGauges {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final Environment environment;
  private volatile List<DiskState> states = List.of();

  DiskStateGauges(Environment environment) {
    this.environment = environment;
  }

  void startSampling(Supplier<DiskState> outcome, BooleanSupplier isDiverged, DiskWitness witness) {
    Gauge.builder(
            "onelog.metadata.disk.unverified", () -> outcome.get() == DiskState.UNVERIFIED ? 1 : 0)
        .register(environment.metrics());
    Gauge.builder("onelog.metadata.disk.diverged", () -> isDiverged.getAsBoolean() ? 1 : 0)
        .register(environment.metrics());
    registerGauge("onelog.metadata.peers.diverged", Set.of(DiskState.DIVERGED));
    registerGauge("onelog.metadata.peers.unverified", DiskWitness.UNVERIFIED_STATES);
    environment
        .loop()
        .schedulePeriodic(SAMPLE_INTERVAL, () -> states = witness.listAnnouncedStates());
  }

  private void registerGauge(String name, Set<DiskState> countedStates) {
    Gauge.builder(name, () -> states.stream().filter(countedStates::contains).count())
        .register(environment.metrics());
  }
}
