package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The moves of one round, and each node's replicas once those and the running moves are complete.
 */
final class MovePlan {
  /** Bounds the size of a plan and the handovers that start together. */
  private static final int MAX_PLANNED_MOVES = 256;

  private final ClusterMetadata metadata;
  private final int maxMovesPerNode;
  private final DiskBudget diskBudget;
  private final ShareCounts replicaCounts;
  private final List<Integer> destinationIds;
  private final Int2IntCounterMap copyCounts = new Int2IntCounterMap(0);
  private final List<StartMove> moves = new ArrayList<>();

  /** Only the running copies of the shards that satisfy {@code occupiesSlot} limit new ones. */
  MovePlan(
      ClusterMetadata metadata,
      int maxMovesPerNode,
      DiskBudget diskBudget,
      Predicate<ShardInfo> occupiesSlot) {
    this.metadata = metadata;
    this.maxMovesPerNode = maxMovesPerNode;
    this.diskBudget = diskBudget;
    replicaCounts = new ShareCounts(metadata, ShardInfo::getTargetReplicas);
    destinationIds =
        metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .filter(NodeInfo::alive)
            .map(NodeInfo::id)
            .toList();
    // A finished copy must free its slot: its move may wait for a dead node until a further copy
    // replaces that.
    metadata
        .streamShards()
        .filter(shard -> shard.move() != null && occupiesSlot.test(shard))
        .flatMap(shard -> shard.replicas().stream().filter(id -> isCopying(shard, id)))
        .forEach(copyCounts::incrementAndGet);
  }

  static boolean isCopying(ShardInfo shard, int nodeId) {
    return shard.isJoining(nodeId) && !shard.isIntactIsrMember(nodeId);
  }

  List<StartMove> getMoves() {
    return moves;
  }

  ShareCounts getReplicaCounts() {
    return replicaCounts;
  }

  /** Returns the live storage nodes that are not draining. */
  List<Integer> getDestinationIds() {
    return destinationIds;
  }

  /** Returns the nodes that could take a replica of the shard and have the disk space for it. */
  Stream<Integer> streamDestinations(ShardId shardId) {
    return streamDestinationsIgnoringDisks(shardId).filter(id -> hasDiskSpace(shardId, id));
  }

  Stream<Integer> streamDestinationsIgnoringDisks(ShardId shardId) {
    List<Integer> target = getShard(shardId).getTargetReplicas();
    return destinationIds.stream().filter(id -> !target.contains(id));
  }

  boolean hasDiskSpace(ShardId shardId, int nodeId) {
    return getShard(shardId).replicas().contains(nodeId) || diskBudget.admitsCopy(shardId, nodeId);
  }

  /**
   * Orders the nodes that could take the replica of {@code sourceId} by their racks, best first.
   */
  Comparator<Integer> getRackOrder(ShardId shardId, int sourceId) {
    return Comparator.comparingInt(id -> countRackPeers(shardId, sourceId, id));
  }

  /** Returns by how many pairs fewer replicas would share a rack after the move. */
  int computeRackGain(ShardId shardId, int sourceId, int destinationId) {
    return countRackPeers(shardId, sourceId, sourceId)
        - countRackPeers(shardId, sourceId, destinationId);
  }

  /**
   * Returns whether {@code destinationId} would add a pair of replicas in one rack, which the
   * return of a dead node would avoid. The shard would lose a site for as long as further moves
   * take.
   */
  boolean awaitsDeadNode(ShardId shardId, int sourceId, int destinationId) {
    List<Integer> target = getShard(shardId).getTargetReplicas();
    int peerCount = countRackPeers(shardId, sourceId, destinationId);
    return (sourceId == ShardInfo.NO_NODE || computeRackGain(shardId, sourceId, destinationId) < 0)
        && metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .map(NodeInfo::id)
            .anyMatch(
                id ->
                    !metadata.isAlive(id)
                        && !target.contains(id)
                        && countRackPeers(shardId, sourceId, id) < peerCount);
  }

  /** Counts the replicas, other than {@code excludedId}, in the rack of {@code candidateId}. */
  int countRackPeers(ShardId shardId, int excludedId, int candidateId) {
    int count = 0;
    for (int nodeId : getShard(shardId).getTargetReplicas()) {
      if (nodeId != excludedId && getDescriptor(nodeId).sharesRack(getDescriptor(candidateId))) {
        count++;
      }
    }
    return count;
  }

  /**
   * Plans to move a replica, or to add one if {@code sourceId} is {@link ShardInfo#NO_NODE}.
   * Returns false if the destination has to finish other copies first, or the plan is full.
   */
  boolean replaceReplica(ShardId shardId, int sourceId, int destinationId) {
    ShardInfo shard = getShard(shardId);
    boolean needsCopy = !shard.replicas().contains(destinationId);
    List<Integer> target = new ArrayList<>(shard.getTargetReplicas());
    if (sourceId == ShardInfo.NO_NODE) {
      target.add(destinationId);
    } else {
      target.set(target.indexOf(sourceId), destinationId);
    }
    if ((needsCopy && copyCounts.get(destinationId) >= maxMovesPerNode)
        || !setTarget(shardId, target)) {
      return false;
    }
    if (needsCopy) {
      copyCounts.incrementAndGet(destinationId);
      diskBudget.chargeCopy(shardId, destinationId);
    }
    return true;
  }

  /** Plans to make the replica on {@code nodeId} the preferred leader. */
  boolean setPreferredLeader(ShardId shardId, int nodeId) {
    List<Integer> target = new ArrayList<>(getShard(shardId).getTargetReplicas());
    Collections.swap(target, 0, target.indexOf(nodeId));
    return setTarget(shardId, target);
  }

  /** Returns false if the plan is full. */
  boolean setTarget(ShardId shardId, List<Integer> target) {
    if (moves.size() == MAX_PLANNED_MOVES) {
      return false;
    }
    List<Integer> previous = getShard(shardId).getTargetReplicas();
    previous.forEach(id -> replicaCounts.addCount(shardId, id, -1));
    target.forEach(id -> replicaCounts.addCount(shardId, id, 1));
    moves.add(new StartMove(shardId, previous, List.copyOf(target)));
    return true;
  }

  /** Returns the replicas that balancing may move: only the one that leaves may be out of sync. */
  static List<Integer> listMovableReplicas(ShardInfo shard) {
    List<Integer> outOfSyncIds =
        shard.replicas().stream().filter(id -> !shard.isIntactIsrMember(id)).toList();
    if (shard.move() != null || outOfSyncIds.size() > 1) {
      return List.of();
    }
    return outOfSyncIds.isEmpty() ? shard.replicas() : outOfSyncIds;
  }

  static boolean isSettled(ShardInfo shard) {
    return shard.move() == null && shard.replicas().stream().allMatch(shard::isIntactIsrMember);
  }

  ShardInfo getShard(ShardId shardId) {
    return requireNonNull(metadata.getShard(shardId));
  }

  private NodeDescriptor getDescriptor(int nodeId) {
    return requireNonNull(metadata.getNode(nodeId)).descriptor();
  }
}
