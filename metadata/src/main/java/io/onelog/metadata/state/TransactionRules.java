package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.OffsetTable;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StagedOffsets;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The stream of the transaction coordinators, and the offsets that transactions commit. */
final class TransactionRules {
  private static final int SHARD_COUNT = 12;

  static final String STREAM_NAME = "__transactions";

  private TransactionRules() {}

  static CommandResult createStream(ControllerState state) {
    if (state.getStream(StreamKind.TRANSACTIONS_ID) != null) {
      return CommandResult.OK;
    }
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    if (state.getStream(StreamInfo.SESSION_STREAM_ID) == null
        || metadata.getLiveNodes(NodeRole.STORAGE).isEmpty()
        || !ReplicaPlacement.isPossible(metadata, MembershipRules.computeReplicaCount(state))) {
      return CommandResult.createFailure(
          Status.OVERLOADED, "the cluster is waiting for its storage nodes");
    }
    // The id is fixed, so a lost entry may have created the stream before.
    List<ShardInfo> shards =
        StreamRules.placeShards(state, SHARD_COUNT, List.of()).stream()
            .map(
                shard ->
                    DataLossRules.prepareAddedShard(
                        metadata, StreamKind.TRANSACTIONS_ID, shard, state.rulesVersion))
            .toList();
    state.putStream(
        new StreamInfo(
            StreamKind.TRANSACTIONS_ID,
            new UUID(state.clusterId, StreamKind.TRANSACTIONS_ID),
            STREAM_NAME,
            new StreamConfig(
                TopicTemplate.parse("$transactions/{key}"),
                StreamConfig.UNLIMITED,
                StreamConfig.UNLIMITED,
                false),
            shards));
    return CommandResult.OK;
  }

  static CommandResult stageOffsets(ControllerState state, Command.StageOffsets command) {
    Command.TransactionOrigin origin = command.origin();
    if (isFenced(state, origin)) {
      return createFencedResult(origin);
    }
    GroupInfo group = GroupRules.getOrCreateGroup(state, command.groupId(), null);
    int generation = group.membership().generation();
    Command.MemberFence fence = command.member();
    if (fence != null && !matchesMember(fence, group.membership().findMember(fence.memberId()))) {
      return CommandResult.createFailure(
          Status.CONFLICT, "memberId=" + fence.memberId() + " has been removed or changed");
    }
    if ((command.generation() >= 0 || fence != null) && command.generation() < generation) {
      return CommandResult.createFailure(
          Status.CONFLICT, "generation=" + command.generation() + " is older than " + generation);
    }
    StagedOffsets previous = findStagedOffsets(group, origin);
    Map<ShardId, CommittedOffset> offsets =
        new TreeMap<>(previous == null ? Map.of() : previous.offsets());
    for (Map.Entry<ShardId, CommittedOffset> entry : command.offsets().entrySet()) {
      CommittedOffset stored =
          offsets.getOrDefault(entry.getKey(), group.offsets().get(entry.getKey()));
      if (CommitOrder.isLate(entry.getValue(), stored)) {
        return CommandResult.createFailure(
            Status.SUPERSEDED,
            "another connection has since sent a greater offset in shardId=" + entry.getKey());
      }
      offsets.put(entry.getKey(), CommitOrder.stampOffset(entry.getValue(), stored, state.version));
    }
    Map<String, StagedOffsets> stagedById = new HashMap<>(group.stagedOffsets());
    stagedById.put(
        origin.transactionalId(),
        new StagedOffsets(origin.transactionNumber(), state.version, offsets));
    GroupInfo staged =
        group.withStagedOffsets(stagedById).withOffsets(group.offsets(), state.runningTimeMs);
    // The completion cannot be refused, so the committed form must fit too.
    CommandResult admission = StateAdmission.admitGroup(state, addOffsets(state, group, offsets));
    return admission.isOk() ? GroupRules.storeGroup(state, staged, 0) : admission;
  }

  private static boolean matchesMember(Command.MemberFence fence, @Nullable GroupMember saved) {
    return saved != null
        && (fence.subscriptionChecksum() == 0
            || fence.subscriptionChecksum() == saved.computeSubscriptionChecksum());
  }

  static CommandResult completeOffsets(
      ControllerState state, Command.CompleteStagedOffsets command) {
    if (isFenced(state, command.origin())) {
      return createFencedResult(command.origin());
    }
    GroupInfo group = state.getGroup(command.groupId());
    StagedOffsets staged = group == null ? null : findStagedOffsets(group, command.origin());
    if (group != null && staged != null) {
      Map<String, StagedOffsets> stagedById = new HashMap<>(group.stagedOffsets());
      stagedById.remove(command.origin().transactionalId());
      GroupInfo changed = group.withStagedOffsets(stagedById);
      if (command.isCommit()) {
        changed = supersedeStagedOffsets(changed, staged.offsets().keySet(), staged.version());
        changed =
            GroupProtectionRules.establishIfDue(
                state, addOffsets(state, changed, staged.offsets()));
      }
      state.putGroup(changed);
    }
    return CommandResult.OK;
  }

  /** Discards the offsets in {@code shardIds} that were staged before {@code version}. */
  static GroupInfo supersedeStagedOffsets(GroupInfo group, Set<ShardId> shardIds, long version) {
    if (group.stagedOffsets().isEmpty()) {
      return group;
    }
    Map<String, StagedOffsets> stagedById = new HashMap<>(group.stagedOffsets());
    stagedById.replaceAll(
        (_, staged) -> staged.version() < version ? staged.withoutShards(shardIds) : staged);
    return group.withStagedOffsets(stagedById);
  }

  private static GroupInfo addOffsets(
      ControllerState state, GroupInfo group, Map<ShardId, CommittedOffset> offsets) {
    Map<ShardId, CommittedOffset> existing = new TreeMap<>(offsets);
    existing
        .keySet()
        .removeIf(
            shardId ->
                state.getStream(shardId.streamId()) == null || state.getShard(shardId) == null);
    existing.replaceAll(
        (shardId, offset) -> GrowthRules.resolveWaitingOffset(state, group, shardId, offset));
    return group.withOffsets(
        group.getOffsetTable().withOffsets(OffsetTable.copyOf(existing)), state.runningTimeMs);
  }

  private static @Nullable StagedOffsets findStagedOffsets(
      GroupInfo group, Command.TransactionOrigin origin) {
    StagedOffsets staged = group.stagedOffsets().get(origin.transactionalId());
    return staged != null && staged.transactionNumber() == origin.transactionNumber()
        ? staged
        : null;
  }

  private static boolean isFenced(ControllerState state, Command.TransactionOrigin origin) {
    ShardInfo shard =
        state.getStream(origin.coordinatorShardId().streamId()) == null
            ? null
            : state.getShard(origin.coordinatorShardId());
    return shard == null || shard.leaderEpoch() != origin.leaderEpoch();
  }

  private static CommandResult createFencedResult(Command.TransactionOrigin origin) {
    return CommandResult.createFailure(
        Status.COORDINATOR_FENCED,
        "leaderEpoch=%d of shardId=%s has ended"
            .formatted(origin.leaderEpoch(), origin.coordinatorShardId()));
  }
}
