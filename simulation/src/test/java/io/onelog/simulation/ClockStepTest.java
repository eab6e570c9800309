package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.mqtt.ExpiryProbe;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps each node's clock in turn. The checkers judge every timestamp, expiry and deletion. */
@Tag("slow")
class ClockStepTest {
  @ParameterizedTest
  @ValueSource(strings = {"P40D", "-P40D"})
  void shouldExpireAndDeleteOnlyByTrueTime(Duration step) {
    ClusterShape shape = ClusterShape.createFixedShape();
    shape.tuning().put("metadata.cluster_settings.retention_ms", "15000");
    FixedScenario scenario = new FixedScenario(shape, true);
    scenario.addGroupMember();
    ExpiryProbe probe = scenario.simulation.getWorkload().addClient("expiry", ExpiryProbe::new);

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      runLoad(scenario, probe);
      node.getHost().adjustClock(step);
      scenario.simulator.runFor(Duration.ofSeconds(1));
      runLoad(scenario, probe);
      node.getHost().correctClock();
    }
    assertThat(scenario.getCount("time.expiries_checked")).isZero();
    scenario.simulator.runFor(Duration.ofSeconds(30));
    runLoad(scenario, probe);

    assertThat(scenario.getCount("time.expiries_checked")).isPositive();
    assertThat(scenario.getCount("time.deletions_checked")).isPositive();
    assertThat(scenario.getCount("time.undecidable")).isZero();
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldDeleteRecordsThatHaveExpiredByEveryClockWhileClocksDisagree() {
    ClusterShape shape = ClusterShape.createFixedShape();
    shape.tuning().put("metadata.cluster_settings.retention_ms", "15000");
    FixedScenario scenario = new FixedScenario(shape, true);
    scenario.runLoad(Duration.ofSeconds(1));
    ShardId shardId = new ShardId(1, 0);
    Replica replica = requireNonNull(scenario.getLeader(shardId).getReplica(shardId));

    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getHost().adjustClock(Duration.ofSeconds(10L * node.getId())));
    scenario.simulator.runFor(Duration.ofMinutes(1));
    long startOffset = replica.getLogStartOffset();

    scenario.cluster.getNodes().forEach(node -> node.getHost().correctClock());
    scenario.simulator.runUntil(() -> replica.getLogStartOffset() > 0, Duration.ofSeconds(20));
    assertThat(startOffset).isPositive();
  }

  @Test
  void shouldExpireAndDeleteNothingEarlyWhenAllClocksStepForward() {
    ClusterShape shape = ClusterShape.createFixedShape();
    shape.tuning().put("metadata.cluster_settings.retention_ms", "40000");
    FixedScenario scenario = new FixedScenario(shape, true);
    ExpiryProbe probe = scenario.simulation.getWorkload().addClient("expiry", ExpiryProbe::new);
    runLoad(scenario, probe);
    ShardId shardId = new ShardId(1, 0);
    Replica replica = requireNonNull(scenario.getLeader(shardId).getReplica(shardId));

    scenario.cluster.getNodes().forEach(node -> node.getHost().adjustClock(Duration.ofDays(40)));
    for (int count = 0; count < 100; count++) {
      probe.generateLoad();
      scenario.simulator.runFor(Duration.ofMillis(300));
    }

    assertThat(scenario.getCount("time.expiries_seen")).isZero();
    assertThat(replica.getLogStartOffset()).isZero();
    scenario.simulator.runUntil(() -> replica.getLogStartOffset() > 0, Duration.ofSeconds(40));
  }

  private static void runLoad(FixedScenario scenario, ExpiryProbe probe) {
    for (int count = 0; count < 10; count++) {
      probe.generateLoad();
      scenario.runLoad(Duration.ofMillis(200));
    }
  }
}
