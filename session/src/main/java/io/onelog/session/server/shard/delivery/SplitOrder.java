package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardRouting;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key's order when a split moves it: a session gets no record of a child shard while
 * routing, or its own cursors or queues, have yet to pass the hand-off in an ancestor.
 */
final class SplitOrder {
  private final StreamInterests interests;
  private final FilterPauser pauser;
  private final IntFunction<long @Nullable []> getPositions;

  SplitOrder(
      StreamInterests interests, FilterPauser pauser, IntFunction<long @Nullable []> getPositions) {
    this.interests = interests;
    this.pauser = pauser;
    this.getPositions = getPositions;
  }

  /** See {@link TakeoverOrder#isBlocked}. */
  boolean isBlocked(Session session, ShardId source) {
    return interests.hasGrownStream() && hasOlderRecords(session, source, true);
  }

  /** See {@link TakeoverOrder#limitDequeueCount}. */
  int limitDequeueCount(Session session, int maxCount) {
    if (!interests.hasGrownStream()) {
      return maxCount;
    }
    List<ShardId> sources = FilterQueues.listQueuedSources(session);
    if (sources.stream().noneMatch(source -> hasOlderRecords(session, source, true))) {
      return maxCount;
    }
    return hasOlderRecords(session, sources.getFirst(), false) ? 0 : Math.min(1, maxCount);
  }

  private boolean hasOlderRecords(Session session, ShardId source, boolean includesQueues) {
    StreamInterest interest = interests.findInterest(source.streamId());
    long[] positions = getPositions.apply(source.streamId());
    if (interest == null || positions == null || session.isShareGroup()) {
      return false;
    }
    List<ShardRouting.Parent> ancestors = interest.listAncestors(source.index());
    for (int index = 0; index < ancestors.size(); index++) {
      ShardRouting.Parent parent = ancestors.get(index);
      if (positions[parent.index()] < parent.handoffOffset()
          || ((!session.getBacklog().isEmpty() || FilterQueues.hasQueuedRecords(session))
              && hasUnreadRecords(session, source.streamId(), parent, includesQueues))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasUnreadRecords(
      Session session, int streamId, ShardRouting.Parent parent, boolean includesQueues) {
    ShardId source = new ShardId(streamId, parent.index());
    long queuedOffset = FilterQueues.findFirstQueuedOffset(session, source);
    BacklogCursor cursor = pauser.findRunningCursor(session, source);
    boolean hasOlderBacklog =
        cursor != null
            && (cursor.offset() < parent.handoffOffset()
                || cursor.getNextScanOffset() <= parent.handoffOffset());
    return TakeoverOrder.hasUnreadMessages(
        hasOlderBacklog ? cursor : null, queuedOffset, parent.handoffOffset(), includesQueues);
  }
}
