package io.onelog.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import io.onelog.metadata.state.StopCheck;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final int SHARD_COUNT = 48;
  private static final int MAX_MOVES_PER_NODE = 8;
  private static final ShardId SHARD = new ShardId(1, 0);

  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(SHARD_COUNT);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12})
  void shouldSpreadReplicasAndLeadersWithFewCopies(int nodeCount) {
    builder.addNodes(nodeCount);

    int copyCount = completeAllMoves();

    List<NodeSummary> nodes = NodeSummary.summarizeNodes(builder.build());
    assertThat(getSpread(nodes, NodeSummary::replicaCount)).isLessThanOrEqualTo(2);
    assertThat(getSpread(nodes, NodeSummary::leaderCount)).isLessThanOrEqualTo(4);
    int necessaryCount = nodes.stream().skip(3).mapToInt(NodeSummary::replicaCount).sum();
    assertThat(copyCount).isBetween(necessaryCount, necessaryCount * 11 / 10);
    assertThat(ClusterProgress.findPendingWork(builder.build())).isEmpty();
  }

  /** A node with a full disk is alive, and leaves the ISR of every shard that is written. */
  @Test
  void shouldMoveOnlyTheOutOfSyncReplicaOfLiveNode() {
    builder
        .build()
        .forEachShard(
            (shardId, _) ->
                builder.updateShard(
                    shardId, shard -> shard.withLeader(0).withIsr(List.of(0, 1), List.of())));
    builder.addNodes(4);

    assertThat(MovePlanner.planMoves(builder.build(), MAX_MOVES_PER_NODE))
        .isNotEmpty()
        .allMatch(move -> move.target().containsAll(List.of(0, 1, 3)));
  }

  @Test
  void shouldAddThirdReplicaToPinnedStream() {
    List<Integer> replicas = List.of(1, 0);
    StreamConfig config = StreamConfig.createDefault("pinned").withPinned(true);
    ShardInfo shard = new ShardInfo(replicas, 1, 1, replicas, List.of(), 0);
    builder.updateMembership(
        membership -> membership.withReplicationFactor(new ReplicationFactor(3, 2)));
    builder.putStream(new StreamInfo(9, new UUID(1, 9), "pinned", config, List.of(shard)));

    assertThat(MovePlanner.planMoves(builder.build(), MAX_MOVES_PER_NODE))
        .containsExactly(new StartMove(new ShardId(9, 0), replicas, List.of(1, 0, 2)));
  }

  @Test
  void shouldSpreadStreamsOfOneShard() {
    for (int streamId = 0; streamId < 20; streamId++) {
      builder.addStream(streamId, "s" + streamId, "s" + streamId + "/{key}", 1);
    }
    builder.addNodes(5);

    completeAllMoves();

    assertThat(NodeSummary.summarizeNodes(builder.build()))
        .allMatch(node -> node.replicaCount() == 12);
  }

  @Test
  void shouldPutReplicasOnDistinctRacksAndKeepThemThereInDrain() {
    List<String> racks = List.of("a", "a", "b", "b", "c", "c");
    for (int nodeId = 0; nodeId < racks.size(); nodeId++) {
      builder.putNode(
          new NodeInfo(
              new NodeDescriptor(
                  nodeId,
                  List.of(NodeRole.STORAGE),
                  racks.get(nodeId),
                  new HostPort("host", 1),
                  null,
                  null,
                  null),
              1,
              true));
    }
    completeAllMoves();
    assertThat(NodeSummary.summarizeNodes(builder.build()))
        .allMatch(node -> node.replicaCount() == 2 * SHARD_COUNT);
    builder.updateMembership(membership -> membership.withDraining(4, true));

    assertThat(completeAllMoves()).isEqualTo(2 * SHARD_COUNT);

    builder
        .build()
        .forEachShard(
            (_, shard) ->
                assertThat(shard.replicas().stream().map(racks::get))
                    .containsExactlyInAnyOrder("a", "b", "c"));
  }

  @Test
  void shouldOnlyDrainWhileNodeIsDeadOrBalancingIsOff() {
    builder.addNodes(5).updateNode(2, node -> node.withAlive(false));
    assertThat(completeAllMoves()).isZero();

    builder.updateMembership(membership -> membership.withBalancing(false).withDraining(2, true));

    assertThat(completeAllMoves()).isEqualTo(4 * SHARD_COUNT);
    assertThat(builder.build().countReplicasOn(2)).isZero();
  }

  @Test
  void shouldRedirectMoveWhoseDestinationIsDrained() {
    builder.addNodes(4).updateShard(SHARD, shard -> shard.withTarget(List.of(0, 1, 3)));
    builder.updateMembership(membership -> membership.withDraining(3, true));

    assertThat(MovePlanner.planMoves(builder.build(), 1))
        .containsExactly(new StartMove(SHARD, List.of(0, 1, 3), List.of(0, 1, 2)));
  }

  @Test
  void shouldNotCountCopiesWhoseMovesWaitForDeadNode() {
    builder.addNodes(5).updateNode(1, node -> node.withAlive(false));
    builder.updateShard(
        SHARD, shard -> shard.withTarget(List.of(3, 1, 2)).withIsr(List.of(0, 2, 3), List.of()));
    builder.updateShard(
        new ShardId(2, 0),
        shard -> shard.withTarget(List.of(4, 1, 2)).withIsr(List.of(0, 2, 4), List.of()));
    builder.updateMembership(membership -> membership.withDraining(0, true).withDraining(1, true));

    assertThat(MovePlanner.planMoves(builder.build(), 1)).hasSize(2);
  }

  @Test
  void shouldBlockStopThatWouldLeaveOneReplicaOrMinorityOfVoters() {
    HostPort address = new HostPort("host", 1);
    builder.updateMembership(
        membership ->
            membership.withVoters(
                VoterSet.createConfigured(Map.of(0, address, 1, address, 2, address))));
    assertThat(StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()))
        .isEmpty();

    builder.updateShard(SHARD, shard -> shard.withIsr(List.of(0, 1), List.of()));
    assertThat(StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()))
        .containsExactly(
            "1 shards would have too few replicas in sync, the first being readings/0");
    assertThat(StopCheck.findBlockers(builder.build(), 2, _ -> true, _ -> true, List.of()))
        .isEmpty();

    builder.updateNode(2, node -> node.withAlive(false));
    assertThat(
            StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()).getFirst())
        .contains("lose its majority");
  }

  @Test
  void shouldBlockStopThatWouldLeaveTooFewVotesInIsrOfFour() {
    builder
        .addNodes(4)
        .updateShard(
            SHARD,
            shard -> shard.withTarget(List.of(3, 1, 2)).withIsr(List.of(0, 1, 2, 3), List.of(3)));

    assertThat(StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()))
        .hasSize(1);
  }

  @Test
  void shouldBlockStopThatWouldLeaveTooFewVotesAfterIdentifierSkip() {
    builder.addNodes(5).setCommitQuorum(3).updateNode(4, node -> node.withAlive(false));
    builder.updateShard(
        SHARD,
        shard -> shard.withIsr(List.of(0, 1, 2, 3, 4), List.of()).withTarget(shard.replicas()));
    assertThat(StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()))
        .isEmpty();

    builder.skipStreamId();

    assertThat(StopCheck.findBlockers(builder.build(), 0, _ -> true, _ -> true, List.of()))
        .hasSize(1);
  }

  /** Completes each plan at once, and returns the number of replicas that were copied. */
  private int completeAllMoves() {
    int copyCount = 0;
    for (int round = 0; round < 1000; round++) {
      List<StartMove> moves = MovePlanner.planMoves(builder.build(), MAX_MOVES_PER_NODE);
      if (moves.isEmpty()) {
        return copyCount;
      }
      moves.forEach(
          move -> builder.updateShard(move.shardId(), shard -> shard.withTarget(move.target())));
      for (NodeSummary node : NodeSummary.summarizeNodes(builder.build())) {
        assertThat(node.joiningCount()).isLessThanOrEqualTo(MAX_MOVES_PER_NODE);
        copyCount += node.joiningCount();
      }
      moves.forEach(
          move ->
              builder.updateShard(
                  move.shardId(),
                  shard ->
                      shard
                          .withIsr(move.target(), List.of())
                          .withLeader(move.target().getFirst())));
    }
    throw new AssertionError("balancing does not end");
  }

  private static int getSpread(List<NodeSummary> nodes, ToIntFunction<NodeSummary> count) {
    IntSummaryStatistics counts = nodes.stream().mapToInt(count).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }
}
