package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Membership, offsets and expiry of consumer groups. */
final class GroupRules {
  private static final int MAX_GROUPS = 10_000;

  private GroupRules() {}

  static CommandResult saveGroup(ControllerState state, Command.SaveGroup command) {
    GroupInfo group = getOrCreateGroup(state, command.groupId());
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
            group.groupId(), version, command.membership(), group.offsets(), state.runningTimeMs),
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
    GroupInfo group = getOrCreateGroup(state, command.groupId());
    int generation = group.membership().generation();
    if (command.generation() < 0 ? group.hasMembers() : command.generation() < generation) {
      return CommandResult.createFailure(
          Status.CONFLICT, "generation=" + command.generation() + " is older than " + generation);
    }
    Map<ShardId, CommittedOffset> offsets = new TreeMap<>(group.offsets());
    command
        .offsets()
        .forEach(
            (shardId, offset) -> {
              if (state.getShard(shardId) != null) {
                offsets.put(shardId, offset);
              }
            });
    return storeGroup(state, group.withOffsets(offsets, state.runningTimeMs), 0);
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
    state.removeGroup(group.groupId());
    return CommandResult.OK;
  }

  static CommandResult deleteOffsets(ControllerState state, Command.DeleteOffsets command) {
    GroupInfo group = state.getGroup(command.groupId());
    if (group == null) {
      return createNotFound(command);
    }
    removeOffsets(state, group, new HashSet<>(command.shardIds())::contains);
    return CommandResult.OK;
  }

  static void deleteStreamOffsets(ControllerState state, int streamId) {
    for (GroupInfo group : state.getGroups().getGroups()) {
      removeOffsets(state, group, shardId -> shardId.streamId() == streamId);
    }
  }

  static void expireGroups(ControllerState state, ControllerRecord.ExpireGroups record) {
    for (GroupInfo group : state.getGroups().getGroups()) {
      if (!group.hasMembers()
          && state.runningTimeMs - group.lastActiveMs() >= record.retentionMs()) {
        state.removeGroup(group.groupId());
      }
    }
  }

  private static void removeOffsets(
      ControllerState state, GroupInfo group, Predicate<ShardId> filter) {
    Map<ShardId, CommittedOffset> offsets = new TreeMap<>(group.offsets());
    if (offsets.keySet().removeIf(filter)) {
      state.putGroup(group.withOffsets(offsets, group.lastActiveMs()));
    }
  }

  private static GroupInfo getOrCreateGroup(ControllerState state, String groupId) {
    GroupInfo group = state.getGroup(groupId);
    return group == null ? GroupInfo.createEmpty(groupId) : group;
  }

  private static CommandResult storeGroup(
      ControllerState state, GroupInfo group, long resultValue) {
    if (state.getGroupCount() >= MAX_GROUPS && state.getGroup(group.groupId()) == null) {
      return CommandResult.createFailure(
          Status.LIMIT_EXCEEDED, "the cluster already has " + MAX_GROUPS + " groups");
    }
    state.putGroup(group);
    return CommandResult.createSuccess(resultValue);
  }

  private static CommandResult createNotFound(Command.GroupCommand command) {
    return CommandResult.createFailure(
        Status.NOT_FOUND, "group '" + command.groupId() + "' does not exist");
  }
}
