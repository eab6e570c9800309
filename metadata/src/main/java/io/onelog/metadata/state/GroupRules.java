package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupProtection;
import io.onelog.metadata.OffsetTable;
import io.onelog.metadata.StreamInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Membership and offsets of consumer groups. */
final class GroupRules {
  private static final int MAX_GROUPS = 10_000;

  private GroupRules() {}

  static CommandResult saveGroup(ControllerState state, Command.SaveGroup command) {
    List<GroupMember> members = command.membership().members();
    GroupInfo group =
        getOrCreateGroup(
            state, command.groupId(), members.isEmpty() ? null : members.getFirst().userName());
    if (group.version() != command.expectedVersion()) {
      return CommandResult.createFailure(
          Status.CONFLICT,
          "expectedVersion="
              + command.expectedVersion()
              + " differs from version="
              + group.version());
    }
    long version = group.version() + 1;
    return storeGroup(
        state,
        new GroupInfo(
            group.groupId(),
            version,
            command.membership(),
            group.offsets(),
            state.runningTimeMs,
            GroupProtectionRules.addSubscriptions(state, group, command),
            group.stagedOffsets()),
        version);
  }

  /**
   * The live storage nodes determine a group's coordinator. If they have changed since {@code
   * senderVersion}, another coordinator may have acknowledged newer offsets, which this delayed
   * commit would undo.
   */
  static CommandResult commitOffsets(
      ControllerState state, Command.CommitOffsets command, long senderVersion) {
    if (senderVersion < state.getBrokersVersion()) {
      return CommandResult.createFailure(
          Status.COORDINATOR_FENCED,
          "the live storage nodes have changed since metadataVersion=" + senderVersion);
    }
    GroupInfo group = getOrCreateGroup(state, command.groupId(), command.userName());
    int generation = group.membership().generation();
    if (command.generation() < 0 ? group.hasMembers() : command.generation() < generation) {
      return CommandResult.createFailure(
          Status.CONFLICT, "generation=" + command.generation() + " is older than " + generation);
    }
    Map<ShardId, CommittedOffset> offsets = new LinkedHashMap<>();
    for (Map.Entry<ShardId, CommittedOffset> entry : command.offsets().entrySet()) {
      CommittedOffset stored = group.offsets().get(entry.getKey());
      if (CommitOrder.isLate(entry.getValue(), stored)) {
        return CommandResult.createFailure(
            Status.SUPERSEDED,
            "another connection has since committed a greater offset in shardId=" + entry.getKey());
      }
      if (state.getStream(entry.getKey().streamId()) != null
          && state.getShard(entry.getKey()) != null) {
        CommittedOffset offset =
            GrowthRules.resolveWaitingOffset(state, group, entry.getKey(), entry.getValue());
        offsets.put(entry.getKey(), CommitOrder.stampOffset(offset, stored, state.version));
      }
    }
    return storeGroup(
        state,
        TransactionRules.supersedeStagedOffsets(group, offsets.keySet(), state.version + 1)
            .withOffsets(
                group.getOffsetTable().withOffsets(OffsetTable.copyOf(offsets)),
                state.runningTimeMs),
        0);
  }

  static CommandResult deleteGroup(ControllerState state, Command.DeleteGroup command) {
    GroupInfo group = state.getGroup(command.groupId());
    if (group == null) {
      return createNotFound(command);
    }
    if (group.hasMembers()) {
      return CommandResult.createFailure(
          Status.GROUP_NOT_EMPTY, "group '" + group.groupId() + "' has members");
    }
    state.removeGroups(List.of(group));
    return CommandResult.OK;
  }

