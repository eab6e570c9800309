package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.FetchOffload;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the clients of one site see it, in one metadata image.
 *
 * <p>Only the <em>serving nodes</em> are named as leaders and coordinators. They are the live nodes
 * with a port for the site, and among those the first non-empty class of: healthy nodes in the
 * site, healthy nodes elsewhere, nodes in the site that are slow or about to stop, and the rest.
 * Every node derives the same view, so it does not matter which one a client asks.
 */
public final class SiteView {
  private final ClusterMetadata image;
  private final String site;
  private final List<Integer> servingIds = new ArrayList<>();

  SiteView(ClusterMetadata image, String site) {
    this.image = image;
    this.site = site;
    int bestRank = Integer.MAX_VALUE;
    for (NodeInfo node : image.getLiveNodes(NodeRole.STORAGE)) {
      int rank =
          (isAvoided(image, node.id()) ? 2 : 0) + (site.equals(node.descriptor().rack()) ? 0 : 1);
      if (findBroker(node.id()) != null && rank <= bestRank) {
        if (rank < bestRank) {
          servingIds.clear();
          bestRank = rank;
        }
        servingIds.add(node.id());
      }
    }
  }

  /** Returns whether clients should use other nodes than {@code nodeId} where they can. */
  static boolean isAvoided(ClusterMetadata image, int nodeId) {
    return image.getMembership().hasStopLease(nodeId) || image.getMembership().isDemoted(nodeId);
  }

  public boolean isServing(int nodeId) {
    return servingIds.contains(nodeId);
  }

  /** Returns the node with its port for this site, or null if it has none. */
  public @Nullable Broker findBroker(int nodeId) {
    NodeInfo node = image.getNode(nodeId);
    Broker broker = node == null ? null : Broker.fromNode(node);
    Integer port = node == null ? null : node.descriptor().kafkaSitePorts().get(site);
    return broker == null || port == null
        ? null
        : new Broker(nodeId, broker.host(), port, broker.rack());
  }

  public List<Integer> getServingIds() {
    return Collections.unmodifiableList(servingIds);
  }

  /** Returns the serving node that stands in for {@code leaderId}, or {@link ShardInfo#NO_NODE}. */
  public int selectLeaderId(ShardId shardId, ShardInfo shard, int leaderId) {
    int defaultId = selectDefaultLeaderId(shardId, shard, leaderId);
    // The target reads from the leader, so a leader would gain nothing by an offload.
    NodeInfo node = defaultId == leaderId ? null : image.getNode(defaultId);
    Integer targetId = node == null ? null : node.getFetchOffload().targetIds().get(shardId);
    return targetId != null && isServing(targetId) ? targetId : defaultId;
  }

  /** As {@link #selectLeaderId} without any {@link FetchOffload}. It prefers a replica's node. */
  public int selectDefaultLeaderId(ShardId shardId, ShardInfo shard, int leaderId) {
    if (leaderId == ShardInfo.NO_NODE || isServing(leaderId)) {
      return leaderId;
    }
    int replicaId = ShardInfo.NO_NODE;
    for (int nodeId : shard.replicas()) {
      if (isServing(nodeId)) {
        if (shard.isIntactIsrMember(nodeId)) {
          return nodeId;
        }
        replicaId = nodeId;
      }
    }
    return selectNodeId(replicaId, shardId.streamId() + shardId.index());
  }

  /**
   * Returns {@code preferredId} if it is a serving node, and otherwise the one that {@code hash}
   * selects, or {@link ShardInfo#NO_NODE}.
   */
  public int selectNodeId(int preferredId, int hash) {
    if (isServing(preferredId)) {
      return preferredId;
    }
    return servingIds.isEmpty()
        ? ShardInfo.NO_NODE
        : servingIds.get(Math.floorMod(hash, servingIds.size()));
  }

  /** Replaces the leader in {@code hint} with the node that stands in for it. */
  public ShardAccess.@Nullable LeaderHint translateHint(
      ShardId shardId, ShardAccess.LeaderHint hint) {
    ShardInfo shard = image.getShard(shardId);
    Broker broker =
        shard == null ? null : findBroker(selectLeaderId(shardId, shard, hint.leader().id()));
    return broker == null ? null : new ShardAccess.LeaderHint(broker, hint.leaderEpoch());
  }
}
