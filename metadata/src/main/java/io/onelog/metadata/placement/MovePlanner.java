package io.onelog.metadata.placement;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Chooses the next moves for drains and balance. It keeps no state, so a new controller leader
 * continues where the last one stopped.
 *
 * <p>Each move changes one replica. Replicas on draining nodes go first, together with those that
 * share a rack needlessly, and missing ones next. Every other move lowers, in this order of
 * precedence, the pairs of a shard's replicas that share a rack, the cost in {@link
 * ProfileBalancer}, the spread of an unmeasured stream's replicas over the nodes, or the spread of
 * all replicas. So balancing ends. When no replica needs to move, preferred leaders are evened out
 * by the same rule. Balancing never moves a pinned stream, but that too gets its missing replicas.
 */
public final class MovePlanner {
  private final ClusterMetadata metadata;
  private final MovePlan plan;
  private final ProfileBalancer profileBalancer;
  private final int replicaCount;

  private MovePlanner(ClusterMetadata metadata, int maxMovesPerNode, DiskBudget diskBudget) {
    this.metadata = metadata;
    plan = new MovePlan(metadata, maxMovesPerNode, diskBudget, _ -> true);
    profileBalancer = new ProfileBalancer(metadata, plan);
    replicaCount = ReplicationFactor.computeReplicaCount(metadata);
  }

  /** As the other overload, if every disk had room. */
  public static List<StartMove> planMoves(ClusterMetadata metadata, int maxMovesPerNode) {
    return planMoves(metadata, maxMovesPerNode, DiskBudget.createUnlimited(metadata));
  }

  /**
   * Returns the moves to start now. Only drains and additions proceed while balancing is paused, or
   * while a storage node is dead and neither draining nor replaced: it may return, and its data
   * need not be copied.
   *
   * @param maxMovesPerNode the replicas that one node may be copying at a time
   */
  public static List<StartMove> planMoves(
      ClusterMetadata metadata, int maxMovesPerNode, DiskBudget diskBudget) {
    MovePlanner planner = new MovePlanner(metadata, maxMovesPerNode, diskBudget);
    if (metadata.getMembership().drainingIds().stream()
        .anyMatch(id -> metadata.countReplicasOn(id) > 0)) {
      planner.forEachMovableShard(planner::planRackMove);
      metadata.forEachShard(planner::planDrain);
    } else {
      metadata.getStoredStreams().stream()
          .filter(stream -> !stream.isSealed())
          .forEach(stream -> stream.forEachShard(planner::planGrowth));
      planner.planBalance();
    }
    return planner.plan.getMoves();
  }

  /** Returns whether balancing may move the shards of {@code stream}. */
  public static boolean isMovable(StreamInfo stream) {
    return !stream.config().isPinned() && !stream.isSealed();
  }

  private void planBalance() {
    ClusterMembership membership = metadata.getMembership();
    if (!plan.getMoves().isEmpty()
        || !membership.isBalancing()
        || !metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .allMatch(
                node ->
                    node.alive()
                        || (membership.isReplacing(node.id())
                            && metadata.countReplicasOn(node.id()) == 0))) {
      return;
    }
    forEachMovableShard(this::planReplicaMove);
    // A demotion distorts the load that each node carries, and a copy would slow that node further.
    boolean followsProfile = membership.demotions().isEmpty();
    if (plan.getMoves().isEmpty() && followsProfile) {
      profileBalancer.planReplicaMoves();
    }
    if (plan.getMoves().isEmpty()
        && metadata.streamShards().allMatch(shard -> shard.move() == null)) {
      ShareCounts leaderCounts =
          new ShareCounts(metadata, shard -> List.of(shard.getPreferredLeaderId()));
      forEachMovableShard((shardId, shard) -> planLeaderMove(shardId, shard, leaderCounts));
      if (followsProfile) {
        profileBalancer.planLeaderMoves();
      }
    }
  }

  private void forEachMovableShard(BiConsumer<ShardId, ShardInfo> visitor) {
    metadata.getStoredStreams().stream()
        .filter(MovePlanner::isMovable)
        .forEach(stream -> stream.forEachShard(visitor));
  }

