package io.onelog.metadata.state;

import static io.onelog.metadata.ShardInfo.NO_NODE;

import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import java.util.List;

/** Elections without nodes whose commits an operator has given up. */
public final class DataLossRules {
  private DataLossRules() {}

  /** Returns whether {@code shard} can elect no leader until one of {@code absentIds} returns. */
  public static boolean isWaitingFor(ShardInfo shard, List<Integer> absentIds, int commitQuorum) {
    return !shard.hasLeader()
        && shard.isr().stream().anyMatch(absentIds::contains)
        && shard.isr().stream()
                .filter(id -> shard.isIntactIsrMember(id) && !absentIds.contains(id))
                .count()
            < shard.getRequiredVoteCount(commitQuorum);
  }

  static CommandResult acceptDataLoss(ControllerState state, List<Integer> lostIds) {
    for (int nodeId : lostIds) {
      NodeInfo node = state.getNode(nodeId);
      if (node == null) {
        return MembershipRules.createNodeNotFound(state, nodeId);
      }
      if (node.alive()) {
        return CommandResult.createFailure(
            Status.UNSAFE, "node %d is running, so its data is not lost".formatted(nodeId));
      }
    }
    int commitQuorum = state.getMetadata().getCommitQuorum();
    for (int nodeId : lostIds) {
      state.updateShardsOf(
          nodeId,
          shard ->
              isWaitingFor(shard, lostIds, commitQuorum)
                  ? restartElection(shard, nodeId, lostIds)
                  : shard);
    }
    return CommandResult.OK;
  }

  /**
   * Gives a vote to every remaining replica, damaged or lagging. One lost node stays in the ISR, so
   * that the election needs all of those votes, and the greatest remaining log wins.
   */
  private static ShardInfo restartElection(ShardInfo shard, int keptId, List<Integer> lostIds) {
    List<Integer> isr =
        shard.replicas().stream().filter(id -> id == keptId || !lostIds.contains(id)).toList();
    return isr.size() < ShardInfo.MIN_ISR_SIZE
        ? shard
        : shard.withElection(NO_NODE, NO_NODE).withIsr(isr, List.of());
  }
}
