package io.onelog.metadata.protocol;

import io.onelog.core.ShardId;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.GroupProtection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The difference between two {@link GroupDirectory} images. */
public record GroupDelta(List<GroupChange> changes, List<String> deletedGroupIds) {

  /**
   * The difference in one group.
   *
   * @param protection null if it did not change
   * @param membership null if it did not change, so that a commit does not resend assignments
   * @param offsets the new and changed offsets
   */
  public record GroupChange(
      String groupId,
      long version,
      long lastActiveMs,
      @Nullable GroupProtection protection,
      @Nullable GroupMembership membership,
      Map<ShardId, CommittedOffset> offsets,
      List<ShardId> deletedOffsets) {

    static GroupChange between(GroupInfo base, GroupInfo target) {
      Map<ShardId, CommittedOffset> offsets = new LinkedHashMap<>(target.offsets());
      offsets
          .entrySet()
          .removeIf(entry -> entry.getValue().equals(base.offsets().get(entry.getKey())));
      return new GroupChange(
          target.groupId(),
          target.version(),
          target.lastActiveMs(),
          target.protection().equals(base.protection()) ? null : target.protection(),
          target.membership().equals(base.membership()) ? null : target.membership(),
          offsets,
          base.offsets().keySet().stream()
              .filter(shardId -> !target.offsets().containsKey(shardId))
              .toList());
    }

    GroupInfo applyTo(GroupInfo base) {
      Map<ShardId, CommittedOffset> newOffsets = new TreeMap<>(base.offsets());
      newOffsets.putAll(offsets);
      deletedOffsets.forEach(newOffsets::remove);
      return new GroupInfo(
          groupId,
          version,
          membership == null ? base.membership() : membership,
          newOffsets,
          lastActiveMs,
          protection == null ? base.protection() : protection);
    }
  }

  /** Returns the delta that turns {@code base} into {@code target}. */
  public static GroupDelta between(GroupDirectory base, GroupDirectory target) {
    return new GroupDelta(
        target.getGroups().stream()
            .filter(group -> !Objects.equals(group, base.getGroup(group.groupId())))
            .map(group -> GroupChange.between(getOrCreateGroup(base, group.groupId()), group))
            .toList(),
        base.getGroups().stream()
            .map(GroupInfo::groupId)
            .filter(id -> target.getGroup(id) == null)
            .toList());
  }

  /** Returns the target image. */
  public GroupDirectory applyTo(GroupDirectory base) {
    Map<String, GroupInfo> groups = new TreeMap<>();
    base.getGroups().forEach(group -> groups.put(group.groupId(), group));
    changes.forEach(
        change ->
            groups.put(change.groupId(), change.applyTo(getOrCreateGroup(base, change.groupId()))));
    deletedGroupIds.forEach(groups::remove);
    return new GroupDirectory(groups.values());
  }

  private static GroupInfo getOrCreateGroup(GroupDirectory directory, String groupId) {
    return Objects.requireNonNullElse(directory.getGroup(groupId), GroupInfo.createEmpty(groupId));
  }
}
