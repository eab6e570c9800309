package io.onelog.metadata;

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
}
