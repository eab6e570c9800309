package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReplicaMove;
import io.onelog.metadata.placement.NodeSummary;
import io.onelog.server.http.ApiRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The body of {@code GET /v1/membership}, and the answer to every change of membership.
 *
 * @param version the version of the answering node's metadata, comparable between nodes
 * @param pendingWork what remains until the cluster is settled
 */
public record MembershipStatus(
    long version,
    boolean balancing,
    List<Integer> voters,
    List<Integer> targetVoters,
    List<Integer> removedNodes,
    List<Integer> stopLeases,
    List<Member> nodes,
    List<Move> moves,
    List<String> pendingWork) {

  /** A node; see {@link NodeSummary}. */
  public record Member(
      int id,
      List<NodeRole> roles,
      String rack,
      String clusterAddress,
      boolean alive,
      boolean demoted,
      boolean replacing,
      NodeSummary.State state,
      NodeSummary.Vote vote,
      int replicas,
      int leaders,
      int joiningReplicas,
      int leavingReplicas,
      int outOfSyncReplicas) {}

  /** A shard whose replicas are changing. */
  public record Move(
      String stream, int shard, List<Integer> source, List<Integer> target, List<Integer> isr) {}

  /** The body of {@code GET /v1/nodes/ID/stop-check}. */
  public record StopVerdict(boolean stoppable, List<String> reasons) {}

  /** The body of {@code PUT /v1/nodes/ID/stop-lease}. */
  public record StopLeaseRequest(boolean force) {}

  /** The body of {@code PUT /v1/balancing}. */
  public record Balancing(Boolean enabled) {
    public Balancing {
      ApiRequest.requireField(enabled, "enabled");
    }
  }

  /** The body of {@code PUT /v1/streams/NAME/shards/INDEX/replicas}. */
  public record Placement(List<Integer> replicas) {
    public Placement {
      ApiRequest.requireField(replicas, "replicas");
      replicas.forEach(nodeId -> ApiRequest.requireField(nodeId, "replicas[]"));
    }
  }

  static MembershipStatus of(ClusterMetadata metadata, List<String> pendingWork) {
    List<Move> moves = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          ReplicaMove move = shard.move();
          if (move != null) {
            String stream = requireNonNull(metadata.getStoredStream(shardId.streamId())).name();
            moves.add(new Move(stream, shardId.index(), move.source(), move.target(), shard.isr()));
          }
        });
    ClusterMembership membership = metadata.getMembership();
    return new MembershipStatus(
        metadata.getVersion(),
        membership.isBalancing(),
        membership.voters().voterIds(),
        membership.voters().targetIds(),
        membership.removedIds(),
        List.copyOf(membership.stopLeases().keySet()),
        NodeSummary.summarizeNodes(metadata).stream()
            .map(summary -> describeMember(membership, summary))
            .toList(),
        moves,
        pendingWork);
  }

  public Optional<Member> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findFirst();
  }

  private static Member describeMember(ClusterMembership membership, NodeSummary summary) {
    NodeDescriptor node = summary.node().descriptor();
    return new Member(
        node.id(),
        node.roles(),
        node.rack(),
        node.clusterAddress().toString(),
        summary.node().alive(),
        membership.isDemoted(node.id()),
        membership.replacements().containsKey(node.id()),
        summary.state(),
        summary.vote(),
        summary.replicaCount(),
        summary.leaderCount(),
        summary.joiningCount(),
        summary.leavingCount(),
        summary.outOfSyncCount());
  }
}
