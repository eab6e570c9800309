package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupProtection;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Changes of {@link GroupProtection}, and the expiry of groups that lack it. */
final class GroupProtectionRules {
  private GroupProtectionRules() {}

  static GroupProtection createProtection(ControllerState state) {
    GroupProtection protection = GroupProtection.createProvisional(state.activityTimeMs);
    return state.getClusterVersion().isAtLeast(ClusterVersion.V5)
        ? protection.withKeptSubscriptions()
        : protection;
  }

  /** Gives the existing groups the rules of the cluster version that has just become active. */
  static void upgradeGroups(ControllerState state) {
    if (state.getClusterVersion().isAtLeast(ClusterVersion.V5)) {
      for (GroupInfo group : state.getGroups().getGroups()) {
        state.putGroup(group.withProtection(group.protection().withKeptSubscriptions()));
      }
    }
  }

  /** Returns {@code group}, established if activity at the current time makes it so. */
  static GroupInfo establishIfDue(ControllerState state, GroupInfo group) {
    GroupProtection protection = group.protection();
    return isDue(state, protection) ? group.withProtection(protection.toEstablished()) : group;
  }

  /**
   * Returns the protection of {@code group} after {@code save}. A stream stays subscribed when its
   * readers leave, since members stop one at a time. They also start one at a time, so any save
   * after the group was empty may end a release.
   */
  static GroupProtection addSubscriptions(
      ControllerState state, GroupInfo group, Command.SaveGroup save) {
    Set<String> names = new TreeSet<>(save.subscribedStreamNames());
    GroupProtection protection = group.protection();
    names.addAll(protection.deletionTimesMsByName().keySet());
    Set<Integer> resumableIds =
        group.hasMembers() ? protection.resumableStreamIds() : protection.releasedStreamIds();
    Set<Integer> releasedIds = new TreeSet<>();
    for (StreamInfo stream : group.listStreams(state.getMetadata())) {
      boolean isResumed =
          resumableIds.contains(stream.id())
              && save.subscribedStreamNames().contains(stream.name());
      if (!group.holdsStream(stream) && !isResumed) {
        releasedIds.add(stream.id());
      }
      names.add(stream.name());
    }
    return protection
        .withSubscribedStreamNames(names)
        .withReleases(releasedIds, state.rulesVersion < 5 ? Set.of() : resumableIds);
  }

  static GroupInfo removeSubscription(GroupInfo group, StreamInfo stream) {
    Set<String> names = new TreeSet<>(group.protection().subscribedStreamNames());
    Set<Integer> releasedIds = new TreeSet<>(group.protection().releasedStreamIds());
    names.remove(stream.name());
    releasedIds.remove(stream.id());
    return group.withProtection(
        group
            .protection()
            .withSubscribedStreamNames(names)
            .withReleases(releasedIds, group.protection().resumableStreamIds()));
  }

  static CommandResult protectGroup(ControllerState state, Command.ProtectGroup command) {
    GroupInfo group = state.getGroup(command.groupId());
    if (group == null) {
      return GroupRules.createNotFound(command);
    }
    state.putGroup(
        group.withProtection(group.protection().toEstablished().withReleases(Set.of(), Set.of())));
    return CommandResult.OK;
  }

  static CommandResult releaseGroup(ControllerState state, Command.ReleaseGroup command) {
    GroupInfo group = state.getGroup(command.groupId());
    if (group == null) {
      return GroupRules.createNotFound(command);
    }
    Set<Integer> releasedIds = new TreeSet<>();
    for (StreamInfo stream : group.listStreams(state.getMetadata())) {
      if (command.streamName() == null || stream.name().equals(command.streamName())) {
        releasedIds.add(stream.id());
      }
    }
    if (releasedIds.isEmpty() && command.streamName() != null) {
      return CommandResult.createFailure(
          CommandResult.Status.NOT_FOUND,
          "group '%s' does not read stream '%s'".formatted(group.groupId(), command.streamName()));
    }
    Set<Integer> resumableIds = new TreeSet<>(group.protection().resumableStreamIds());
    resumableIds.removeAll(releasedIds);
    releasedIds.addAll(group.protection().releasedStreamIds());
    // The expiry starts again, so that the group is still there when its deletions are counted.
    state.putGroup(
        group
            .withOffsets(group.offsets(), state.runningTimeMs)
            .withProtection(group.protection().withReleases(releasedIds, resumableIds)));
    return CommandResult.OK;
  }

  /** An established group stays even if it has read everything, since more may be written. */
  static void expireGroups(ControllerState state, ControllerRecord.ExpireGroups record) {
    expireDeletionTimes(state, state.runningTimeMs - record.retentionMs());
    UnreadReports.expireTotals(state);
    List<GroupInfo> expiredGroups = new ArrayList<>();
    for (GroupInfo group : state.getGroups().getGroups()) {
      if (group.hasMembers()) {
        if (isDue(state, group.protection())) {
          state.putGroup(establishIfDue(state, group));
        }
      } else if (state.runningTimeMs - group.lastActiveMs() >= record.retentionMs()
          && !(record.keepsEstablished() && isProtected(state, group))) {
        expiredGroups.add(group);
      }
    }
    state.removeGroups(expiredGroups);
  }

  private static void expireDeletionTimes(ControllerState state, long maxTimeMs) {
    Predicate<Long> isExpired = timeMs -> timeMs <= maxTimeMs;
    for (GroupInfo group : state.getGroups().getGroups()) {
      GroupProtection protection = group.protection();
      if (protection.deletionTimesMsByName().values().stream().anyMatch(isExpired)) {
        state.putGroup(
            group.withProtection(
                protection.editDeletionTimes(times -> times.values().removeIf(isExpired))));
      }
    }
  }

  private static boolean isDue(ControllerState state, GroupProtection protection) {
    return protection.isProvisional()
        && state.activityTimeMs - protection.firstActiveMs() >= state.groupProtectionAgeMs;
  }

  private static boolean isProtected(ControllerState state, GroupInfo group) {
    return !group.protection().isProvisional()
        && group.listStreams(state.getMetadata()).stream().anyMatch(group::holdsStream);
  }
}
