package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Chooses the replicas of a new stream. A shard's replicas go to distinct racks where possible.
 * Within that rule, preferred leaders and replicas are balanced first within the stream, because
 * streams differ greatly in traffic, and then across all streams.
 *
 * <p>The shards that divide evenly among the nodes get their leaders in the order of the node ids.
 * Streams with equal shard counts hash a key alike, so a command then reaches its session without a
 * hop to another node or site.
 */
final class ReplicaPlacement {
  private static final int SITE_COUNT = 3;

  private ReplicaPlacement() {}

  /** The replicas that one storage node has been given. */
  private static final class Load {
    final NodeInfo node;
    int streamLeaderCount;
    int streamReplicaCount;
    final int otherLeaderCount;
    final int otherReplicaCount;
    final boolean isAvoided;

    Load(NodeInfo node, StreamTotals totals, boolean isAvoided) {
      this.node = node;
      this.isAvoided = isAvoided;
      otherLeaderCount = totals.getPreferredLeaderCount(node.id());
      otherReplicaCount = totals.getTargetReplicaCount(node.id());
    }

    boolean sharesRack(Load other) {
      return node.descriptor().sharesRack(other.node.descriptor());
    }
  }

  /** Returns whether enough storage nodes have registered and one of them is alive. */
  static boolean isPossible(ClusterMetadata metadata, int replicationFactor) {
    return !metadata.getLiveNodes(NodeRole.STORAGE).isEmpty()
        && getCandidates(metadata, replicationFactor).size() >= replicationFactor;
  }

  /** Requires {@link #isPossible}. All logs start empty, so each shard has its leader at once. */
  static List<ShardInfo> placeShards(
      ClusterMetadata metadata,
      StreamTotals totals,
      int replicationFactor,
      int shardCount,
      int leaderEpoch,
      ClusterVersion version) {
    SortedMap<Integer, Load> loads = new TreeMap<>();
    List<NodeInfo> candidates = getCandidates(metadata, replicationFactor);
    List<NodeInfo> nodes =
        version.isAtLeast(ClusterVersion.V3) ? addDeadSites(metadata, candidates) : candidates;
    List<NodeInfo> avoided =
        version.isAtLeast(ClusterVersion.V6) ? listAvoidedNodes(metadata, nodes) : List.of();
    nodes.forEach(node -> loads.put(node.id(), new Load(node, totals, avoided.contains(node))));
    List<ShardInfo> shards = new ArrayList<>();
    int alignedCount =
        version.isAtLeast(ClusterVersion.V4) ? shardCount - shardCount % loads.size() : 0;
    for (int index = 0; index < shardCount; index++) {
      List<Integer> replicas =
          chooseReplicas(loads.values(), replicationFactor, index < alignedCount);
      shards.add(createShard(metadata, replicas, leaderEpoch));
    }
    return shards;
  }

  static ShardInfo createShard(ClusterMetadata metadata, List<Integer> replicas, int leaderEpoch) {
    List<Integer> live = replicas.stream().filter(metadata::isAlive).toList();
    List<Integer> isr = live.size() >= ShardInfo.MIN_ISR_SIZE ? live : replicas;
    int leaderId =
        live.stream()
            .min(Comparator.comparing(metadata.getMembership()::isDemoted))
            .orElse(ShardInfo.NO_NODE);
    return new ShardInfo(replicas, leaderId, leaderEpoch, isr, List.of(), 0);
  }

  /** Dead nodes get replicas only if there are too few live ones. */
  private static List<NodeInfo> getCandidates(ClusterMetadata metadata, int replicationFactor) {
    List<NodeInfo> active = metadata.getActiveNodes(NodeRole.STORAGE);
    List<NodeInfo> live = active.stream().filter(NodeInfo::alive).toList();
    return live.size() >= replicationFactor ? live : active;
  }

  /** A shard on fewer than three sites could commit in one, so an absent site gets replicas too. */
  private static List<NodeInfo> addDeadSites(ClusterMetadata metadata, List<NodeInfo> candidates) {
    List<NodeInfo> extended =
        metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .filter(
                node ->
                    candidates.contains(node)
                        || (!node.descriptor().rack().isEmpty()
                            && candidates.stream()
                                .noneMatch(
                                    other -> other.descriptor().sharesRack(node.descriptor()))))
            .toList();
    return countSites(candidates) < SITE_COUNT && countSites(extended) >= SITE_COUNT
        ? extended
        : candidates;
  }

  /** Returns the nodes that are dead or hold a stop lease, if one shard could get two of them. */
  private static List<NodeInfo> listAvoidedNodes(ClusterMetadata metadata, List<NodeInfo> nodes) {
    List<NodeInfo> absent =
        nodes.stream()
            .filter(node -> !node.alive() || metadata.getMembership().hasStopLease(node.id()))
            .toList();
    return absent.size() > 1 && absent.stream().anyMatch(NodeInfo::alive) ? absent : List.of();
  }

  private static long countSites(List<NodeInfo> nodes) {
    return nodes.stream().map(node -> node.descriptor().rack()).distinct().count();
  }

  private static List<Integer> chooseReplicas(
      Collection<Load> loads, int replicationFactor, boolean isAligned) {
    List<Load> remaining = new ArrayList<>(loads);
    List<Load> chosen = new ArrayList<>();
    Comparator<Load> leaderOrder =
        Comparator.<Load, Boolean>comparing(load -> load.isAvoided)
            .thenComparingInt(load -> load.streamLeaderCount)
            .thenComparingInt(load -> isAligned ? load.node.id() : load.otherLeaderCount)
            .thenComparingInt(load -> load.streamReplicaCount);
    Comparator<Load> followerOrder =
        Comparator.<Load>comparingLong(load -> chosen.stream().filter(load::sharesRack).count())
            .thenComparing(load -> load.isAvoided)
            .thenComparingInt(load -> load.streamReplicaCount)
            .thenComparingInt(load -> -load.streamLeaderCount)
            .thenComparingInt(load -> load.otherReplicaCount);
    while (chosen.size() < replicationFactor) {
      Load next = Collections.min(remaining, chosen.isEmpty() ? leaderOrder : followerOrder);
      next.streamLeaderCount += chosen.isEmpty() ? 1 : 0;
      next.streamReplicaCount++;
      remaining.remove(next);
      chosen.add(next);
    }
    return chosen.stream().map(load -> load.node.id()).toList();
  }
}
