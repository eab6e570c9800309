package io.onelog.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeReplacement;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.ShardLoad;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.LoadReport;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerRecord.EndReplacement;
import io.onelog.metadata.state.ControllerRecord.ReplaceVoter;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import io.onelog.metadata.state.ControllerRecord.StartReplacement;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairPlannerTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final NodeReplacement OVERDUE = new NodeReplacement(true, ShardInfo.NO_NODE);

  /** Every shard is on nodes 0 to 2, and led by node 0. */
  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(4).addNodes(5);

  private final Map<Integer, LoadReport> reports = new HashMap<>();

  @BeforeEach
  void prepareShards() {
    updateShards(shard -> shard.withLeader(0));
    IntStream.range(0, 5).forEach(id -> reports.put(id, new LoadReport(0, 1000, Map.of())));
  }

  @Test
  void shouldWaitForDelayWhileShardsCanWrite() {
    killNode(2);

    assertThat(planRepairs(8)).isEmpty();
  }

  @Test
  void shouldRepairMostExposedShardFirst() {
    ShardId exposed = new ShardId(3, 3);
    replaceNode(2);
    builder.updateShard(exposed, shard -> shard.withIsr(List.of(0, 1), List.of(1)));

    assertThat(planMoves(1))
        .extracting(StartMove::shardId)
        .containsExactly(exposed, new ShardId(0, 0));
  }

  @Test
  void shouldRepairOneReplicaAtOnceIfOnlyLeaderIsAlive() {
    killNode(2);
    updateShards(shard -> shard.withIsr(List.of(0, 1), List.of()));
    killNode(1);
    builder.updateShard(SHARD, shard -> shard.withElection(ShardInfo.NO_NODE, ShardInfo.NO_NODE));

    assertThat(planRepairs(8)).first().isEqualTo(new StartReplacement(2, 1, false));
    assertThat(planMoves(8))
        .hasSize(15)
        .allMatch(
            move -> !move.shardId().equals(SHARD) && move.target().containsAll(List.of(0, 1)));
    startMoves(8);
    assertThat(planRepairs(8)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldRepairAtOnceIfOneOfTwoLiveReplicasHasFullDisk(int fullId) {
    reports.put(fullId, new LoadReport(950, 1000, Map.of(), false));
    killNode(2);
    assertThat(planRepairs(8)).isEmpty();

    reports.put(fullId, new LoadReport(999, 1000, Map.of(), true));

    assertThat(planMoves(8)).hasSize(16).noneMatch(move -> move.target().contains(2));
    startMoves(8);
    assertThat(planRepairs(8)).isEmpty();
  }

  @Test
  void shouldRepairAtOnceIfOnlyLeaderAndItsSuccessorInOneSiteAreAlive() {
    setRacks("a", "b", "c", "a", "c");
    builder.updateShard(
        SHARD,
        _ ->
            new ShardInfo(List.of(0, 1, 2), 0, 1, List.of(0, 1), List.of(), 0)
                .withTarget(List.of(3, 1, 2)));
    killNode(1);
    killNode(2);

    assertThat(planMoves(100)).contains(new StartMove(SHARD, List.of(3, 1, 2), List.of(3, 1, 4)));
  }

  @Test
  void shouldNotQueueBlockedShardBehindOtherCopies() {
    builder.updateShard(
        SHARD, _ -> new ShardInfo(List.of(0, 2, 4), 0, 1, List.of(0, 4), List.of(), 0));
    builder.updateShard(
        new ShardId(2, 0),
        _ ->
            new ShardInfo(List.of(0, 3, 2), 0, 1, List.of(0, 3), List.of(), 0)
                .withTarget(List.of(0, 3, 1)));
    builder.updateShard(new ShardId(2, 1), shard -> shard.withTarget(List.of(0, 1, 3)));
    replaceNode(2);
    killNode(4);

    assertThat(planMoves(1)).extracting(StartMove::shardId).containsExactly(SHARD);
  }

  @Test
  void shouldNotReduceRacks() {
    setRacks("a", "b", "c", "a", "b");
    replaceNode(2);
    assertThat(planMoves(100)).isEmpty();

    setRacks("a", "b", "c", "a", "c");
    replaceNode(2);
    assertThat(planMoves(100)).hasSize(16).allMatch(move -> move.target().contains(4));
  }

  @Test
  void shouldStayBelow90PercentOfDiskAlsoWithOldReports() {
    Map<ShardId, ShardLoad> loads = new HashMap<>();
    builder.build().forEachShard((shardId, _) -> loads.put(shardId, new ShardLoad(100, 0)));
    reports.put(0, new LoadReport(1600, 2000, loads));
    reports.put(3, new LoadReport(550, 1000, Map.of()));
    reports.remove(4);
    replaceNode(2);

    assertThat(planMoves(100)).hasSize(3).allMatch(move -> move.target().contains(3));
    startMoves(100);
    updateShards(
        shard -> shard.move() == null ? shard : shard.withIsr(List.of(0, 1, 3), List.of()));
    assertThat(planMoves(100)).isEmpty();
  }

  @Test
  void shouldTurnCopyBackWhenDestinationFills() {
    replaceNode(2);
    startMoves(1);

    reports.put(3, new LoadReport(901, 1000, Map.of()));

    assertThat(planMoves(1))
        .singleElement()
        .matches(move -> move.expectedTarget().contains(3) && move.target().contains(2));
  }

  @Test
  void shouldTurnCopyBackOnlyOnceReturnedReplicaIsInSync() {
    replaceNode(2);
    updateShards(shard -> shard.withIsr(List.of(0, 1), List.of()));
    startMoves(1);
    builder.updateNode(2, node -> node.withAlive(true));
    assertThat(planRepairs(8)).isEmpty();

    updateShards(shard -> shard.withIsr(List.of(0, 1, 2), List.of()));
    startMoves(8);

    assertThat(builder.build().streamShards())
        .allMatch(shard -> shard.move() == null && shard.replicas().contains(2));
    assertThat(planRepairs(8)).containsExactly(new EndReplacement(2));
  }

  @Test
  void shouldResumeBalancingOnceDeadNodeIsReplaced() {
    replaceNode(2);
    startMoves(100);
    assertThat(MovePlanner.planMoves(builder.build(), 100)).isEmpty();

    updateShards(shard -> shard.withIsr(shard.getTargetReplicas(), List.of()));

    assertThat(MovePlanner.planMoves(builder.build(), 100)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, true, 2", "true, true, 4", "false, false, 4"})
  void shouldAddVoterInSameRackAndThenRemoveOne(
      boolean hasReturned, boolean isSubstituteAlive, int expectedId) {
    HostPort address = new HostPort("host", 1);
    VoterSet voters = VoterSet.createConfigured(Map.of(0, address, 1, address, 2, address));
    builder.updateMembership(membership -> membership.withVoters(voters));
    setRacks("a", "b", "c", "a", "b");
    replaceNode(2);
    assertThat(VoterReplacer.planStep(builder.build())).isEmpty();
    setRacks("a", "b", "c", "a", "c");
    replaceNode(2);
    assertThat(VoterReplacer.planStep(builder.build())).contains(new ReplaceVoter(2, 0, 4, true));

    VoterSet joining = voters.withChange(4, address, true);
    builder.updateMembership(
        membership ->
            membership.withVoters(joining).withReplacement(2, new NodeReplacement(true, 4)));
    assertThat(VoterReplacer.planStep(builder.build())).isEmpty();
    builder.updateMembership(membership -> membership.withVoters(joining.withChangeCompleted()));
    builder
        .updateNode(2, node -> node.withAlive(hasReturned))
        .updateNode(4, node -> node.withAlive(isSubstituteAlive));

    assertThat(VoterReplacer.planStep(builder.build()))
        .contains(new ReplaceVoter(2, 2, expectedId, false));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void shouldEndReplacementOfReturnedVoterOnlyIfItsSubstituteMustStay(
      boolean hasFourthVoter, boolean isEnded) {
    HostPort address = new HostPort("host", 1);
    Map<Integer, HostPort> addresses = new HashMap<>(Map.of(0, address, 2, address, 4, address));
    if (hasFourthVoter) {
      addresses.put(1, address);
    }
    builder.updateMembership(
        membership ->
            membership
                .withVoters(VoterSet.createConfigured(addresses))
                .withReplacement(2, new NodeReplacement(true, 4)));

    assertThat(planRepairs(8)).isEqualTo(isEnded ? List.of(new EndReplacement(2)) : List.of());
  }

  private void setRacks(String... racks) {
    for (int id = 0; id < racks.length; id++) {
      builder.putNode(
          new NodeInfo(
              new NodeDescriptor(
                  id,
                  List.of(NodeRole.values()),
                  racks[id],
                  new HostPort("host", 1),
                  null,
                  null,
                  null),
              1,
              true));
    }
  }

  private void killNode(int nodeId) {
    builder.updateNode(nodeId, node -> node.withAlive(false));
  }

  private void replaceNode(int nodeId) {
    killNode(nodeId);
    builder.updateMembership(membership -> membership.withReplacement(nodeId, OVERDUE));
  }

  private void updateShards(UnaryOperator<ShardInfo> update) {
    builder.build().forEachShard((shardId, _) -> builder.updateShard(shardId, update));
  }

  private void startMoves(int maxMovesPerNode) {
    planMoves(maxMovesPerNode)
        .forEach(
            move -> builder.updateShard(move.shardId(), shard -> shard.withTarget(move.target())));
  }

  private List<StartMove> planMoves(int maxMovesPerNode) {
    return planRepairs(maxMovesPerNode).stream()
        .filter(StartMove.class::isInstance)
        .map(StartMove.class::cast)
        .toList();
  }

  private List<ControllerRecord> planRepairs(int maxMovesPerNode) {
    ClusterMetadata metadata = builder.build();
    return RepairPlanner.planRepairs(
        metadata, maxMovesPerNode, DiskBudget.fromReports(metadata, reports));
  }
}
