package io.onelog.metadata.identity;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.Environment;
import io.onelog.metadata.protocol.DiskState;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Counts the other running nodes by disk state. A diverged or outdated node has no users, so it
 * cannot authenticate a scrape of its own gauges.
 */
final class PeerStateGauges {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final Environment environment;
  private volatile List<DiskState> states = List.of();

  PeerStateGauges(Environment environment) {
    this.environment = environment;
  }

  void startSampling(DiskWitness witness) {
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
