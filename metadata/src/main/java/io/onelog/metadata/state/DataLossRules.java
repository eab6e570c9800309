package io.onelog.metadata.state;

import static io.onelog.metadata.ShardInfo.NO_NODE;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Elections and identifiers without nodes whose commits an operator has given up. */
public final class DataLossRules {
  private static final long PRODUCER_IDS_PER_SKIPPED_ID = 1L << 24;

  /** The lost entries may themselves hold an accepted loss of a shard. */
  @ProtocolConstant private static final int SKIPPED_EPOCH_COUNT = 2 * ShardInfo.LOSS_EPOCH_STEP;

  private DataLossRules() {}

  /**
   * Returns whether {@code shard} can elect no leader, and lacks the vote of one of {@code lostIds}
   * because that node is dead or its replica is damaged.
   */
  public static boolean isWaitingFor(
      ShardInfo shard, List<Integer> lostIds, IntPredicate isRunning, int commitQuorum) {
    List<Integer> votingIds =
        shard.isr().stream()
            .filter(
                id -> shard.isIntactIsrMember(id) && (isRunning.test(id) || !lostIds.contains(id)))
            .toList();
    return !shard.hasLeader()
        && shard.isr().stream().anyMatch(id -> lostIds.contains(id) && !votingIds.contains(id))
        && !Quorums.canElect(shard, votingIds::contains, commitQuorum);
  }

  /**
   * Returns whether only the leader of {@code shard} is intact, and one of {@code lostIds} is not.
   */
  public static boolean dependsOnLastCopy(ShardInfo shard, List<Integer> lostIds) {
    return shard.hasLeader()
        && shard.damaged().size() == shard.isr().size() - 1
        && shard.damaged().stream().anyMatch(lostIds::contains);
  }

  /** Returns the replicas that may hold what the last copy of {@code shard} cannot read. */
  public static List<Integer> listUnnamedDeadReplicas(
      ClusterMetadata metadata, ShardInfo shard, List<Integer> lostIds) {
    return shard.replicas().stream()
        .filter(id -> !metadata.isAlive(id) && !lostIds.contains(id))
        .toList();
  }

  static CommandResult acceptLastCopyDamage(ControllerState state, List<Integer> lostIds) {
    ClusterMetadata metadata = state.getMetadata();
    List<Integer> absentIds = lostIds.stream().filter(id -> !metadata.isAlive(id)).toList();
    for (int nodeId : lostIds) {
      state.updateShardsOf(
          nodeId,
          shard ->
              dependsOnLastCopy(shard, lostIds)
                      && listUnnamedDeadReplicas(metadata, shard, lostIds).isEmpty()
                  ? restartElection(shard, absentIds)
                  : shard);
    }
    return CommandResult.OK;
  }

  /** Returns whether some shard records the replica of {@code nodeId} as damaged. */
  public static boolean hasDamagedReplica(ClusterMetadata metadata, int nodeId) {
    return metadata.streamShards().anyMatch(shard -> shard.damaged().contains(nodeId));
  }

  static CommandResult acceptDataLoss(ControllerState state, List<Integer> lostIds) {
    ClusterMetadata metadata = state.getMetadata();
    List<Integer> absentIds = lostIds.stream().filter(id -> !metadata.isAlive(id)).toList();
    CommandResult result =
        restartElections(
            state,
            lostIds,
            id -> hasDamagedReplica(metadata, id),
            (shard, _) -> restartElection(shard, absentIds));
    if (result.isOk()) {
      SealRules.removeLostShards(state, absentIds);
    }
    return result;
  }

  /**
   * Starts an election of every shard. The initial streams need their fixed ids, and so come first.
   */
  static void skipIdentifiers(
      ControllerState state,
      int count,
      List<NodeDescriptor> storageNodes,
      @Nullable RestorePoint restorePoint) {
    if (state.getNextStreamId() == 0) {
      return;
    }
    for (NodeDescriptor node : storageNodes) {
      if (state.getNode(node.id()) == null && !state.getMembership().isRemoved(node.id())) {
        state.putNode(new NodeInfo(node, 1, false));
      }
    }
    ClusterMetadata metadata = state.getMetadata();
    state.nextProducerId += count * PRODUCER_IDS_PER_SKIPPED_ID;
    state.retiredIncarnation =
        metadata.getNodes().stream()
                .mapToLong(NodeInfo::incarnation)
                .reduce(state.retiredIncarnation, Math::max)
            + count;
    state.skipStreamIds(count, restorePoint);
    List<Integer> storageIds = listStorageIds(metadata);
    for (StreamInfo stream : metadata.getStoredStreams()) {
      state.putStream(
          stream.withShards(
              stream.shards().stream()
                  .map(
                      shard ->
                          shard.isRemoved()
                              ? shard
                              : extendIsr(shard.withSkippedEpochs(SKIPPED_EPOCH_COUNT), storageIds))
                  .toList()));
    }
    // A lost entry may have added a shard, whose logs remain.
    state.retiredLeaderEpoch += SKIPPED_EPOCH_COUNT;
  }

