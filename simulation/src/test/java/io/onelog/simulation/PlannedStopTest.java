package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PlannedStopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final FixedScenario scenario = new FixedScenario();

  /** The handover makes Kafka clients request metadata, which must complete before the close. */
  @Test
  void shouldKeepRunningBrieflyAfterHandover() {
    ShardId shardId = scenario.cluster.getShardId(FixedScenario.COMMANDS);
    SimulatedNode node = scenario.getLeader(shardId);

    node.stopGracefully();
    scenario.simulator.runUntil(
        () -> scenario.cluster.getMetadata().getLeaderId(shardId) != node.getId(), TIMEOUT);
    scenario.simulator.runFor(Duration.ofMillis(900));

    assertThat(node.isRunning()).isTrue();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    assertThat(node.isRunning()).isFalse();
  }

  @Test
  void shouldMoveControllerAndTakeStopLeaseBeforeExit() {
    SimulatedNode node =
        scenario.cluster.getNodes().get(scenario.cluster.getMetadata().getControllerId());
    SimulatedNode gateway = scenario.cluster.getNodes().getLast();

    node.stopGracefully();
    scenario.simulator.runUntil(
        () -> gateway.getMetadata().getControllerId() != node.getId(), TIMEOUT);

    assertThat(node.isRunning()).isTrue();
    assertThat(gateway.getMetadata().getMembership().stopLeases()).containsOnlyKeys(node.getId());
  }

  @Test
  void shouldReturnUnusedStopLease() {
    SimulatedNode node = scenario.cluster.getNodes().getFirst();
    node.submitCommand(Command.AcquireStopLease.createForced(node.getId()), _ -> {});

    scenario.simulator.runFor(Duration.ofSeconds(599));
    assertThat(node.getMetadata().getMembership().stopLeases()).containsOnlyKeys(node.getId());

    scenario.simulator.runFor(Duration.ofSeconds(2));
    assertThat(node.getMetadata().getMembership().stopLeases()).isEmpty();
  }
}
