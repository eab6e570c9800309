package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.state.ControllerRecord.ReplaceVoter;
import io.onelog.metadata.state.VoterRules;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Replaces the vote of a dead node as an operator would: it adds a standby node, and then removes
 * the dead one. If that has returned meanwhile, the substitute leaves again.
 */
public final class VoterReplacer {
  private VoterReplacer() {}

  /** Returns the next step, if one is possible. One vote is replaced at a time. */
  public static Optional<ReplaceVoter> planStep(ClusterMetadata metadata) {
    ClusterMembership membership = metadata.getMembership();
    List<Integer> replacedIds =
        membership.replacements().keySet().stream().filter(membership::isReplacing).toList();
    for (int replacedId : replacedIds) {
      if (hasSubstitute(membership, replacedId)) {
        return planRemoval(metadata, replacedId);
      }
    }
    VoterSet voters = membership.voters();
    if (voters.getChangingId() != ShardInfo.NO_NODE
        || voters.targetIds().size() == VoterRules.MAX_VOTER_COUNT) {
      return Optional.empty();
    }
    return replacedIds.stream()
        .filter(id -> voters.contains(id) && !metadata.isAlive(id))
        .flatMap(
            id ->
                findStandby(metadata, id)
                    .map(standbyId -> new ReplaceVoter(id, voters.version(), standbyId, true))
                    .stream())
        .findFirst();
  }

  /**
   * Returns whether the substitute of {@code nodeId} has yet to leave. It stays if an operator has
   * meanwhile removed another voter, and too few would remain.
   */
  static boolean hasRedundantSubstitute(ClusterMembership membership, int nodeId) {
    VoterSet voters = membership.voters();
    return hasSubstitute(membership, nodeId)
        && (voters.targetIds().size() > VoterRules.MIN_VOTER_COUNT
            || voters.getChangingId() != ShardInfo.NO_NODE);
  }

  /** Returns whether {@code nodeId} and its substitute are both among the intended voters. */
  private static boolean hasSubstitute(ClusterMembership membership, int nodeId) {
    return membership
        .voters()
        .targetIds()
        .containsAll(List.of(nodeId, getSubstituteId(membership, nodeId)));
  }

  private static Optional<ReplaceVoter> planRemoval(ClusterMetadata metadata, int replacedId) {
    VoterSet voters = metadata.getMembership().voters();
    int substituteId = getSubstituteId(metadata.getMembership(), replacedId);
    int leavingId =
        metadata.isAlive(replacedId) || !metadata.isAlive(substituteId) ? substituteId : replacedId;
    return VoterRules.mayRemove(metadata, leavingId)
        ? Optional.of(new ReplaceVoter(replacedId, voters.version(), leavingId, false))
        : Optional.empty();
  }

  /** Returns a live standby node whose rack has no more other voters than that of the dead one. */
  private static Optional<Integer> findStandby(ClusterMetadata metadata, int replacedId) {
    ClusterMembership membership = metadata.getMembership();
    ToLongFunction<NodeInfo> countRackPeers =
        candidate ->
            metadata.getNodes().stream()
                .filter(
                    node ->
                        node.id() != replacedId
                            && membership.voters().contains(node.id())
                            && node.descriptor().sharesRack(candidate.descriptor()))
                .count();
    long maxPeerCount = countRackPeers.applyAsLong(requireNonNull(metadata.getNode(replacedId)));
    return metadata.getActiveNodes(NodeRole.CONTROLLER).stream()
        .filter(
            node ->
                node.alive()
                    && !membership.voters().contains(node.id())
                    && countRackPeers.applyAsLong(node) <= maxPeerCount)
        .min(
            Comparator.comparingLong(countRackPeers)
                .thenComparing(node -> membership.isDemoted(node.id())))
        .map(NodeInfo::id);
  }

  private static int getSubstituteId(ClusterMembership membership, int nodeId) {
    return requireNonNull(membership.replacements().get(nodeId)).voterId();
  }
}
