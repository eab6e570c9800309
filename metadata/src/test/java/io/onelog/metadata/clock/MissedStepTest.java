package io.onelog.metadata.clock;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Storage nodes 3 and 4 are dead for the controller, and share the ISR of a shard with node 2. */
class MissedStepTest extends ClockTestBase {
  private static final ShardId SHARD = new ShardId(1, 2);

  @ParameterizedTest
  @CsvSource({"PT0S, PT1H", "PT0S, PT5S", "-PT1H, PT1H", "-PT1H, PT2H"})
  void shouldNotAgeMessageOfLeaderThatMissesStep(Duration earlierStep, Duration step) {
    restartWithDeadNodes(false);
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(earlierStep);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(step);
    simulator.runFor(Duration.ofSeconds(60));
    long slowMillis = getClock(3).getElapsedMillis();

    assertAgeIsAtMost(0, slowMillis, 1_000);

    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(30));

    NODE_IDS.forEach(nodeId -> assertAgeIsAtMost(nodeId, slowMillis, 31_000));
    for (int nodeId : NODE_IDS) {
      assertThat(computeAgeMillis(nodeId, slowMillis)).isGreaterThan(29_000);
      assertAgeIsAtMost(nodeId, startMillis, 130_100);
    }
  }

  @ParameterizedTest
  @CsvSource({"PT1H, PT5S", "PT5S, PT1H", "PT1H, PT1H"})
  void shouldNotAgeMessageOfLeaderThatMissesTwoSteps(Duration firstStep, Duration secondStep) {
    restartWithDeadNodes(false);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(firstStep);
    stepAllClocks(secondStep);
    simulator.runFor(Duration.ofSeconds(60));

    assertAgeIsAtMost(0, getClock(3).getElapsedMillis(), 1_000);
  }

  @Test
  void shouldNotAgeMessageOfLeaderThatMissesStepAndLaterOutage() {
    restartWithDeadNodes(false);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(Duration.ofHours(1));
    List.of(1, 2).forEach(this::stopNode);
    simulator.runFor(Duration.ofSeconds(10));
    List.of(1, 2).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(50));

    assertAgeIsAtMost(0, getClock(3).getElapsedMillis(), 1_000);
  }

  @Test
  void shouldNotAgeMessageOfLeaderThatMissesStepAndRestartOfAllVoters() {
    restartWithDeadNodes(false);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(Duration.ofHours(1));
    List.of(0, 1, 2).forEach(this::stopNode);
    simulator.runFor(Duration.ofSeconds(5));
    ClusterMetadata registeredImage = image;
    image = ClusterMetadata.EMPTY;
    List.of(0, 1, 2).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(20));
    List.of(0, 1, 2).forEach(nodeId -> nodes[nodeId].view().publish(registeredImage));
    simulator.runFor(Duration.ofSeconds(50));

    List.of(0, 1, 2).forEach(id -> assertAgeIsAtMost(id, getClock(3).getElapsedMillis(), 1_000));
  }

  @Test
  void shouldNotAgeMessageOfLeaderThatMissesStepAndReturnsWithAllVoters() {
    restartWithDeadNodes(false);
    simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    stepAllClocks(Duration.ofHours(1));
    List.of(0, 1, 2).forEach(this::stopNode);
    simulator.runFor(Duration.ofSeconds(60));
    long slowMillis = getClock(3).getElapsedMillis();
    simulator.getNetwork().heal();
    image = new ClusterMetadataBuilder().addNodes(5).addInitialStreams(3).build();
    List.of(0, 1, 2).forEach(this::startNode);
    simulator.runFor(Duration.ofSeconds(10));

    long ageMillis = computeAgeMillis(0, slowMillis);

    assertThat(ageMillis).isCloseTo(10_000, within(100L));
  }

  @Test
  void shouldAgeMessageFromAfterStepWhileDeadNodesLeadNothing() {
    restartWithDeadNodes(true);

    assertThat(measureAgeAfterStepWithoutNode3()).isCloseTo(60_000, within(100L));
  }

  @Test
  void shouldAgeMessageFromAfterStepWhileShardHasNoLeader() {
    restartWithDeadNodes(false);

    long ageMillis = measureAgeAfterStepWithoutNode3();

    assertThat(ageMillis).isCloseTo(60_000, within(100L));
  }

  @Test
  void shouldConfirmCorrectionWithoutDeadNodesThatLeadNothing() {
    restartWithDeadNodes(true);
    stopNode(3);
    long startMillis = getClock(0).getElapsedMillis();
    stepAllClocks(Duration.ofMinutes(-2));
    stepAllClocks(Duration.ofMinutes(2));
    simulator.runFor(Duration.ofSeconds(200));

    assertThat(computeAgeMillis(0, startMillis)).isCloseTo(240_000, within(100L));
  }

  private long measureAgeAfterStepWithoutNode3() {
    stopNode(3);
    stepAllClocks(Duration.ofHours(1));
    long startMillis = getClock(0).getElapsedMillis();
    simulator.runFor(Duration.ofSeconds(60));
    return computeAgeMillis(0, startMillis);
  }

  private void assertAgeIsAtMost(int nodeId, long startMillis, long maxAgeMillis) {
    ClusterClock clock = getClock(nodeId);
    assertThat(computeAgeMillis(nodeId, startMillis)).isLessThanOrEqualTo(maxAgeMillis);
    assertThat(clock.getRetentionReference().computeAgeMillis(startMillis))
        .isLessThanOrEqualTo(maxAgeMillis);
  }

  private long computeAgeMillis(int nodeId, long startMillis) {
    return getClock(nodeId).getDeliveryReference().computeAgeMillis(startMillis);
  }

  private void restartWithDeadNodes(boolean hasLeader) {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder().addNodes(5).addInitialStreams(3);
    List.of(3, 4).forEach(id -> builder.updateNode(id, node -> node.withAlive(false)));
    if (!hasLeader) {
      builder.updateShard(SHARD, shard -> shard.withElection(NO_NODE, NO_NODE));
    }
    image = builder.build();
    NODE_IDS.forEach(this::stopNode);
    startCluster();
  }
}
