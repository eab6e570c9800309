package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.cluster.ClusterShape;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilentSiteTest {
  /** One of the sites has the controller's leader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldServeKafkaClientsOfOtherSitesWithinTheirTimeout(int silentIndex) {
    ClusterShape fixed = ClusterShape.createFixedShape();
    FixedScenario scenario =
        new FixedScenario(new ClusterShape(fixed.nodeRoles(), 3, 1, 3, fixed.tuning()), true);
    SilentSitePhase phase = new SilentSitePhase(scenario.simulation, silentIndex);
    assertThat(phase.isApplicable()).isTrue();

    phase.run();
    scenario.simulation.recover();
    scenario.simulation.finish();

    scenario.cluster.collectCounters();
    assertThat(scenario.getCount("onelog.kafka.forwarded{api=Produce}")).isPositive();
  }
}