  /**
   * This also redirects a running move, which would never end if its target has a dead node. An
   * operator has asked for the drain, so a full disk is only the last choice. A replica leaves its
   * rack only if no other node remains there, alive or dead.
   */
  private void planDrain(ShardId shardId, ShardInfo shard) {
    List<Integer> target = shard.getTargetReplicas();
    int sourceId =
        target.stream()
            .filter(metadata.getMembership()::isDraining)
            .findFirst()
            .orElse(ShardInfo.NO_NODE);
    if (sourceId == ShardInfo.NO_NODE) {
      return;
    }
    if (replicaCount > 0 && target.size() > replicaCount) {
      plan.setTarget(shardId, target.stream().filter(id -> id != sourceId).toList());
    } else {
      plan.streamDestinationsIgnoringDisks(shardId)
          .min(
              plan.getRackOrder(shardId, sourceId)
                  .thenComparing(id -> !plan.hasDiskSpace(shardId, id))
                  .thenComparing(plan.getReplicaCounts().getOrder(shardId)))
          .filter(id -> !plan.awaitsDeadNode(shardId, sourceId, id))
          .ifPresent(id -> plan.replaceReplica(shardId, sourceId, id));
    }
  }

  /** A drain may take hours, so a shard that lacks a rack does not wait for its end. */
  private void planRackMove(ShardId shardId, ShardInfo shard) {
    ClusterMembership membership = metadata.getMembership();
    if (!membership.isBalancing() || shard.replicas().stream().anyMatch(membership::isDraining)) {
      return;
    }
    for (int sourceId : MovePlan.listMovableReplicas(shard)) {
      if (plan.countRackPeers(shardId, sourceId, sourceId) > 0) {
        Optional<Integer> destinationId =
            findDestination(shardId, sourceId)
                .filter(id -> plan.computeRackGain(shardId, sourceId, id) > 0);
        if (destinationId.isPresent()) {
          plan.replaceReplica(shardId, sourceId, destinationId.get());
          return;
        }
      }
    }
  }

  /** Adds a replica to a shard that was placed while there were fewer storage nodes. */
  private void planGrowth(ShardId shardId, ShardInfo shard) {
    if (shard.getTargetReplicas().size() < replicaCount) {
      findDestination(shardId, ShardInfo.NO_NODE)
          .filter(id -> !plan.awaitsDeadNode(shardId, ShardInfo.NO_NODE, id))
          .ifPresent(id -> plan.replaceReplica(shardId, ShardInfo.NO_NODE, id));
    }
  }

  private void planReplicaMove(ShardId shardId, ShardInfo shard) {
    ShareCounts counts = plan.getReplicaCounts();
    List<Integer> sourceIds =
        MovePlan.listMovableReplicas(shard).stream()
            .sorted(
                Comparator.<Integer>comparingInt(id -> plan.countRackPeers(shardId, id, id))
                    .thenComparing(counts.getOrder(shardId))
                    .reversed())
            .toList();
    for (int sourceId : sourceIds) {
      int destinationId = findDestination(shardId, sourceId).orElse(ShardInfo.NO_NODE);
      if (destinationId == ShardInfo.NO_NODE) {
        return;
      }
      int rackGain = plan.computeRackGain(shardId, sourceId, destinationId);
      if (rackGain > 0
          || (rackGain == 0
              && isCounted(shardId)
              && counts.reducesSpread(shardId, sourceId, destinationId))) {
        plan.replaceReplica(shardId, sourceId, destinationId);
        return;
      }
    }
  }

  private void planLeaderMove(ShardId shardId, ShardInfo shard, ShareCounts counts) {
    int sourceId = shard.getPreferredLeaderId();
    int destinationId = Collections.min(shard.replicas(), counts.getOrder(shardId));
    if (isCounted(shardId)
        && MovePlan.isSettled(shard)
        && counts.reducesSpread(shardId, sourceId, destinationId)) {
      plan.setPreferredLeader(shardId, destinationId);
      counts.addCount(shardId, sourceId, -1);
      counts.addCount(shardId, destinationId, 1);
    }
  }

  private boolean isCounted(ShardId shardId) {
    return !profileBalancer.isMeasured(shardId.streamId());
  }

  /**
   * Returns the best node to take the replica of {@code sourceId}, however busy it is with moves.
   */
  private Optional<Integer> findDestination(ShardId shardId, int sourceId) {
    return plan.streamDestinations(shardId)
        .min(
            plan.getRackOrder(shardId, sourceId)
                .thenComparing(plan.getReplicaCounts().getOrder(shardId)));
  }
}
