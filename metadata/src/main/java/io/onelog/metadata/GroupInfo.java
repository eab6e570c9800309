package io.onelog.metadata;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The committed state of a consumer group.
 *
 * @param version the compare-and-set token of {@link Command.SaveGroup}: the number of saves
 * @param offsets for existing shards only, in ascending shard order
 * @param lastActiveMs the controller's running time at the last save, commit or release; not a wall
 *     clock
 * @param stagedOffsets by transactional id
 */
public record GroupInfo(
    String groupId,
    long version,
    GroupMembership membership,
    Map<ShardId, CommittedOffset> offsets,
    long lastActiveMs,
    GroupProtection protection,
    @Since(V3) Map<String, StagedOffsets> stagedOffsets) {

  public static final int MAX_ID_LENGTH = 1_024;

  public GroupInfo {
    offsets = OffsetTable.copyOf(offsets);
    stagedOffsets =
        stagedOffsets.isEmpty()
            ? Map.of()
            : Collections.unmodifiableMap(new TreeMap<>(stagedOffsets));
  }

  /** Returns a group that has never been saved and has no offsets. */
  public static GroupInfo createEmpty(String groupId) {
    return createWithMembership(groupId, GroupMembership.EMPTY);
  }

  /** Returns a group of version 0 without offsets. */
  public static GroupInfo createWithMembership(String groupId, GroupMembership membership) {
    return new GroupInfo(
        groupId, 0, membership, Map.of(), 0, GroupProtection.createProvisional(0), Map.of());
  }

  public OffsetTable getOffsetTable() {
    return (OffsetTable) offsets;
  }

  public boolean hasMembers() {
    return !membership.members().isEmpty();
  }

  public GroupInfo withOffsets(Map<ShardId, CommittedOffset> newOffsets, long newLastActiveMs) {
    return new GroupInfo(
        groupId, version, membership, newOffsets, newLastActiveMs, protection, stagedOffsets);
  }

  public GroupInfo withProtection(GroupProtection newProtection) {
    return new GroupInfo(
        groupId, version, membership, offsets, lastActiveMs, newProtection, stagedOffsets);
  }

  public GroupInfo withStagedOffsets(Map<String, StagedOffsets> newStagedOffsets) {
    return new GroupInfo(
        groupId, version, membership, offsets, lastActiveMs, protection, newStagedOffsets);
  }

  /** Returns whether an unfinished transaction may change the offset in {@code shardId}. */
  public boolean hasStagedOffset(ShardId shardId) {
    return stagedOffsets.values().stream()
        .anyMatch(staged -> staged.offsets().containsKey(shardId));
  }

  /**
   * Returns whether the group has an offset in {@code stream}, or has subscribed to it. Before
   * cluster version 5, a subscription counts only while the group has members or any offset.
   */
  public boolean readsStream(StreamInfo stream) {
    return hasOffsetIn(stream.id())
        || (isInUse() && protection.subscribedStreamNames().contains(stream.name()));
  }

  /** Returns whether retention waits for the group in every shard of {@code stream}. */
  public boolean holdsStream(StreamInfo stream) {
    return readsStream(stream) && !protection.releasedStreamIds().contains(stream.id());
  }

  /** Returns the streams for which {@link #readsStream} is true, by ascending id. */
  public List<StreamInfo> listStreams(ClusterMetadata metadata) {
    SortedMap<Integer, StreamInfo> streams = new TreeMap<>();
    Stream.concat(
            getOffsetTable().listStreamIds().stream().map(metadata::getStream),
            protection.subscribedStreamNames().stream().map(metadata::getStreamByName))
        .filter(Objects::nonNull)
        .forEach(stream -> streams.put(stream.id(), stream));
    return isInUse() ? List.copyOf(streams.values()) : List.of();
  }

  public boolean hasOffsetIn(int streamId) {
    return getOffsetTable().hasStream(streamId);
  }

  /** Returns the committed offset in {@code shardId}, or 0 if there is none. */
  public long getFirstUnreadOffset(ShardId shardId) {
    CommittedOffset committed = offsets.get(shardId);
    return committed == null ? 0 : Math.max(0, committed.offset());
  }

  /**
   * As {@link #getFirstUnreadOffset}, or the lower offset of a transaction, whose commit is
   * acknowledged before it takes effect here.
   */
  public long getFirstHeldOffset(ShardId shardId) {
    long offset = getFirstUnreadOffset(shardId);
    for (StagedOffsets staged : stagedOffsets.values()) {
      CommittedOffset pending = staged.offsets().get(shardId);
      offset = pending == null ? offset : Math.clamp(pending.offset(), 0, offset);
    }
    return offset;
  }

  private boolean isInUse() {
    return protection.keepsSubscriptions() || hasMembers() || !offsets.isEmpty();
  }
}
