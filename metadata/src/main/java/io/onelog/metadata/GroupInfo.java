package io.onelog.metadata;

import io.onelog.core.ShardId;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The committed state of a consumer group.
 *
 * @param version the compare-and-set token of {@link Command.SaveGroup}: the number of saves
 * @param offsets for existing shards only, in ascending shard order
 * @param lastActiveMs the controller's running time at the last save or commit; not a wall clock
 */
public record GroupInfo(
    String groupId,
    long version,
    GroupMembership membership,
    Map<ShardId, CommittedOffset> offsets,
    long lastActiveMs) {

  public GroupInfo {
    offsets = Collections.unmodifiableSortedMap(new TreeMap<>(offsets));
  }

  /** Returns a group that has never been saved and has no offsets. */
  public static GroupInfo createEmpty(String groupId) {
    return new GroupInfo(groupId, 0, GroupMembership.EMPTY, Map.of(), 0);
  }

  public boolean hasMembers() {
    return !membership.members().isEmpty();
  }

  public GroupInfo withOffsets(Map<ShardId, CommittedOffset> newOffsets, long newLastActiveMs) {
    return new GroupInfo(groupId, version, membership, newOffsets, newLastActiveMs);
  }
}
