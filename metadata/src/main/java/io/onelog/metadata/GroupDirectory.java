package io.onelog.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An immutable image of all consumer groups. Successive images share their unchanged groups. */
public final class GroupDirectory {
  public static final GroupDirectory EMPTY = new GroupDirectory(List.of());

  private final List<GroupInfo> groups;

  /** The groups by the id of each stream with an offset, and by each subscribed name. */
  private record ReaderIndex(
      Map<Integer, List<GroupInfo>> byStreamId, Map<String, List<GroupInfo>> byStreamName) {}

  /** Built on first use. */
  private volatile @Nullable ReaderIndex readerIndex;

  /** Creates the image of {@code sortedGroups}, whose ids ascend. */
  public GroupDirectory(Collection<GroupInfo> sortedGroups) {
    groups = Collections.unmodifiableList(new ArrayList<>(sortedGroups));
  }

  public @Nullable GroupInfo getGroup(String groupId) {
    int index = findIndex(groups, groupId);
    return index < 0 ? null : groups.get(index);
  }

  /** Returns all groups by ascending id. */
  public List<GroupInfo> getGroups() {
    return groups;
  }

  /** Returns the groups whose ids exceed {@code groupId}, by ascending id. */
  public List<GroupInfo> listGroupsAfter(String groupId) {
    int index = findIndex(groups, groupId);
    return groups.subList(index < 0 ? ~index : index + 1, groups.size());
  }

  /** Returns the groups whose ids {@code other} lacks, in one pass over both images. */
  @SuppressWarnings("ReferenceEquality") // Shared groups need no comparison of ids.
  public List<GroupInfo> listGroupsAbsentFrom(GroupDirectory other) {
    List<GroupInfo> absentGroups = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < groups.size() && otherIndex < other.groups.size()) {
      GroupInfo group = groups.get(index);
      GroupInfo otherGroup = other.groups.get(otherIndex);
      int order = group == otherGroup ? 0 : group.groupId().compareTo(otherGroup.groupId());
      if (order < 0) {
        absentGroups.add(group);
      }
      if (order <= 0) {
        index++;
      }
      if (order >= 0) {
        otherIndex++;
      }
    }
    absentGroups.addAll(groups.subList(index, groups.size()));
    return absentGroups;
  }

  /** Returns the groups for which {@link GroupInfo#readsStream} is true. */
  public List<GroupInfo> listReaders(StreamInfo stream) {
    ReaderIndex index = getReaderIndex();
    List<GroupInfo> readers =
        new ArrayList<>(index.byStreamId().getOrDefault(stream.id(), List.of()));
    for (GroupInfo group : listSubscribers(stream.name())) {
      if (!group.hasOffsetIn(stream.id()) && group.readsStream(stream)) {
        readers.add(group);
      }
    }
    return readers;
  }

  /** Returns the groups that have subscribed to {@code streamName}, which need not exist. */
  public List<GroupInfo> listSubscribers(String streamName) {
    return List.copyOf(getReaderIndex().byStreamName().getOrDefault(streamName, List.of()));
  }

  /**
   * Returns this image with {@code changedGroups} added or replaced, and without {@code
   * deletedIds}.
   */
  public GroupDirectory withChanges(Collection<GroupInfo> changedGroups, Set<String> deletedIds) {
    List<GroupInfo> newGroups = new ArrayList<>(groups);
    for (GroupInfo group : changedGroups) {
      int index = findIndex(newGroups, group.groupId());
      if (index < 0) {
        newGroups.add(~index, group);
      } else {
        newGroups.set(index, group);
      }
    }
    if (!deletedIds.isEmpty()) {
      newGroups.removeIf(group -> deletedIds.contains(group.groupId()));
    }
    return new GroupDirectory(newGroups);
  }

  private ReaderIndex getReaderIndex() {
    ReaderIndex index = readerIndex;
    if (index == null) {
      index = new ReaderIndex(new HashMap<>(), new HashMap<>());
      for (GroupInfo group : groups) {
        for (int streamId : group.getOffsetTable().listStreamIds()) {
          index.byStreamId().computeIfAbsent(streamId, _ -> new ArrayList<>()).add(group);
        }
        for (String name : group.protection().subscribedStreamNames()) {
          index.byStreamName().computeIfAbsent(name, _ -> new ArrayList<>()).add(group);
        }
      }
      readerIndex = index;
    }
    return index;
  }

  private static int findIndex(List<GroupInfo> sortedGroups, String groupId) {
    return Collections.<Object>binarySearch(
        sortedGroups,
        groupId,
        Comparator.comparing(
            value -> value instanceof GroupInfo group ? group.groupId() : groupId));
  }
}
