package io.onelog.metadata;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each key's order for the consumer groups that read a stream when it is split.
 *
 * <p>A Fetch names no group. So the split gives each group a <em>waiting offset</em> of its own in
 * each child, below the first record. A fetch at that offset gets no record until the group has
 * committed the parent's last record from before the hand-off.
 */
public final class GroupOrder {
  /** What a fetch in a child waits for, in ascending strictness. */
  public enum Wait {
    NONE,
    /**
     * An ancestor has deleted the record at the group's offset, and still has later ones. The
     * client's {@code auto.offset.reset} decides whether it reads those.
     */
    OFFSET_RESET,
    /** An ancestor has a record that the group will read, or has yet to hand off. */
    PARENT_RECORDS
  }

  /**
   * Identifies one wait of a group. A waiting offset does not: it is given out again once its group
   * has replaced it.
   *
   * @param generation the group's, after whose change members may read the ancestors again
   * @param origin that of the commit which has stored the waiting offset, or null for a split
   */
  public record WaitId(String groupId, int generation, @Nullable CommitOrigin origin) {}

  /**
   * The offsets directly below a child's first record that no group gets. A consumer of the last N
   * records fetches at the end minus N, and must not be taken for a group.
   */
  public static final int TAIL_OFFSET_COUNT = 100;

  private GroupOrder() {}

  /** Returns the waiting offset of the group with {@code groupNumber}, which counts from 0. */
  public static long computeWaitingOffset(long baseOffset, int groupNumber) {
    return baseOffset - 1 - groupNumber;
  }

  /** Returns whether {@code offset} is among those that a split has reserved in the shard. */
  public static boolean isReservedOffset(StreamInfo stream, int shardIndex, long offset) {
    long baseOffset = stream.getBaseOffset(shardIndex).offset();
    return offset < baseOffset
        && offset > baseOffset - GrowthStep.RESERVED_OFFSET_COUNT
        && stream.getRouting().findParent(shardIndex) != null;
  }

  /**
   * Returns the earliest offset that clients are told while the shard has deleted no record. It is
   * below every stored waiting offset, because clients reset a committed offset that precedes it.
   * An offset counts until its group replaces it: the wait may end between a client's OffsetFetch
   * and its ListOffsets.
   */
  public static long findEarliestOffset(GroupDirectory groups, StreamInfo stream, int shardIndex) {
    ShardId shardId = new ShardId(stream.id(), shardIndex);
    long earliestOffset = stream.getBaseOffset(shardIndex).offset();
    for (GroupInfo group : groups.listReaders(stream)) {
      long offset = group.getFirstUnreadOffset(shardId);
      if (isReservedOffset(stream, shardIndex, offset)) {
        earliestOffset = Math.min(earliestOffset, offset - 2);
      }
    }
    return earliestOffset;
  }

  /**
   * Returns what to store for a commit of {@code offset} by {@code groupId}. The copy of another
   * group's waiting offset becomes a waiting offset of this group, and any other reserved offset
   * becomes the base. Each of them precedes the shard's first record.
   */
  public static long translateCommittedOffset(
      GroupDirectory groups, StreamInfo stream, int shardIndex, String groupId, long offset) {
    if (!isReservedOffset(stream, shardIndex, offset)) {
      return offset;
    }
    ShardId shardId = new ShardId(stream.id(), shardIndex);
    GroupInfo group = groups.getGroup(groupId);
    if (group != null && group.getFirstUnreadOffset(shardId) == offset) {
      return offset;
    }
    return listOwners(groups, stream, shardId, offset).isEmpty()
        ? stream.getBaseOffset(shardIndex).offset()
        : selectOwnOffset(groups, stream, shardIndex, groupId, offset);
  }

  /**
   * Returns the reserved {@code offset} unless only other groups have it, and otherwise a waiting
   * offset that only {@code groupId} will have.
   */
  public static long selectOwnOffset(
      GroupDirectory groups, StreamInfo stream, int shardIndex, String groupId, long offset) {
    ShardId shardId = new ShardId(stream.id(), shardIndex);
    GroupInfo group = groups.getGroup(groupId);
    long storedOffset = group == null ? 0 : group.getFirstUnreadOffset(shardId);
    if (storedOffset == offset || listOwners(groups, stream, shardId, offset).isEmpty()) {
      return offset;
    }
    // A consumer may be positioned at the earliest offset, so that one is skipped.
    return isReservedOffset(stream, shardIndex, storedOffset)
        ? storedOffset
        : Math.max(0, findEarliestOffset(groups, stream, shardIndex) - 1);
  }

  /**
   * Returns what to store in the shard for a commit of {@code offsets} from outside the group. A
   * reset to before a split, with the child at its start, makes the group wait again. One that
   * names no ancestor only does so if it rewinds the child, because it is otherwise the operator's
   * way to end a wait.
   *
   * @param offsets the results of {@link #translateCommittedOffset}, including the shard's
   */
  public static long translateResetOffset(
      GroupDirectory groups,
      StreamInfo stream,
      int shardIndex,
      String groupId,
      Map<ShardId, CommittedOffset> offsets) {
    ShardId shardId = new ShardId(stream.id(), shardIndex);
    long offset = requireNonNull(offsets.get(shardId)).offset();
    long baseOffset = stream.getBaseOffset(shardIndex).offset();
    if (offset < 0 || offset > baseOffset || isReservedOffset(stream, shardIndex, offset)) {
      return offset;
    }
    GroupInfo group = groups.getGroup(groupId);
    Map<ShardId, CommittedOffset> storedOffsets = group == null ? Map.of() : group.offsets();
    CommittedOffset stored = storedOffsets.get(shardId);
    boolean isReplay = stored == null || stored.offset() > baseOffset;
    boolean isBehind = false;
    for (ShardRouting.Parent parent : stream.getRouting().listAncestors(shardIndex)) {
      ShardId parentId = new ShardId(stream.id(), parent.index());
      isReplay |= offsets.containsKey(parentId);
      isBehind |=
          isBehind(stream, parent, offsets.getOrDefault(parentId, storedOffsets.get(parentId)));
    }
    if (!isReplay || !isBehind) {
      return offset;
    }
    return stored != null && isReservedOffset(stream, shardIndex, stored.offset())
        ? stored.offset()
        : Math.min(
            findEarliestOffset(groups, stream, shardIndex) - 1,
            computeWaitingOffset(baseOffset, TAIL_OFFSET_COUNT));
  }

