package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamKind;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a topic's order when a new stream takes it from the catch-all stream: a session gets no
 * record of that stream while routing, or its own cursors or queues, in the catch-all stream may
 * hold older ones. It adds the same rule of {@link SplitOrder}.
 */
final class TakeoverOrder {
  private static final Duration PROBE_DELAY = Duration.ofSeconds(2);

  private final SessionShardContext context;
  private final FilterPauser pauser;

  private final TakeoverBoundary boundary;
  private final SplitOrder splitOrder;
  private boolean isBarrierPending;

  TakeoverOrder(
      SessionShardContext context,
      FilterPauser pauser,
      TakeoverBoundary boundary,
      SplitOrder splitOrder) {
    this.splitOrder = splitOrder;
    this.boundary = boundary;
    this.pauser = pauser;
    this.context = context;
  }

  /** Returns whether the live records and the backlog of {@code source} must wait. */
  boolean isBlocked(Session session, ShardId source) {
    return isBehindCatchAll(session, source) || splitOrder.isBlocked(session, source);
  }

  private boolean isBehindCatchAll(Session session, ShardId source) {
    boolean hasQueuedRecords = FilterQueues.hasQueuedRecords(session);
    return (hasQueuedRecords
            || !session.getBacklog().isEmpty()
            || !boundary.hasRoutedOlderRecords(source.streamId()))
        && hasOlderRecords(session, source, hasQueuedRecords);
  }

  /**
   * Returns how many of {@code maxCount} queued records one operation may take. A range of the
   * catch-all stream becomes a cursor, for which the next record may have to wait.
   */
  int limitDequeueCount(Session session, int maxCount) {
    return splitOrder.limitDequeueCount(session, limitCountBehindCatchAll(session, maxCount));
  }

  private int limitCountBehindCatchAll(Session session, int maxCount) {
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    if (catchAll == null
        || context.router().getInterests().getNextStreamId() == catchAll.getStreamId() + 1) {
      return maxCount;
    }
    List<ShardId> sources = FilterQueues.listQueuedSources(session);
    ShardId newest =
        sources.stream()
            .filter(source -> StreamKind.isCreatedAfter(source.streamId(), catchAll.getStreamId()))
            .max(Comparator.naturalOrder())
            .orElse(null);
    if (newest == null) {
      return maxCount;
    }
    if (hasOlderRecords(session, sources.getFirst(), false)) {
      return 0;
    }
    return isBehindCatchAll(session, newest) ? 1 : maxCount;
  }

  private boolean hasOlderRecords(Session session, ShardId source, boolean includesQueues) {
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    if (catchAll == null
        || !StreamKind.isCreatedAfter(source.streamId(), catchAll.getStreamId())
        || session.isShareGroup()) {
      return false;
    }
    if (!boundary.hasRoutedOlderRecords(source.streamId())) {
      return true;
    }
    SessionOperation.SetTakeoverBounds bounds = boundary.findBounds(source.streamId());
    for (int index = 0; index < catchAll.getShardCount(); index++) {
      ShardId older = new ShardId(catchAll.getStreamId(), index);
      long endOffset = bounds == null ? Long.MAX_VALUE : bounds.endOffsets()[index];
      boolean includesScans =
          bounds == null
              || source.streamId() >= bounds.firstInheritingStreamIds()[index]
              || !context.router().isUnavailable(older);
      if (hasUnreadMessages(
          findOlderCursor(session, older, endOffset, includesScans),
          FilterQueues.findFirstQueuedOffset(session, older),
          endOffset,
          includesQueues)) {
        requestBarrier(catchAll.getStreamId());
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a session has messages from before {@code endOffset} in a key's former shard.
   * Without {@code includesQueues}, only those count that it can get before it takes another queued
   * record: a cursor that waits for one cannot advance, so no queue may wait for that cursor.
   *
   * @param olderCursor the session's cursor in that shard, if it has such a record or scan
   * @param queuedOffset the session's first queued offset in that shard
   */
  static boolean hasUnreadMessages(
      @Nullable BacklogCursor olderCursor,
      long queuedOffset,
      long endOffset,
      boolean includesQueues) {
    return includesQueues
        ? olderCursor != null || queuedOffset < endOffset
        : olderCursor != null && olderCursor.offset() < queuedOffset;
  }

  private @Nullable BacklogCursor findOlderCursor(
      Session session, ShardId source, long endOffset, boolean includesScans) {
    BacklogCursor cursor = pauser.findRunningCursor(session, source);
    return cursor != null
            && (cursor.offset() < endOffset || (includesScans && cursor.findFirstScan() != null))
        ? cursor
        : null;
  }

  /** The barrier finds the shards that have become unavailable. */
  private void requestBarrier(int catchAllId) {
    if (isBarrierPending) {
      return;
    }
    isBarrierPending = true;
    context
        .loop()
        .schedule(
            PROBE_DELAY,
            () -> {
              isBarrierPending = false;
              if (context.router().getInterests().findInterest(catchAllId) != null) {
                context.router().requestBarrier(catchAllId, _ -> {});
              }
            });
  }
}
