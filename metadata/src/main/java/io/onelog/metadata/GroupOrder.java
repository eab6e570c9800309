package io.onelog.metadata;

import io.onelog.core.ShardId;

/**
 * Keeps each key's order for the consumer groups that read a stream when it is split.
 *
 * <p>A Fetch names no group. So the split gives each group a <em>waiting offset</em> of its own in
 * each child, below the first record. A fetch at that offset gets no record until the group has
 * committed the parent's last record from before the hand-off.
 */
public final class GroupOrder {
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

  /** Returns whether {@code offset} is the waiting offset of a group that must still wait. */
  public static boolean mustWait(
      GroupDirectory groups,
      StreamInfo stream,
      int shardIndex,
      long offset,
      boolean isReadCommitted) {
    ShardId shardId = new ShardId(stream.id(), shardIndex);
    return isReservedOffset(stream, shardIndex, offset)
        && groups.getGroups().stream()
            .anyMatch(
                group ->
                    group.getFirstUnreadOffset(shardId) == offset
                        && isBehindParent(group, stream, shardIndex, isReadCommitted));
  }

  /** A group without an offset in the parent may never commit one, and so does not wait. */
  private static boolean isBehindParent(
      GroupInfo group, StreamInfo stream, int shardIndex, boolean isReadCommitted) {
    for (ShardRouting.Parent parent : stream.getRouting().listAncestors(shardIndex)) {
      CommittedOffset committed = group.offsets().get(new ShardId(stream.id(), parent.index()));
      long baseOffset = stream.getBaseOffset(parent.index()).offset();
      if (parent.handoffOffset() == GrowthStep.PENDING
          || (committed != null
              && committed.offset() >= 0
              && Math.max(committed.offset(), baseOffset)
                  < parent.getRecordEndOffset(isReadCommitted))) {
        return true;
      }
    }
    return false;
  }
}