  static CommandResult deleteOffsets(ControllerState state, Command.DeleteOffsets command) {
    GroupInfo group = state.getGroup(command.groupId());
    if (group == null) {
      return createNotFound(command);
    }
    GroupInfo changed =
        group.withOffsets(
            group
                .getOffsetTable()
                .withoutShards(command.shardIds().stream().mapToLong(ShardId::toLong).toArray()),
            group.lastActiveMs());
    Set<Integer> streamIds =
        command.shardIds().stream().map(ShardId::streamId).collect(Collectors.toSet());
    for (StreamInfo stream : group.listStreams(state.getMetadata())) {
      if (streamIds.contains(stream.id()) && !changed.hasOffsetIn(stream.id())) {
        changed = GroupProtectionRules.removeSubscription(changed, stream);
      }
    }
    state.putGroup(
        TransactionRules.supersedeStagedOffsets(
            changed, Set.copyOf(command.shardIds()), state.version + 1));
    return CommandResult.OK;
  }

  /** Members stay subscribed, and so hold a stream that is created under the same name. */
  static void removeStream(ControllerState state, StreamInfo stream) {
    state.unreadReports.removeStream(state, stream);
    for (GroupInfo group : state.getGroups().getGroups()) {
      if (group.readsStream(stream)) {
        GroupInfo changed =
            group.withOffsets(
                group.getOffsetTable().withoutStream(stream.id()), group.lastActiveMs());
        if (!group.hasMembers()) {
          changed = GroupProtectionRules.removeSubscription(changed, stream);
        } else if (state.rulesVersion >= 5) {
          changed =
              changed.withProtection(
                  group
                      .protection()
                      .editDeletionTimes(times -> times.put(stream.name(), state.runningTimeMs)));
        }
        state.putGroup(changed);
      }
    }
  }

  /**
   * Gives offset 0, which counts as the base, to the groups that were reading a deleted stream of
   * this name. Without an offset, {@code auto.offset.reset} would skip what is written before the
   * members notice {@code stream}.
   */
  static void addStream(ControllerState state, StreamInfo stream) {
    Map<ShardId, CommittedOffset> offsets = new LinkedHashMap<>();
    for (int index = 0; index < stream.getShardCount(); index++) {
      offsets.put(new ShardId(stream.id(), index), new CommittedOffset(0, -1, ""));
    }
    OffsetTable initialOffsets = OffsetTable.copyOf(offsets);
    for (GroupInfo group : state.getGroups().getGroups()) {
      GroupProtection protection = group.protection();
      if (protection.deletionTimesMsByName().containsKey(stream.name())) {
        state.putGroup(
            group
                .withOffsets(
                    group.getOffsetTable().withOffsets(initialOffsets), group.lastActiveMs())
                .withProtection(
                    protection.editDeletionTimes(times -> times.remove(stream.name()))));
      }
    }
  }

  static GroupInfo getOrCreateGroup(
      ControllerState state, String groupId, @Nullable String userName) {
    GroupInfo group = state.getGroup(groupId);
    if (group != null) {
      return group;
    }
    GroupProtection protection = GroupProtectionRules.createProtection(state);
    return GroupInfo.createEmpty(groupId)
        .withProtection(
            state.getClusterVersion().isAtLeast(ClusterVersion.V6)
                ? protection.withCreator(userName)
                : protection);
  }

  static CommandResult storeGroup(ControllerState state, GroupInfo group, long resultValue) {
    if (state.getGroup(group.groupId()) == null
        && state.getGroupCount()
            >= StateAdmission.computeGroupLimit(
                state, group, GroupUsage.Use::groupCount, 1, MAX_GROUPS, 100)) {
      return CommandResult.createFailure(
          Status.LIMIT_EXCEEDED, "the cluster already has " + MAX_GROUPS + " groups");
    }
    GroupInfo stored = GroupProtectionRules.establishIfDue(state, group);
    CommandResult admission = StateAdmission.admitGroup(state, stored);
    if (!admission.isOk()) {
      return admission;
    }
    state.putGroup(stored);
    return CommandResult.createSuccess(resultValue);
  }

  static CommandResult createNotFound(Command.GroupCommand command) {
    return CommandResult.createFailure(
        Status.NOT_FOUND, "group '" + command.groupId() + "' does not exist");
  }
}
