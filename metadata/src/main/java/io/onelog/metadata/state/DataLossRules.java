package io.onelog.metadata.state;

import static io.onelog.metadata.ShardInfo.NO_NODE;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;

/** Elections without nodes whose commits an operator has given up. */
public final class DataLossRules {
  private DataLossRules() {}

  /**
   * Returns whether {@code shard} can elect no leader, and lacks the vote of one of {@code lostIds}
   * because that node is dead or its replica is damaged.
   */
  public static boolean isWaitingFor(
      ShardInfo shard, List<Integer> lostIds, IntPredicate isRunning, int commitQuorum) {
    List<Integer> votingIds =
        shard.isr().stream()
            .filter(
                id -> shard.isIntactIsrMember(id) && (isRunning.test(id) || !lostIds.contains(id)))
            .toList();
    return !shard.hasLeader()
        && shard.isr().stream().anyMatch(id -> lostIds.contains(id) && !votingIds.contains(id))
        && votingIds.size() < shard.getRequiredVoteCount(commitQuorum);
  }

  /** Returns whether some shard records the replica of {@code nodeId} as damaged. */
  public static boolean hasDamagedReplica(ClusterMetadata metadata, int nodeId) {
    return metadata.getStreams().stream()
        .flatMap(stream -> stream.shards().stream())
        .anyMatch(shard -> shard.damaged().contains(nodeId));
  }

  static CommandResult acceptDataLoss(ControllerState state, List<Integer> lostIds) {
    ClusterMetadata metadata = state.getMetadata();
    List<Integer> absentIds = lostIds.stream().filter(id -> !metadata.isAlive(id)).toList();
    return restartElections(
        state,
        lostIds,
        id -> hasDamagedReplica(metadata, id),
        (shard, _) -> restartElection(shard, absentIds));
  }

  static CommandResult acceptDataLossV1(ControllerState state, List<Integer> lostIds) {
    return restartElections(
        state, lostIds, _ -> false, (shard, nodeId) -> restartElectionV1(shard, nodeId, lostIds));
  }

  private static CommandResult restartElections(
      ControllerState state,
      List<Integer> lostIds,
      IntPredicate mayBeAlive,
      BiFunction<ShardInfo, Integer, ShardInfo> restartWithoutNode) {
    for (int nodeId : lostIds) {
      NodeInfo node = state.getNode(nodeId);
      if (node == null) {
        return MembershipRules.createNodeNotFound(state, nodeId);
      }
      if (node.alive() && !mayBeAlive.test(nodeId)) {
        return CommandResult.createFailure(
            Status.UNSAFE, "node %d is running, so its data is not lost".formatted(nodeId));
      }
    }
    ClusterMetadata metadata = state.getMetadata();
    for (int nodeId : lostIds) {
      state.updateShardsOf(
          nodeId,
          shard ->
              isWaitingFor(shard, lostIds, metadata::isAlive, metadata.getCommitQuorum())
                  ? restartWithoutNode.apply(shard, nodeId)
                  : shard);
    }
    return CommandResult.OK;
  }

  /** Gives a vote to every remaining replica, damaged or lagging, and requires all those votes. */
  private static ShardInfo restartElection(ShardInfo shard, List<Integer> absentIds) {
    List<Integer> isr =
        shard.replicas().stream()
            .filter(id -> shard.isr().contains(id) || !absentIds.contains(id))
            .toList();
    return absentIds.containsAll(isr)
        ? shard
        : shard
            .withElection(ShardInfo.GREATEST_LOG, NO_NODE)
            .withIsr(isr, isr.stream().filter(absentIds::contains).toList());
  }

  /** Keeps one lost node in the ISR, which requires all other votes only with a quorum of 2. */
  private static ShardInfo restartElectionV1(ShardInfo shard, int keptId, List<Integer> lostIds) {
    List<Integer> isr =
        shard.replicas().stream().filter(id -> id == keptId || !lostIds.contains(id)).toList();
    return isr.size() < ShardInfo.MIN_ISR_SIZE
        ? shard
        : shard.withElection(NO_NODE, NO_NODE).withIsr(isr, List.of());
  }
}
