package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.metadata.NodeLink;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SiteRule;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import io.onelog.metadata.state.StopCheck;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One shard on nodes 0 to 2, in sites a, b and c. Node 3 is in site a, and node 4 in site c. */
class SitePlacementTest {
  private static final ShardId SHARD = new ShardId(0, 0);
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder()
          .addNodesInRacks("a", "b", "c", "a", "c")
          .addStream(0, "s", "s/{key}", 1)
          .updateShard(SHARD, _ -> new ShardInfo(REPLICAS, 0, 1, REPLICAS, List.of(), 0));

  @Test
  void shouldWaitWithDrainForDeadNodeOfSameSite() {
    builder.updateMembership(membership -> membership.withDraining(2, true));
    builder.updateNode(4, node -> node.withAlive(false));
    assertThat(planMoves()).isEmpty();
    assertThat(ClusterProgress.findPendingWork(builder.build()))
        .anyMatch(work -> work.contains("where node 4 is dead"));

    builder.updateNode(4, node -> node.withAlive(true));
    assertThat(planMoves()).containsExactly(new StartMove(SHARD, REPLICAS, List.of(0, 1, 4)));
  }

  @Test
  void shouldLeaveSiteWhoseNodesAreAllDraining() {
    builder.updateNode(4, node -> node.withAlive(false));
    builder.updateMembership(membership -> membership.withDraining(2, true).withDraining(4, true));

    assertThat(planMoves()).containsExactly(new StartMove(SHARD, REPLICAS, List.of(0, 1, 3)));
  }

  @Test
  void shouldRestoreThirdSiteWhileDrainRuns() {
    List<Integer> twoSites = List.of(0, 1, 3);
    ShardId otherId = new ShardId(1, 0);
    builder
        .addStream(1, "t", "t/{key}", 1)
        .updateShard(otherId, _ -> new ShardInfo(twoSites, 0, 1, twoSites, List.of(), 0))
        .updateMembership(membership -> membership.withDraining(2, true));

    assertThat(planMoves()).contains(new StartMove(otherId, twoSites, List.of(4, 1, 3)));
  }

  @Test
  void shouldRefuseStopThatLeavesOnlyMembersOfOneSite() {
    moveWithinSite(List.of(0, 1, 3));
    builder.updateNode(2, node -> node.withAlive(false));

    assertThat(findBlockers(1, List.of())).hasSize(1);
    assertThat(StopCheck.stopsShard(builder.build(), Set.of(1), List.of())).isTrue();
    assertThat(findBlockers(3, List.of())).isEmpty();
  }

  @Test
  void shouldRefuseStopThatLeavesVotersWithoutLink() {
    HostPort address = new HostPort("host", 1);
    builder.updateMembership(
        membership ->
            membership.withVoters(
                VoterSet.createConfigured(Map.of(0, address, 3, address, 4, address))));

    assertThat(findBlockers(3, List.of(NodeLink.between(4, 0))))
        .contains("nodes 0 and 4 cannot reach each other");
    assertThat(findBlockers(4, List.of(NodeLink.between(4, 0)))).isEmpty();
  }

  @Test
  void shouldElectWithoutWholeSiteOnlyUnderRecordedRule() {
    ShardInfo shard = moveWithinSite(List.of(0, 1, 2, 3));

    assertThat(Quorums.canElect(shard, Set.of(1, 2)::contains, 2)).isTrue();
    assertThat(Quorums.canElect(shard, Set.of(0, 3)::contains, 2)).isFalse();
    assertThat(Quorums.canElect(shard, Set.of(0, 1)::contains, 2)).isFalse();
    assertThat(StopCheck.stopsShard(builder.build(), Set.of(0, 3), List.of())).isFalse();
    assertThat(
            List.of(
                shard.withIsr(shard.isr(), List.of(), SiteRule.NONE),
                shard.withIsr(shard.isr(), List.of(1)),
                shard.withElection(ShardInfo.GREATEST_LOG, ShardInfo.NO_NODE),
                shard.withSkippedEpochs(ShardInfo.LOSS_EPOCH_STEP)))
        .noneMatch(changed -> Quorums.canElect(changed, Set.of(1, 2)::contains, 2));
  }

  @Test
  void shouldRefuseManualPlacementInTwoSitesOnlyWhileThirdIsAlive() {
    assertThat(SiteRule.findPlacementRefusal(builder.build(), List.of(3, 1, 4))).isNull();
    assertThat(SiteRule.findPlacementRefusal(builder.build(), List.of(0, 3, 2)))
        .contains("fewer than 3 racks");

    builder.updateNode(1, node -> node.withAlive(false));

    assertThat(SiteRule.findPlacementRefusal(builder.build(), List.of(0, 3, 2))).isNull();
  }

  private ShardInfo moveWithinSite(List<Integer> isr) {
    ShardInfo moving = requireNonNull(builder.build().getShard(SHARD)).withTarget(List.of(3, 1, 2));
    ShardInfo recorded =
        moving.withIsr(
            isr, List.of(), SiteRule.fromPlacement(builder.build(), moving).restrictTo(isr));
    builder.updateShard(SHARD, _ -> recorded);
    return recorded;
  }

  private List<String> findBlockers(int nodeId, List<NodeLink> cutLinks) {
    return StopCheck.findBlockers(builder.build(), nodeId, _ -> true, _ -> true, cutLinks);
  }

  private List<StartMove> planMoves() {
    return MovePlanner.planMoves(builder.build(), 8);
  }
}
