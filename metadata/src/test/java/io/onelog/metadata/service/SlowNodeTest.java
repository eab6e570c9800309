package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.metadata.Command;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SlowNodeConfig;
import io.onelog.metadata.StreamConfig;
import io.onelog.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Demotions in a simulated cluster of three nodes with all roles. */
class SlowNodeTest extends ClusterTestBase {
  private static final Duration PAUSE_DURATION = Duration.ofMillis(150);
  private static final Duration RECOVERY_TIME = SlowNodeConfig.DEFAULT.recoveryTime();

  @BeforeEach
  void startCluster() {
    cluster.startVoters();
    simulator.runFor(TIMEOUT);
  }

  @Test
  void shouldMoveControllerLeadershipOffNodeThatIsPausedHalfOfTheTime() {
    int slowId = cluster.getControllerLeaderId();

    pauseRepeatedly(slowId, Duration.ofSeconds(5));

    assertThat(getDemotions()).containsOnlyKeys(slowId);
    assertThat(cluster.getControllerLeaderId()).isNotIn(slowId, ShardInfo.NO_NODE);
    assertThat(getMetadata().isAlive(slowId)).isTrue();
  }

  @Test
  void shouldDemoteNodeWithSlowDisk() {
    getDisk(1).setLatency(Duration.ofMillis(300), Duration.ofMillis(300));

    simulator.runFor(Duration.ofSeconds(5));

    assertThat(getDemotions()).containsOnlyKeys(1);
    assertThat(getDemotions().get(1).cause()).isEqualTo(Demotion.Cause.DISK);
  }

  @Test
  void shouldDemoteNodeWithSlowLoop() {
    SimulatedLoop loop = cluster.getNode(1).process().createLoop("shard-1");
    cluster.getNode(1).service().watchLoop(loop);
    simulator.runFor(Duration.ofSeconds(30));

    for (int count = 0; count < 15; count++) {
      loop.setStalled(true);
      simulator.runFor(Duration.ofMillis(300));
      loop.setStalled(false);
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(getDemotions()).containsOnlyKeys(1);
    assertThat(getDemotions().get(1).cause()).isEqualTo(Demotion.Cause.LOOPS);
  }

  @Test
  void shouldNotDemoteWhileMostNodesAreSlowAlike() {
    simulator.getNetwork().setDelay(Duration.ofMillis(80), Duration.ofMillis(100));
    List.of(0, 1, 2)
        .forEach(id -> getDisk(id).setLatency(Duration.ofMillis(250), Duration.ofMillis(300)));
    simulator.runFor(Duration.ofSeconds(30));
    simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(1));
    getDisk(0).setLatency(Duration.ZERO, Duration.ofMillis(1));
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(sumCounter("onelog.metadata.demotions")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1200, 3000, 10_000})
  void shouldNotDemoteForOnePause(int pauseMs) {
    for (int count = 0; count < 9; count++) {
      cluster.getNode(count % 3).process().pause();
      simulator.runFor(Duration.ofMillis(pauseMs));
      cluster.getNode(count % 3).process().resume();
      simulator.runFor(Duration.ofMillis(6_070));
    }

    assertThat(sumCounter("onelog.metadata.demotions")).isZero();
  }

  @Test
  void shouldDoubleRecoveryTimeAfterRelapse() {
    for (int factor : List.of(1, 2, 4)) {
      pauseRepeatedly(1, Duration.ofSeconds(5));
      simulator.runFor(RECOVERY_TIME.multipliedBy(factor));
      assertThat(getDemotions()).containsOnlyKeys(1);
      simulator.runFor(Duration.ofSeconds(4));
      assertThat(getDemotions()).isEmpty();
    }
  }

  @Test
  void shouldExchangeDemotedNodeForSlowerOneUnlessItHasRelapsed() {
    for (int nodeId : List.of(1, 2, 1)) {
      pauseRepeatedly(nodeId, Duration.ofSeconds(6));
      assertThat(getDemotions()).containsOnlyKeys(nodeId);
    }

    pauseRepeatedly(2, TIMEOUT);

    assertThat(getDemotions()).containsOnlyKeys(1);
  }

  @Test
  void shouldElectDemotedNodeLastAndGiveItNoNewShard() {
    pauseRepeatedly(1, Duration.ofSeconds(5));
    cluster.executeCommand(
        0, new Command.CreateStream("new", 6, StreamConfig.createDefault("new"), false));
    assertThat(getMetadata().getStreamByName("new").shards())
        .noneMatch(shard -> shard.leaderId() == 1);

    crashNode(0);
    simulator.runUntil(() -> isEveryShardLedByAnotherNode(0), TIMEOUT);

    assertThat(getMetadata().getStreamByName("new").shards())
        .allMatch(shard -> shard.leaderId() == 2);
  }

  @Test
  void shouldTellSlowLinkFromDistanceBetweenSites() {
    cluster.getRunningNodes().forEach(node -> node.process().crash());
    simulator.getNetwork().setHostDelay("node2", Duration.ofMillis(40));
    for (int id = 0; id < 3; id++) {
      cluster.startNode(
          new NodeDescriptor(
              id,
              List.of(NodeRole.values()),
              "site" + id,
              new HostPort("node" + id, 7000),
              null,
              null,
              null));
    }
    simulator.runFor(Duration.ofMinutes(1));
    assertThat(sumCounter("onelog.metadata.demotions")).isZero();

    simulator.getNetwork().setHostDelay("node2", Duration.ofMillis(100));
    simulator.runFor(Duration.ofSeconds(4));
    assertThat(getDemotions()).containsOnlyKeys(2);
    simulator.runFor(Duration.ofMinutes(2));
    assertThat(getDemotions()).containsOnlyKeys(2);
  }

  @Test
  void shouldNotDemoteNodeThatLeadsNothing() {
    int nodeId = (cluster.getControllerLeaderId() + 1) % 3;
    crashNode(nodeId);
    simulator.runUntil(() -> isEveryShardLedByAnotherNode(nodeId), TIMEOUT);
    startAndRegister(nodeId);

    pauseRepeatedly(nodeId, TIMEOUT);

    assertThat(getDemotions()).isEmpty();
  }

  @Test
  void shouldDemoteInSyncFollowerAfterItsWarmUp() {
    int nodeId = (cluster.getControllerLeaderId() + 1) % 3;
    crashNode(nodeId);
    simulator.runUntil(() -> isEveryShardLedByAnotherNode(nodeId), TIMEOUT);
    startAndRegister(nodeId);
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(isEveryShardLedByAnotherNode(nodeId)).isTrue();

    pauseRepeatedly(nodeId, Duration.ofSeconds(5));

    assertThat(getDemotions()).containsOnlyKeys(nodeId);
  }

  @Test
  void shouldEndDemotionAtRestart() {
    pauseRepeatedly(1, Duration.ofSeconds(5));
    crashNode(1);

    startAndRegister(1);

    assertThat(getDemotions()).isEmpty();
  }

  private Map<Integer, Demotion> getDemotions() {
    return getMetadata().getMembership().demotions();
  }

  private void pauseRepeatedly(int nodeId, Duration duration) {
    for (long count = duration.dividedBy(PAUSE_DURATION) / 2; count > 0; count--) {
      cluster.getNode(nodeId).process().pause();
      simulator.runFor(PAUSE_DURATION);
      cluster.getNode(nodeId).process().resume();
      simulator.runFor(PAUSE_DURATION);
    }
  }
}
