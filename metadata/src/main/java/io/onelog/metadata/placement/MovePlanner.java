package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ControllerRecord.StartMove;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next replica moves. It keeps no state, so a new controller leader continues where the
 * last one stopped.
 *
 * <p>Each move changes one replica. Replicas on draining nodes go first, and missing ones next.
 * Every other move lowers, in this order of precedence, the pairs of a shard's replicas that share
 * a rack, the spread of its stream's replicas over the nodes, or the spread of all replicas. So
 * balancing ends. When no replica needs to move, preferred leaders are evened out by the same rule.
 * Only a drain moves a pinned stream.
 */
public final class MovePlanner {
  /** Bounds the size of a plan and the handovers that start together. */
  private static final int MAX_PLANNED_MOVES = 256;

  /** A node's share, as it will be once the running and planned moves are complete. */
  private static final class Load {
    final NodeInfo node;
    int totalCount;
    int streamCount;
    int copyCount;

    Load(NodeInfo node) {
      this.node = node;
    }
  }

  @FunctionalInterface
  private interface TargetChooser {
    /** Returns a new target for {@code shard} and counts it, or returns null. */
    @Nullable List<Integer> chooseTarget(ShardInfo shard);
  }

  private static final Comparator<Load> LOAD_ORDER =
      Comparator.<Load>comparingInt(load -> load.streamCount)
          .thenComparingInt(load -> load.totalCount);

  private final ClusterMetadata metadata;
  private final int maxMovesPerNode;
  private final int replicaCount;
  private final SortedMap<Integer, Load> loads = new TreeMap<>();
  private final List<Load> destinations = new ArrayList<>();
  private final List<StartMove> moves = new ArrayList<>();
  private final boolean isDraining;
  private boolean isMoveRunning;

  private MovePlanner(ClusterMetadata metadata, int maxMovesPerNode) {
    this.metadata = metadata;
    this.maxMovesPerNode = maxMovesPerNode;
    replicaCount = ReplicationFactor.computeReplicaCount(metadata);
    isDraining =
        metadata.getMembership().drainingIds().stream()
            .anyMatch(id -> metadata.countReplicasOn(id) > 0);
    metadata.getNodes().forEach(node -> loads.put(node.id(), new Load(node)));
    metadata.getActiveNodes(NodeRole.STORAGE).stream()
        .filter(NodeInfo::alive)
        .forEach(node -> destinations.add(getLoad(node.id())));
    metadata.forEachShard(
        (_, shard) -> {
          isMoveRunning |= shard.move() != null;
          // A finished copy must free its slot: its move may wait for a dead node until a further
          // copy replaces that.
          shard.replicas().stream()
              .filter(id -> shard.isJoining(id) && !shard.isIntactIsrMember(id))
              .forEach(id -> getLoad(id).copyCount++);
        });
  }

  /**
   * Returns the moves to start now. Only drains and additions proceed while balancing is paused, or
   * while a storage node is dead and not draining: it may return, and its data need not be copied.
   *
   * @param maxMovesPerNode the replicas that one node may be copying at a time
   */
  public static List<StartMove> planMoves(ClusterMetadata metadata, int maxMovesPerNode) {
    MovePlanner planner = new MovePlanner(metadata, maxMovesPerNode);
    if (planner.isDraining) {
      planner.planPass(ShardInfo::getTargetReplicas, planner::chooseDrainTarget);
      return planner.moves;
    }
    planner.planPass(ShardInfo::getTargetReplicas, planner::chooseGrownTarget);
    if (planner.moves.isEmpty()
        && metadata.getMembership().isBalancing()
        && metadata.getActiveNodes(NodeRole.STORAGE).stream().allMatch(NodeInfo::alive)) {
      planner.planPass(ShardInfo::getTargetReplicas, planner::chooseBalancedTarget);
      if (planner.moves.isEmpty() && !planner.isMoveRunning) {
        planner.planPass(
            shard -> List.of(shard.getPreferredLeaderId()), planner::chooseLeaderTarget);
      }
    }
    return planner.moves;
  }

  /**
   * Offers each shard to {@code chooser}, with the loads counting the nodes that {@code holders}
   * names.
   */
  private void planPass(Function<ShardInfo, List<Integer>> holders, TargetChooser chooser) {
    loads.values().forEach(load -> load.totalCount = 0);
    metadata.forEachShard(
        (_, shard) -> holders.apply(shard).forEach(id -> getLoad(id).totalCount++));
    for (StreamInfo stream : metadata.getStoredStreams()) {
      if ((stream.config().isPinned() || stream.isSealed()) && !isDraining) {
        continue;
      }
      loads.values().forEach(load -> load.streamCount = 0);
      stream
          .shards()
          .forEach(shard -> holders.apply(shard).forEach(id -> getLoad(id).streamCount++));
      for (int index = 0;
          index < stream.getShardCount() && moves.size() < MAX_PLANNED_MOVES;
          index++) {
        ShardInfo shard = stream.shards().get(index);
        List<Integer> target = shard.isRemoved() ? null : chooser.chooseTarget(shard);
        if (target != null) {
          moves.add(
              new StartMove(new ShardId(stream.id(), index), shard.getTargetReplicas(), target));
        }
      }
    }
  }