  /**
   * Lost entries may have changed the ISR or moved the shard, so a commit quorum may be on any of
   * {@code storageIds}. The elected leader then moves the shard back to its assigned replicas.
   */
  private static ShardInfo extendIsr(ShardInfo shard, List<Integer> storageIds) {
    return shard.withIsr(storageIds, shard.damaged()).withTarget(shard.getTargetReplicas());
  }

  /**
   * Returns the first state of {@code shard}, which is being added to {@code streamId}. If a lost
   * entry may have added it before, its logs get an id that those of the lost shard do not have.
   * Earlier releases continued the greatest log on the running nodes.
   */
  static ShardInfo prepareAddedShard(
      ClusterMetadata metadata, int streamId, ShardInfo shard, int rulesVersion) {
    if (metadata.getIdentifierSkips().stream()
        .noneMatch(skip -> !StreamKind.isCreatedAfter(streamId, skip.firstStreamId() - 1))) {
      return shard;
    }
    if (rulesVersion >= 7) {
      // The end of a skip is random, so two rollbacks to one copy continue differently.
      return shard.withLogGeneration(
          1 + metadata.getIdentifierSkips().getLast().endStreamId() % ShardId.MAX_LOG_GENERATION);
    }
    List<Integer> storageIds = listStorageIds(metadata);
    return restartElection(
        extendIsr(shard, storageIds),
        storageIds.stream().filter(id -> !metadata.isAlive(id)).toList());
  }

  private static List<Integer> listStorageIds(ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.STORAGE))
        .map(NodeInfo::id)
        .toList();
  }

  static CommandResult acceptDataLossV1(ControllerState state, List<Integer> lostIds) {
    return restartElections(
        state, lostIds, _ -> false, (shard, nodeId) -> restartElectionV1(shard, nodeId, lostIds));
  }

  private static CommandResult restartElections(
      ControllerState state,
      List<Integer> lostIds,
      IntPredicate mayBeAlive,
      BiFunction<ShardInfo, Integer, ShardInfo> restartWithoutNode) {
    for (int nodeId : lostIds) {
      NodeInfo node = state.getNode(nodeId);
      if (node == null) {
        return MembershipRules.createNodeNotFound(state, nodeId);
      }
      if (node.alive() && !mayBeAlive.test(nodeId)) {
        return CommandResult.createFailure(
            Status.UNSAFE, "node %d is running, so its data is not lost".formatted(nodeId));
      }
    }
    ClusterMetadata metadata = state.getMetadata();
    for (int nodeId : lostIds) {
      state.updateShardsOf(
          nodeId,
          shard ->
              isWaitingFor(shard, lostIds, metadata::isAlive, metadata.getMinCommitQuorum())
                  ? restartWithoutNode.apply(shard, nodeId)
                  : shard);
    }
    return CommandResult.OK;
  }

  /** Gives a vote to every remaining replica, damaged or lagging, and requires all those votes. */
  private static ShardInfo restartElection(ShardInfo shard, List<Integer> absentIds) {
    List<Integer> isr =
        shard.replicas().stream()
            .filter(id -> shard.isr().contains(id) || !absentIds.contains(id))
            .toList();
    return absentIds.containsAll(isr)
        ? shard
        : shard
            .withElection(
                shard.awaitsBackup() ? ShardInfo.LATEST_BACKUP : ShardInfo.GREATEST_LOG, NO_NODE)
            .withSkippedEpochs(ShardInfo.LOSS_EPOCH_STEP)
            .withIsr(isr, isr.stream().filter(absentIds::contains).toList());
  }

  /** Keeps one lost node in the ISR, which requires all other votes only with a quorum of 2. */
  private static ShardInfo restartElectionV1(ShardInfo shard, int keptId, List<Integer> lostIds) {
    List<Integer> isr =
        shard.replicas().stream().filter(id -> id == keptId || !lostIds.contains(id)).toList();
    return isr.size() < ShardInfo.MIN_ISR_SIZE
        ? shard
        : shard.withElection(NO_NODE, NO_NODE).withIsr(isr, List.of());
  }
}
