package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How far the replies to one poll have been routed. A message moves only the positions of the
 * targets that it matches, so its cost is independent of their number; {@link #advancePositions}
 * moves the others.
 */
final class PollProgress {
  /** A target that was writable and read the stream when the poll was sent. */
  record Receiver(RouteTarget target, long[] positions) {}

  private final Poll poll;
  private final Int2ObjectHashMap<Receiver> receiversByShard;
  private final Map<Integer, RouteTarget> currentTargets;
  private final long[] routedOffsets;
  private final Deque<MessagePage> unroutedPages = new ArrayDeque<>();

  /** The session shards that could not take a message. They get nothing more from this poll. */
  private final BitSet skippedShards = new BitSet();

  private boolean isStreamDeleted;

  PollProgress(
      Poll poll,
      Int2ObjectHashMap<Receiver> receiversByShard,
      Map<Integer, RouteTarget> currentTargets) {
    this.poll = poll;
    this.receiversByShard = receiversByShard;
    this.currentTargets = currentTargets;
    routedOffsets = poll.offsets().clone();
  }

  /** Keeps the receivers, although they drop their cursors in the stream. */
  void markStreamDeleted() {
    isStreamDeleted = true;
  }

  Poll getPoll() {
    return poll;
  }

  /** Returns the rest of the replies so far, which the caller may change. */
  Deque<MessagePage> getUnroutedPages() {
    return unroutedPages;
  }

  /**
   * Returns whether {@code page} starts where routing stands, as it does unless a reply was lost.
   */
  boolean isNextPage(MessagePage page) {
    int slot = findSlot(page.shardIndex());
    return slot >= 0 && routedOffsets[slot] == page.fromOffset();
  }

  void setRoutedOffset(int shardIndex, long offset) {
    routedOffsets[findSlot(shardIndex)] = offset;
  }

  /**
   * Returns the receiver in a session shard that a message at {@code offset} matches, or null if it
   * has seen the message or cannot take it.
   */
  @Nullable Receiver admitMessage(int sessionShardIndex, int sourceShardIndex, long offset) {
    Receiver receiver = receiversByShard.get(sessionShardIndex);
    if (receiver != null && receiver.positions()[sourceShardIndex] > offset) {
      return null;
    }
    if (receiver == null || !canReceive(sessionShardIndex, receiver)) {
      if (currentTargets.containsKey(sessionShardIndex)) {
        skippedShards.set(sessionShardIndex);
      }
      return null;
    }
    return receiver;
  }

  /** Returns whether a target that has missed a message could take it now, from another poll. */
  boolean hasRecoveredTarget() {
    return !skippedShards.isEmpty()
        && skippedShards.stream()
            .mapToObj(currentTargets::get)
            .anyMatch(
                target ->
                    target != null
                        && target.getPositions(poll.streamId()) != null
                        && target.isWritable());
  }

  /** Moves the position of every receiver past the routed records. */
  void advancePositions() {
    receiversByShard.forEachInt(
        (sessionShardIndex, receiver) -> {
          if (canReceive(sessionShardIndex, receiver)) {
            long[] positions = receiver.positions();
            for (int slot = 0; slot < routedOffsets.length; slot++) {
              int shardIndex = poll.shardIndexes()[slot];
              positions[shardIndex] = Math.max(positions[shardIndex], routedOffsets[slot]);
            }
          }
        });
  }

  /** A target that has stopped reading the stream and started again has another array. */
  @SuppressWarnings("ReferenceEquality")
  private boolean canReceive(int sessionShardIndex, Receiver receiver) {
    RouteTarget target = receiver.target();
    return !skippedShards.get(sessionShardIndex)
        && target.equals(currentTargets.get(sessionShardIndex))
        && (isStreamDeleted || target.getPositions(poll.streamId()) == receiver.positions())
        && target.isWritable();
  }

  private int findSlot(int shardIndex) {
    return Arrays.binarySearch(poll.shardIndexes(), shardIndex);
  }
}