  /** Returns whether a consumer of either isolation level has a record left before the hand-off. */
  private static boolean isBehind(
      StreamInfo stream, ShardRouting.Parent parent, @Nullable CommittedOffset committed) {
    if (committed == null || committed.offset() < 0) {
      return false;
    }
    long position = Math.max(committed.offset(), stream.getBaseOffset(parent.index()).offset());
    return parent.handoffOffset() == GrowthStep.PENDING
        || position < parent.getRecordEndOffset(/* isReadCommitted= */ true);
  }

  /** As {@link #findWait}, if no ancestor has deleted a record. */
  public static boolean mustWait(
      GroupDirectory groups,
      StreamInfo stream,
      int shardIndex,
      long offset,
      boolean isReadCommitted) {
    return findWait(groups, stream, shardIndex, offset, isReadCommitted, _ -> 0) != Wait.NONE;
  }

  /**
   * Returns what a fetch at {@code offset} waits for. Groups share a waiting offset only if it was
   * stored before cluster version 5. The fetch then waits for all of them that have members. If
   * none has, the others may be stopped, so it waits for the one that waits least.
   *
   * @param logStartOffsets a lower bound of each ancestor's log start, by shard index
   */
  public static Wait findWait(
      GroupDirectory groups,
      StreamInfo stream,
      int shardIndex,
      long offset,
      boolean isReadCommitted,
      IntToLongFunction logStartOffsets) {
    if (!isReservedOffset(stream, shardIndex, offset)) {
      return Wait.NONE;
    }
    List<GroupInfo> owners =
        listOwners(groups, stream, new ShardId(stream.id(), shardIndex), offset);
    boolean hasMembers = owners.stream().anyMatch(GroupInfo::hasMembers);
    return owners.stream()
        .filter(group -> group.hasMembers() == hasMembers)
        .map(group -> findGroupWait(group, stream, shardIndex, isReadCommitted, logStartOffsets))
        .max(hasMembers ? Comparator.<Wait>naturalOrder() : Comparator.<Wait>reverseOrder())
        .orElse(Wait.NONE);
  }

  /** Returns the waits of the groups that have {@code waitingOffset}. */
  public static List<WaitId> listWaitIds(
      GroupDirectory groups, StreamInfo stream, ShardId shardId, long waitingOffset) {
    return listOwners(groups, stream, shardId, waitingOffset).stream()
        .map(
            group ->
                new WaitId(
                    group.groupId(),
                    group.membership().generation(),
                    requireNonNull(group.offsets().get(shardId)).origin()))
        .toList();
  }

  /**
   * Returns a number that changes whenever a group with {@code waitingOffset} commits a record from
   * before a split, in any parent: a consumer may read its partitions one after another.
   */
  public static long sumParentPositions(
      GroupDirectory groups, StreamInfo stream, ShardId shardId, long waitingOffset) {
    long sum = 0;
    for (GroupInfo group : listOwners(groups, stream, shardId, waitingOffset)) {
      for (GrowthStep step : stream.growthSteps()) {
        for (int index = 0; index < step.handoffOffsets().size(); index++) {
          long position = group.getFirstUnreadOffset(new ShardId(stream.id(), index));
          sum += Math.min(position, step.handoffOffsets().get(index));
        }
      }
    }
    return sum;
  }

  private static List<GroupInfo> listOwners(
      GroupDirectory groups, StreamInfo stream, ShardId shardId, long waitingOffset) {
    return groups.listReaders(stream).stream()
        .filter(group -> group.getFirstUnreadOffset(shardId) == waitingOffset)
        .toList();
  }

  /** A group without an offset in the parent may never commit one, and so does not wait. */
  private static Wait findGroupWait(
      GroupInfo group,
      StreamInfo stream,
      int shardIndex,
      boolean isReadCommitted,
      IntToLongFunction logStartOffsets) {
    Wait wait = Wait.NONE;
    for (ShardRouting.Parent parent : stream.getRouting().listAncestors(shardIndex)) {
      if (parent.handoffOffset() == GrowthStep.PENDING) {
        return Wait.PARENT_RECORDS;
      }
      CommittedOffset committed = group.offsets().get(new ShardId(stream.id(), parent.index()));
      if (committed == null || committed.offset() < 0) {
        continue;
      }
      long position = Math.max(committed.offset(), stream.getBaseOffset(parent.index()).offset());
      long endOffset = parent.getRecordEndOffset(isReadCommitted);
      if (position < endOffset) {
        long logStartOffset = logStartOffsets.applyAsLong(parent.index());
        if (logStartOffset <= position) {
          return Wait.PARENT_RECORDS;
        }
        wait = logStartOffset < endOffset ? Wait.OFFSET_RESET : wait;
      }
    }
    return wait;
  }
}
