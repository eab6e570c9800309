package io.onelog.metadata;

import io.onelog.core.ShardId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable image of all consumer groups. */
public final class GroupDirectory {
  public static final GroupDirectory EMPTY = new GroupDirectory(List.of());

  private final SortedMap<String, GroupInfo> groupsById = new TreeMap<>();

  public GroupDirectory(Collection<GroupInfo> groups) {
    groups.forEach(group -> groupsById.put(group.groupId(), group));
  }

  public @Nullable GroupInfo getGroup(String groupId) {
    return groupsById.get(groupId);
  }

  /** Returns all groups by ascending id. */
  public Collection<GroupInfo> getGroups() {
    return Collections.unmodifiableCollection(groupsById.values());
  }

  /** Returns the group with the lowest committed offset in {@code shardId}, or null if none. */
  public @Nullable GroupInfo findSlowestGroup(ShardId shardId) {
    GroupInfo slowest = null;
    long lowestOffset = Long.MAX_VALUE;
    for (GroupInfo group : groupsById.values()) {
      CommittedOffset committed = group.offsets().get(shardId);
      if (committed != null && committed.offset() >= 0 && committed.offset() < lowestOffset) {
        slowest = group;
        lowestOffset = committed.offset();
      }
    }
    return slowest;
  }
}
