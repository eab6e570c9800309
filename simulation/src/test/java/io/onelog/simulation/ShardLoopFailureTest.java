package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard loop of a storage node stops while the node's other loops continue. */
class ShardLoopFailureTest {
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);

  private final FixedScenario scenario = new FixedScenario();

  /** One of the nodes also leads the controller. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldMoveAllLeadershipsAwayFromNodeWithStuckLoop(int nodeId) {
    scenario.runLoad(ONE_SECOND);
    assertThat(listLeaderIds()).contains(nodeId);

    getShardLoop(nodeId).setStalled(true);
    scenario.runLoad(
        MetadataConfig.DEFAULT.failureTimeout().plus(MetadataConfig.DEFAULT.heartbeatInterval()));

    assertThat(listLeaderIds()).doesNotContain(nodeId, ShardInfo.NO_NODE);
    long acknowledgedCount = scenario.countAcknowledged();
    scenario.runLoad(ONE_SECOND);
    assertThat(scenario.countAcknowledged()).isGreaterThan(acknowledgedCount + 90);
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldHoldNoElectionWhileLoopIsBusyOnEveryNode() {
    ClusterMetadata before = scenario.cluster.getMetadata();

    runWithBusyLoops(List.of(0, 1, 2));

    assertThat(scenario.cluster.getMetadata().getNodes()).isEqualTo(before.getNodes());
    assertThat(scenario.cluster.getMetadata().getStreams()).isEqualTo(before.getStreams());
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldDemoteOnlyNodeWithBusyLoopAndKeepItAlive() {
    ClusterMetadata before = scenario.cluster.getMetadata();

    runWithBusyLoops(List.of(0));

    ClusterMetadata after = scenario.cluster.getMetadata();
    assertThat(after.getNodes()).isEqualTo(before.getNodes());
    assertThat(after.getMembership().demotions()).containsOnlyKeys(0);
    assertThat(listLeaderIds()).doesNotContain(0, ShardInfo.NO_NODE);
    before.forEachShard(
        (shardId, shard) -> {
          if (shard.leaderId() != 0) {
            assertThat(after.getShard(shardId)).isEqualTo(shard);
          }
        });
    scenario.finishExactlyOnce();
  }

  /** The loops of a node that has just started are not compared. */
  private void runWithBusyLoops(List<Integer> nodeIds) {
    scenario.runLoad(Duration.ofSeconds(30));
    for (int round = 0; round < 20; round++) {
      nodeIds.forEach(id -> getShardLoop(id).setStalled(true));
      scenario.runLoad(Duration.ofMillis(400));
      nodeIds.forEach(id -> getShardLoop(id).setStalled(false));
      scenario.runLoad(Duration.ofMillis(10));
    }
  }

  @Test
  void shouldConfirmAccessRulesOnlyOnceEveryShardLoopHasThem() {
    SimulatedNode node = scenario.cluster.getNodes().getFirst();
    List<Integer> unconfirmedIds = new ArrayList<>();
    getShardLoop(1).setStalled(true);

    node.getProcess()
        .execute(
            () ->
                requireNonNull(node.getNode())
                    .getAccessEnforcer()
                    .enforceAccess(
                        null, Duration.ZERO, Duration.ofMillis(300), unconfirmedIds::addAll));
    scenario.simulator.runFor(ONE_SECOND);

    assertThat(unconfirmedIds).containsExactly(1);
  }

  private SimulatedLoop getShardLoop(int nodeId) {
    SimulatedLoop loop = scenario.cluster.getNodes().get(nodeId).getProcess().getLoops().get(1);
    assertThat(loop).hasToString("node" + nodeId + "/shard-1");
    return loop;
  }

  private List<Integer> listLeaderIds() {
    List<Integer> leaderIds = new ArrayList<>();
    scenario.cluster.getMetadata().forEachShard((_, shard) -> leaderIds.add(shard.leaderId()));
    return leaderIds;
  }
}
