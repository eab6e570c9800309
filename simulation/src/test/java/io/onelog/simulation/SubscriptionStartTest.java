package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriptionStartTest {
  private final FixedScenario scenario = new FixedScenario();

  @Test
  void shouldAllowEarlyDeliveryOnlyOfCommitsThatCouldNotBeAnnounced() {
    SimulatedNode node = scenario.cluster.getNodes().getFirst();
    scenario.runLoad(Duration.ofSeconds(7));
    long announcedNanos = scenario.simulator.getNowNanos();
    scenario.runLoad(Duration.ofSeconds(2));
    scenario.simulator.getNetwork().partition(List.of("node0"), List.of("node1", "node2"));
    scenario.runLoad(Duration.ofSeconds(3));
    long unreachableNanos = scenario.simulator.getNowNanos();
    scenario.runLoad(Duration.ofSeconds(3));
    assertThat(allowsEarlyDelivery(unreachableNanos)).isFalse();

    node.getProcess()
        .getEnvironment()
        .metrics()
        .counter("onelog.session.barriers.incomplete", "stream", "commands", "shard", "0")
        .increment();

    assertThat(allowsEarlyDelivery(announcedNanos)).isFalse();
    assertThat(allowsEarlyDelivery(unreachableNanos)).isTrue();
  }

  private boolean allowsEarlyDelivery(long committedNanos) {
    long nowNanos = scenario.simulator.getNowNanos();
    return scenario
        .history
        .getIncompleteBarriers()
        .allowsEarlyDelivery(FixedScenario.COMMANDS::equals, committedNanos, nowNanos, nowNanos);
  }
}
