package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
   */
  public static List<String> findBlockers(
      ClusterMetadata metadata, int nodeId, IntPredicate canVote, IntPredicate canStore) {
    IntPredicate isRemaining =
        id -> id != nodeId && metadata.isAlive(id) && !metadata.getMembership().hasStopLease(id);
    List<String> blockers = new ArrayList<>();
    VoterSet voters = metadata.getMembership().voters();
    if (voters.contains(nodeId) && !voters.isQuorum(isRemaining.and(canVote))) {
      blockers.add(
          "the controller would lose its majority: of the voters %s only %s would work"
              .formatted(
                  voters.getNodeIds(),
                  voters.getNodeIds().stream().filter(isRemaining.and(canVote)::test).toList()));
    }

    List<String> endangeredShards = new ArrayList<>();
    metadata.forEachShard(
        (shardId, shard) -> {
          if (shard.isr().contains(nodeId)
              && !staysWritable(metadata, shard, isRemaining.and(canStore))) {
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
    }
    return blockers;
  }

  /** Returns whether the failure of {@code nodeIds} would stop a shard that can write now. */
  public static boolean stopsShard(ClusterMetadata metadata, Set<Integer> nodeIds) {
    return metadata
        .streamShards()
        .anyMatch(
            shard ->
                shard.isr().stream().anyMatch(nodeIds::contains)
                    && staysWritable(metadata, shard, metadata::isAlive)
                    && !staysWritable(
                        metadata, shard, id -> metadata.isAlive(id) && !nodeIds.contains(id)));
  }

  /** Returns whether the failure of {@code nodeIds} would cost the controller its majority. */
  public static boolean stopsController(ClusterMetadata metadata, Set<Integer> nodeIds) {
    VoterSet voters = metadata.getMembership().voters();
    return voters.isQuorum(metadata::isAlive)
        && !voters.isQuorum(id -> metadata.isAlive(id) && !nodeIds.contains(id));
  }

  /** The remaining members must suffice both to commit and to elect a leader. */
  private static boolean staysWritable(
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
