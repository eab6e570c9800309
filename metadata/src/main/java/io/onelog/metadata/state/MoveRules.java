package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicaMove;
import io.onelog.metadata.ShardInfo;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The start and cancellation of replica moves. A move ends with an ISR change of its leader. */
final class MoveRules {
  private MoveRules() {}

  static CommandResult moveShard(ControllerState state, ShardId shardId, List<Integer> target) {
    ShardInfo shard = state.getShard(shardId);
    if (shard == null) {
      return CommandResult.createFailure(
          Status.NOT_FOUND, "shardId=" + shardId + " does not exist");
    }
    CommandResult validation = validateReplicas(state, target, shard);
    if (validation.isOk()) {
      state.putShard(shardId, shard.withTarget(target));
    }
    return validation;
  }

  static void startPlannedMove(ControllerState state, ControllerRecord.StartMove record) {
    ShardInfo shard = state.getShard(record.shardId());
    if (shard != null && shard.getTargetReplicas().equals(record.expectedTarget())) {
      moveShard(state, record.shardId(), record.target());
    }
  }

  /** Turns back the moves that would take a replica from {@code nodeId}. */
  static void cancelMovesFrom(ControllerState state, int nodeId) {
    state.updateShardsOf(
        nodeId,
        shard -> {
          ReplicaMove move = shard.move();
          return move != null && move.source().contains(nodeId) && !move.target().contains(nodeId)
              ? shard.withTarget(move.source())
              : shard;
        });
  }

  /** Checks {@code replicas} as the placement of {@code shard}, or of a new one if that is null. */
  static CommandResult validateReplicas(
      ControllerState state, List<Integer> replicas, @Nullable ShardInfo shard) {
    int replicationFactor = MembershipRules.computeReplicaCount(state);
    // A shard approaches a changed count one replica at a time.
    int currentCount = shard == null ? replicationFactor : shard.getTargetReplicas().size();
    List<Integer> currentReplicas = shard == null ? List.of() : shard.replicas();
    if (replicas.size() < Math.min(currentCount, replicationFactor)
        || replicas.size() > Math.max(currentCount, replicationFactor)
        || new TreeSet<>(replicas).size() != replicas.size()) {
      return CommandResult.createFailure(
          Status.INVALID_CONFIG,
          "expected %d distinct node ids, got %s".formatted(replicationFactor, replicas));
    }
    for (int nodeId : replicas) {
      NodeInfo node = state.getNode(nodeId);
      if (node == null) {
        return MembershipRules.createNodeNotFound(state, nodeId);
      }
      if (!node.hasRole(NodeRole.STORAGE)) {
        return CommandResult.createFailure(
            Status.INVALID_CONFIG, "node %d lacks the storage role".formatted(nodeId));
      }
      if (!currentReplicas.contains(nodeId)
          && (!node.alive() || state.getMembership().isDraining(nodeId))) {
        return CommandResult.createFailure(
            Status.UNSAFE,
            "node %d is %s and takes no new replica"
                .formatted(nodeId, node.alive() ? "draining" : "dead"));
      }
    }
    return CommandResult.OK;
  }
}
