package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeLink;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * Tells whether the cluster keeps accepting every write without a node and the holders of stop
 * leases.
 */
public final class StopCheck {
  private StopCheck() {}

  /**
   * Returns the reasons not to stop {@code nodeId} now, for its operator; none if it may stop.
   *
   * @param canVote whether a live node's voter works
   * @param canStore whether a live node's replicas accept entries
   * @param cutLinks the links that are known not to work
   */
  public static List<String> findBlockers(
      ClusterMetadata metadata,
      int nodeId,
      IntPredicate canVote,
      IntPredicate canStore,
      Collection<NodeLink> cutLinks) {
    return findBlockers(
        metadata,
        nodeId,
        canVote,
        cutLinks,
        (shard, isRemaining) ->
            Quorums.canWrite(metadata, shard, isRemaining.and(canStore), cutLinks));
  }

  /** The replicated rule below cluster version 4, which ignores sites and links. */
  static List<String> findBlockersByCount(
      ClusterMetadata metadata, int nodeId, IntPredicate canVote, IntPredicate canStore) {
    return findBlockers(
        metadata,
        nodeId,
        canVote,
        List.of(),
        (shard, isRemaining) -> hasEnoughMembers(metadata, shard, isRemaining.and(canStore)));
  }

  private static List<String> findBlockers(
      ClusterMetadata metadata,
      int nodeId,
      IntPredicate canVote,
      Collection<NodeLink> cutLinks,
      BiPredicate<ShardInfo, IntPredicate> canWrite) {
    IntPredicate isRemaining =
        id -> id != nodeId && metadata.isAlive(id) && !metadata.getMembership().hasStopLease(id);
    List<String> blockers = new ArrayList<>();
    VoterSet voters = metadata.getMembership().voters();
    List<Integer> candidateIds =
        Quorums.listControllerCandidates(voters, isRemaining.and(canVote), cutLinks);
    IntPredicate isUsable = isRemaining.and(id -> reachesController(id, candidateIds, cutLinks));
    if (voters.contains(nodeId) && candidateIds.isEmpty()) {
      blockers.add(
          "the controller would lose its majority: of the voters %s only %s would work"
              .formatted(
                  voters.getNodeIds(),
                  voters.getNodeIds().stream().filter(isRemaining.and(canVote)::test).toList()));
    }

    List<String> endangeredShards = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (shard.isr().contains(nodeId) && !canWrite.test(shard, isUsable)) {
            endangeredShards.add(
                requireNonNull(metadata.getStoredStream(shardId.streamId())).name()
                    + "/"
                    + shardId.index());
          }
        });
    if (!endangeredShards.isEmpty()) {
      blockers.add(
          "%d shards would have too few replicas in sync, the first being %s"
              .formatted(endangeredShards.size(), endangeredShards.getFirst()));
    }
    if (!blockers.isEmpty()) {
      metadata.getMembership().stopLeases().keySet().stream()
          .filter(id -> id != nodeId && metadata.isAlive(id))
          .forEach(id -> blockers.add("node %d holds a stop lease".formatted(id)));
      cutLinks.forEach(
          link ->
              blockers.add(
                  "nodes %d and %d cannot reach each other"
                      .formatted(link.lowerId(), link.higherId())));
    }
    return blockers;
  }

  /** Returns whether the failure of {@code nodeIds} would stop a shard that can write now. */
  public static boolean stopsShard(
      ClusterMetadata metadata, Set<Integer> nodeIds, Collection<NodeLink> cutLinks) {
    IntPredicate isRemaining = id -> metadata.isAlive(id) && !nodeIds.contains(id);
    List<Integer> candidateIds =
        Quorums.listControllerCandidates(metadata.getMembership().voters(), isRemaining, cutLinks);
    IntPredicate isUsable = isRemaining.and(id -> reachesController(id, candidateIds, cutLinks));
    return metadata
        .streamShards()
        .anyMatch(
            shard ->
                shard.isr().stream().anyMatch(nodeIds::contains)
                    && Quorums.canWrite(metadata, shard, metadata::isAlive, cutLinks)
                    && !Quorums.canWrite(metadata, shard, isUsable, cutLinks));
  }

  /** Returns whether the failure of {@code nodeIds} would cost the controller its majority. */
  public static boolean stopsController(
      ClusterMetadata metadata, Set<Integer> nodeIds, Collection<NodeLink> cutLinks) {
    VoterSet voters = metadata.getMembership().voters();
    return voters.isQuorum(metadata::isAlive)
        && Quorums.listControllerCandidates(
                voters, id -> metadata.isAlive(id) && !nodeIds.contains(id), cutLinks)
            .isEmpty();
  }

  /** A lack of candidates is reported by itself, and so does not count against {@code nodeId}. */
  private static boolean reachesController(
      int nodeId, List<Integer> candidateIds, Collection<NodeLink> cutLinks) {
    return candidateIds.isEmpty()
        || candidateIds.stream().anyMatch(id -> !cutLinks.contains(NodeLink.between(nodeId, id)));
  }

  /** The remaining members must suffice both to commit and to elect a leader. */
  private static boolean hasEnoughMembers(
      ClusterMetadata metadata, ShardInfo shard, IntPredicate isRemaining) {
    long remainingCount =
        shard.isr().stream()
            .filter(id -> isRemaining.test(id) && shard.isIntactIsrMember(id))
            .count();
    return remainingCount
        >= Math.max(
            ShardInfo.MIN_ISR_SIZE, shard.getRequiredVoteCount(metadata.getMinCommitQuorum()));
  }
}