  /** This also redirects a running move, which would never end if its target has a dead node. */
  private @Nullable List<Integer> chooseDrainTarget(ShardInfo shard) {
    for (int nodeId : shard.getTargetReplicas()) {
      if (metadata.getMembership().isDraining(nodeId)) {
        if (replicaCount > 0 && shard.getTargetReplicas().size() > replicaCount) {
          return shard.getTargetReplicas().stream().filter(id -> id != nodeId).toList();
        }
        Load destination = findDestination(shard, getLoad(nodeId));
        return destination == null ? null : replaceReplica(shard, getLoad(nodeId), destination);
      }
    }
    return null;
  }

  /** Adds a replica to a shard that was placed while there were fewer storage nodes. */
  private @Nullable List<Integer> chooseGrownTarget(ShardInfo shard) {
    List<Integer> target = shard.getTargetReplicas();
    Load destination = target.size() < replicaCount ? findDestination(shard, null) : null;
    if (destination == null || destination.copyCount >= maxMovesPerNode) {
      return null;
    }
    destination.copyCount++;
    destination.streamCount++;
    destination.totalCount++;
    return Stream.concat(target.stream(), Stream.of(destination.node.id())).toList();
  }

  /** Only the replica that leaves may be out of sync, as it is on a node with a full disk. */
  private @Nullable List<Integer> chooseBalancedTarget(ShardInfo shard) {
    List<Integer> outOfSyncIds =
        shard.replicas().stream().filter(id -> !shard.isIntactIsrMember(id)).toList();
    if (shard.move() != null || outOfSyncIds.size() > 1) {
      return null;
    }
    List<Integer> sourceIds = outOfSyncIds.isEmpty() ? shard.replicas() : outOfSyncIds;
    List<Load> sources =
        sourceIds.stream()
            .map(this::getLoad)
            .sorted(
                Comparator.<Load>comparingInt(load -> countRackPeers(shard, load, load))
                    .thenComparing(LOAD_ORDER)
                    .reversed())
            .toList();
    for (Load source : sources) {
      Load destination = findDestination(shard, source);
      if (destination == null) {
        return null;
      }
      int rackGain =
          countRackPeers(shard, source, source) - countRackPeers(shard, source, destination);
      if (rackGain > 0 || (rackGain == 0 && reducesSpread(source, destination))) {
        return replaceReplica(shard, source, destination);
      }
    }
    return null;
  }

  private @Nullable List<Integer> chooseLeaderTarget(ShardInfo shard) {
    Load source = getLoad(shard.getPreferredLeaderId());
    Load destination =
        Collections.min(shard.replicas().stream().map(this::getLoad).toList(), LOAD_ORDER);
    if (!isSettled(shard) || !reducesSpread(source, destination)) {
      return null;
    }
    transferLoad(source, destination);
    List<Integer> target = new ArrayList<>(shard.replicas());
    Collections.swap(target, 0, target.indexOf(destination.node.id()));
    return target;
  }

  /** Returns the best node to take the replica of {@code source}, however busy it is with moves. */
  private @Nullable Load findDestination(ShardInfo shard, @Nullable Load source) {
    return destinations.stream()
        .filter(load -> !shard.getTargetReplicas().contains(load.node.id()))
        .min(
            Comparator.<Load>comparingInt(load -> countRackPeers(shard, source, load))
                .thenComparing(LOAD_ORDER))
        .orElse(null);
  }

  /** Returns the changed target, or null if {@code destination} has to finish other moves first. */
  private @Nullable List<Integer> replaceReplica(ShardInfo shard, Load source, Load destination) {
    if (!shard.replicas().contains(destination.node.id())) {
      if (destination.copyCount >= maxMovesPerNode) {
        return null;
      }
      destination.copyCount++;
    }
    transferLoad(source, destination);
    return shard.getTargetReplicas().stream()
        .map(id -> id == source.node.id() ? destination.node.id() : id)
        .toList();
  }

  /** Counts the shard's replicas, other than {@code excluded}, in the rack of {@code candidate}. */
  private int countRackPeers(ShardInfo shard, @Nullable Load excluded, Load candidate) {
    int count = 0;
    for (int nodeId : shard.getTargetReplicas()) {
      if (!getLoad(nodeId).equals(excluded)
          && getLoad(nodeId).node.descriptor().sharesRack(candidate.node.descriptor())) {
        count++;
      }
    }
    return count;
  }

  private static boolean isSettled(ShardInfo shard) {
    return shard.move() == null && shard.replicas().stream().allMatch(shard::isIntactIsrMember);
  }

  private static boolean reducesSpread(Load source, Load destination) {
    int streamDifference = source.streamCount - destination.streamCount;
    return streamDifference > 1
        || (streamDifference == 1 && source.totalCount - destination.totalCount > 1);
  }

  private static void transferLoad(Load source, Load destination) {
    source.streamCount--;
    source.totalCount--;
    destination.streamCount++;
    destination.totalCount++;
  }

  private Load getLoad(int nodeId) {
    return requireNonNull(loads.get(nodeId));
  }
}
