package io.onelog.metadata.placement;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ReplicaMove;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Rebuilds the replicas of dead nodes on live ones. It plans only ordinary moves of shards that
 * have an elected leader, which holds every commit, so a repair cannot lose one. No repair lowers
 * the number of a shard's racks or exceeds the {@link DiskBudget}.
 */
public final class RepairPlanner {
  private final ClusterMetadata metadata;
  private final ClusterMembership membership;
  private final int maxMovesPerNode;
  private final DiskBudget diskBudget;
  private final Set<ControllerRecord> records = new LinkedHashSet<>();

  private RepairPlanner(ClusterMetadata metadata, int maxMovesPerNode, DiskBudget diskBudget) {
    this.metadata = metadata;
    this.membership = metadata.getMembership();
    this.maxMovesPerNode = maxMovesPerNode;
    this.diskBudget = diskBudget;
  }

  /** Returns the records of the first of these steps that has work, in the order of proposal. */
  public static List<ControllerRecord> planRepairs(
      ClusterMetadata metadata, int maxMovesPerNode, DiskBudget diskBudget) {
    RepairPlanner planner = new RepairPlanner(metadata, maxMovesPerNode, diskBudget);
    if (!metadata.getMembership().replacements().isEmpty()) {
      metadata.forEachShard(planner::planReversal);
      planner.planEnds();
    }
    if (planner.records.isEmpty()
        && !metadata.getActiveNodes(NodeRole.STORAGE).stream().allMatch(NodeInfo::alive)) {
      // Copies for shards that can write may run for hours, so they occupy no slot here.
      planner.planCopies(
          planner::lacksCommitPartner,
          _ -> true,
          shard -> !planner.canCommit(shard, metadata.listLiveInSyncReplicas(shard)));
      if (planner.records.isEmpty()) {
        planner.planCopies(_ -> true, metadata.getMembership()::isReplacing, _ -> true);
      }
    }
    return List.copyOf(planner.records);
  }

  /**
   * Turns a copy back if the replaced replica has caught up first, or the destination's disk has
   * filled. Until then it continues, because a node that has returned may fail again.
   */
  private void planReversal(ShardId shardId, ShardInfo shard) {
    ReplicaMove move = shard.move();
    for (int index = 0;
        move != null && index < Math.min(move.source().size(), move.target().size());
        index++) {
      int sourceId = move.source().get(index);
      int destinationId = move.target().get(index);
      if (isReplacedIn(move, sourceId)
          && MovePlan.isCopying(shard, destinationId)
          && ((metadata.isAlive(sourceId) && shard.isIntactIsrMember(sourceId))
              || diskBudget.isExceeded(destinationId))) {
        List<Integer> target = new ArrayList<>(move.target());
        target.set(index, sourceId);
        records.add(new StartMove(shardId, move.target(), target));
        return;
      }
    }
  }

  private void planEnds() {
    for (int nodeId : membership.replacements().keySet()) {
      if (metadata.isAlive(nodeId)
          && !VoterReplacer.hasRedundantSubstitute(membership, nodeId)
          && metadata
              .streamShards()
              .map(ShardInfo::move)
              .noneMatch(move -> move != null && isReplacedIn(move, nodeId))) {
        records.add(new ControllerRecord.EndReplacement(nodeId));
      }
    }
  }

  private boolean isReplacedIn(ReplicaMove move, int nodeId) {
    return membership.replacements().containsKey(nodeId)
        && !membership.isDraining(nodeId)
        && move.source().contains(nodeId)
        && !move.target().contains(nodeId);
  }

  /**
   * Replaces one dead replica of each shard that {@code isDue}. Shards with the fewest copies go
   * first, then those of the sessions, on which every device depends, then the smallest.
   */
  private void planCopies(
      Predicate<ShardInfo> isDue, IntPredicate isReplaceable, Predicate<ShardInfo> occupiesSlot) {
    MovePlan plan = new MovePlan(metadata, maxMovesPerNode, diskBudget, occupiesSlot);
    List<ShardId> shardIds = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (shard.hasLeader()
              && !listDeadReplicas(shard, isReplaceable).isEmpty()
              && isDue.test(shard)) {
            shardIds.add(shardId);
          }
        });
    shardIds.sort(
        Comparator.<ShardId>comparingInt(id -> countLiveMembers(plan.getShard(id)))
            .thenComparing(id -> !StreamKind.fromStreamId(id.streamId()).isInternal())
            .thenComparingLong(diskBudget::getSizeBytes));
    for (ShardId shardId : shardIds) {
      for (int sourceId : listDeadReplicas(plan.getShard(shardId), isReplaceable)) {
        if (planCopy(plan, shardId, sourceId)) {
          break;
        }
      }
    }
    records.addAll(plan.getMoves());
  }

  /** Returns whether some node can take the replica, now or after its running copies. */
  private boolean planCopy(MovePlan plan, ShardId shardId, int sourceId) {
    Optional<Integer> destinationId =
        plan.streamDestinations(shardId)
            .filter(
                id ->
                    plan.computeRackGain(shardId, sourceId, id) >= 0 && !diskBudget.isExceeded(id))
            .min(
                plan.getRackOrder(shardId, sourceId)
                    .thenComparing(plan.getReplicaCounts().getOrder(shardId)));
    if (destinationId.isPresent()
        && plan.replaceReplica(shardId, sourceId, destinationId.get())
        && !membership.replacements().containsKey(sourceId)) {
      records.add(
          new ControllerRecord.StartReplacement(
              sourceId, metadata.getIncarnation(sourceId), false));
    }
    return destinationId.isPresent();
  }

  /** Members of the ISR come last, because they have failed later and have less to catch up. */
  private List<Integer> listDeadReplicas(ShardInfo shard, IntPredicate isReplaceable) {
    return shard.getTargetReplicas().stream()
        .filter(id -> !metadata.isAlive(id) && isReplaceable.test(id))
        .sorted(Comparator.comparing(shard::isIntactIsrMember))
        .toList();
  }

  private boolean lacksCommitPartner(ShardInfo shard) {
    return !canCommit(
        shard,
        shard.replicas().stream()
            .filter(id -> id == shard.leaderId() || metadata.isAlive(id))
            .toList());
  }

  /** A node with a full disk is alive, but takes part in no commit of records. */
  private boolean canCommit(ShardInfo shard, List<Integer> nodeIds) {
    return Quorums.canCommit(
        metadata, shard, nodeIds.stream().filter(id -> !diskBudget.isFull(id)).toList(), List.of());
  }

  private int countLiveMembers(ShardInfo shard) {
    return metadata.listLiveInSyncReplicas(shard).size();
  }
}
