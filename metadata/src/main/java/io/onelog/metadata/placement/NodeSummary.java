package io.onelog.metadata.placement;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * A node's share of the cluster's work, and the progress of changes to it.
 *
 * @param replicaCount all replicas on the node, joining and leaving ones included
 * @param joiningCount the replicas that a move is adding
 * @param leavingCount the replicas that a move is taking away
 * @param outOfSyncCount the replicas, other than joining ones, that are outside the ISR or damaged
 */
public record NodeSummary(
    NodeInfo node,
    State state,
    Vote vote,
    int replicaCount,
    int leaderCount,
    int joiningCount,
    int leavingCount,
    int outOfSyncCount) {

  /** The progress of a node's drain. */
  public enum State {
    ACTIVE,
    DRAINING,
    /** The node holds no replica and no device. */
    DRAINED
  }

  /** A node's part in the controller. */
  public enum Vote {
    NONE,
    /** The node has the controller role, and may be added to the voters. */
    STANDBY,
    JOINING,
    VOTER,
    LEAVING
  }

  /** Summarizes every node, by ascending id. */
  public static List<NodeSummary> summarizeNodes(ClusterMetadata metadata) {
    return metadata.getNodes().stream().map(node -> summarizeNode(metadata, node)).toList();
  }

  public static NodeSummary summarizeNode(ClusterMetadata metadata, NodeInfo node) {
    int nodeId = node.id();
    List<ShardInfo> shards =
        !node.hasRole(NodeRole.STORAGE)
            ? List.of()
            : metadata.streamShards().filter(shard -> shard.replicas().contains(nodeId)).toList();
    ClusterMembership membership = metadata.getMembership();
    boolean isEmpty = shards.isEmpty() && (!node.alive() || membership.hasReleasedDevices(nodeId));
    return new NodeSummary(
        node,
        !membership.isDraining(nodeId) ? State.ACTIVE : isEmpty ? State.DRAINED : State.DRAINING,
        getVote(membership.voters(), node),
        shards.size(),
        countShards(shards, shard -> shard.leaderId() == nodeId),
        countShards(shards, shard -> shard.isJoining(nodeId)),
        countShards(shards, shard -> !shard.getTargetReplicas().contains(nodeId)),
        countShards(shards, shard -> !shard.isIntactIsrMember(nodeId) && !shard.isJoining(nodeId)));
  }

  private static Vote getVote(VoterSet voters, NodeInfo node) {
    if (!voters.contains(node.id())) {
      return node.hasRole(NodeRole.CONTROLLER) ? Vote.STANDBY : Vote.NONE;
    }
    if (voters.getChangingId() != node.id()) {
      return Vote.VOTER;
    }
    return voters.targetIds().contains(node.id()) ? Vote.JOINING : Vote.LEAVING;
  }

  private static int countShards(List<ShardInfo> shards, Predicate<ShardInfo> filter) {
    return (int) shards.stream().filter(filter).count();
  }
}
