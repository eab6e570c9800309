package io.onelog.replication.leader;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ReplicaMove;
import io.onelog.metadata.ShardInfo;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;

/**
 * A shard that is placed in three sites commits only what two sites hold. The rule only removes
 * quorums, so elections need not know of it. A node without a {@code rack} is a site of its own.
 */
final class SiteRule {
  private static final int MIN_SITE_COUNT = 3;

  /** By node id, the id of the first replica in its site. Empty if the rule removes no quorum. */
  private final Int2IntHashMap siteIds = new Int2IntHashMap(ShardInfo.NO_NODE);

  SiteRule(ClusterMetadata metadata, ShardInfo shard) {
    for (int nodeId : shard.replicas()) {
      siteIds.put(nodeId, findFirstInSite(metadata, shard.replicas(), nodeId));
    }
    // A joining replica may need hours to catch up, so its site does not count yet.
    ReplicaMove move = shard.move();
    if (countSites(shard.replicas()) == shard.replicas().size()
        || countSites(move == null ? shard.replicas() : move.source()) < MIN_SITE_COUNT
        || countSites(shard.getTargetReplicas()) == 1) {
      siteIds.clear();
    }
  }

  /** Returns whether copies on two different nodes satisfy the rule. */
  boolean acceptsPair(int firstId, int secondId) {
    return siteIds.isEmpty() || siteIds.get(firstId) != siteIds.get(secondId);
  }

  private int countSites(List<Integer> nodeIds) {
    IntHashSet distinctIds = new IntHashSet();
    for (int nodeId : nodeIds) {
      distinctIds.add(siteIds.get(nodeId));
    }
    return distinctIds.size();
  }

  private static int findFirstInSite(ClusterMetadata metadata, List<Integer> replicas, int nodeId) {
    NodeInfo node = metadata.getNode(nodeId);
    for (int otherId : replicas) {
      NodeInfo other = metadata.getNode(otherId);
      if (node != null && other != null && node.descriptor().sharesRack(other.descriptor())) {
        return otherId;
      }
    }
    return nodeId;
  }
}
