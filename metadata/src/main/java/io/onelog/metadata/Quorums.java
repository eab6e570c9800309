package io.onelog.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides whether a shard can elect and commit with a given set of nodes, sites and links.
 * Elections, repairs, stop checks and health all ask here.
 */
public final class Quorums {
  private Quorums() {}

  /**
   * Returns whether the intact ISR members that satisfy {@code isVoting} include one from every
   * commit quorum. They do if the other members are too few to commit, or are all in one site under
   * the recorded {@link SiteRule}.
   */
  public static boolean canElect(ShardInfo shard, IntPredicate isVoting, int commitQuorum) {
    List<Integer> otherIds = new ArrayList<>();
    for (int nodeId : shard.isr()) {
      if (!shard.isIntactIsrMember(nodeId) || !isVoting.test(nodeId)) {
        otherIds.add(nodeId);
      }
    }
    int voteCount = shard.isr().size() - otherIds.size();
    return voteCount >= shard.getRequiredVoteCount(commitQuorum)
        || (voteCount > 0
            && !shard.isrSiteIds().isEmpty()
            && !shard.isRecoveringFromLoss()
            && shard.getRecordedSiteRule().countSites(otherIds) == 1);
  }

  /**
   * Returns whether two of {@code nodeIds} reach each other and satisfy the {@link SiteRule}. The
   * ISR can shrink to those two, whatever the commit quorum is.
   */
  public static boolean canCommit(
      ClusterMetadata metadata,
      ShardInfo shard,
      List<Integer> nodeIds,
      Collection<NodeLink> cutLinks) {
    SiteRule rule = SiteRule.fromPlacement(metadata, shard);
    for (int firstId : nodeIds) {
      for (int secondId : nodeIds) {
        if (firstId < secondId
            && rule.acceptsPair(firstId, secondId)
            && !cutLinks.contains(NodeLink.between(firstId, secondId))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the intact ISR members that satisfy {@code isAvailable} elect and commit. */
  public static boolean canWrite(
      ClusterMetadata metadata,
      ShardInfo shard,
      IntPredicate isAvailable,
      Collection<NodeLink> cutLinks) {
    List<Integer> memberIds =
        shard.isr().stream()
            .filter(id -> shard.isIntactIsrMember(id) && isAvailable.test(id))
            .toList();
    return canElect(shard, memberIds::contains, metadata.getMinCommitQuorum())
        && canCommit(metadata, shard, memberIds, cutLinks);
  }

  /**
   * Returns whether a move must not add {@code nodeId} to the ISR yet, because it and another
   * replica hold stop leases. Each lease was granted for an ISR that has only one of the two.
   */
  public static boolean isJoinDeferred(ClusterMembership membership, ShardInfo shard, int nodeId) {
    return shard.isJoining(nodeId)
        && !shard.isr().contains(nodeId)
        && membership.hasStopLease(nodeId)
        && shard.replicas().stream().anyMatch(id -> id != nodeId && membership.hasStopLease(id));
  }

  /** Returns the voters that satisfy {@code isAvailable} and reach a majority of such voters. */
  public static List<Integer> listControllerCandidates(
      VoterSet voters, IntPredicate isAvailable, Collection<NodeLink> cutLinks) {
    return voters.getNodeIds().stream()
        .filter(isAvailable::test)
        .filter(
            leaderId ->
                voters.isQuorum(
                    isAvailable.and(id -> !cutLinks.contains(NodeLink.between(leaderId, id)))))
        .toList();
  }
}
