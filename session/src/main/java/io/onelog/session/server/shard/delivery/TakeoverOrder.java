package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps a topic's order when a new stream takes it from the catch-all stream: a session gets no
 * record of that stream while its own cursors or queues in the catch-all stream may hold older
 * ones.
 */
final class TakeoverOrder {
  /** Publishes that were in flight at a creation reach the catch-all stream within this time. */
  private static final Duration IN_FLIGHT_TIME = Duration.ofSeconds(2);

  private final SessionShardContext context;
  private final FilterPauser pauser;

  /** The catch-all stream has no topic of a stream below {@link #boundedStreamId} from here on. */
  private long[] endOffsets = {};

  private int boundedStreamId;
  private boolean isBarrierPending;

  TakeoverOrder(SessionShardContext context, FilterPauser pauser) {
    this.pauser = pauser;
    this.context = context;
  }

  /** Returns whether the live records and the backlog of {@code source} must wait. */
  boolean isBlocked(Session session, ShardId source) {
    boolean hasQueuedRecords = FilterQueues.hasQueuedRecords(session);
    return (hasQueuedRecords || !session.getBacklog().isEmpty())
        && hasOlderRecords(session, source, hasQueuedRecords);
  }

  /**
   * Returns how many of {@code maxCount} queued records one operation may take. A range of the
   * catch-all stream becomes a cursor, for which the next record may have to wait.
   */
  int limitDequeueCount(Session session, int maxCount) {
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    if (catchAll == null
        || context.router().getInterests().getNextStreamId() == catchAll.getStreamId() + 1) {
      return maxCount;
    }
    List<ShardId> sources = FilterQueues.listQueuedSources(session);
    ShardId newest = Collections.max(sources);
    if (newest.streamId() <= catchAll.getStreamId()) {
      return maxCount;
    }
    if (hasOlderRecords(session, sources.getFirst(), false)) {
      return 0;
    }
    return isBlocked(session, newest) ? 1 : maxCount;
  }

  /** An unavailable shard of the catch-all stream delays nothing. */
  private boolean hasOlderRecords(Session session, ShardId source, boolean includesQueues) {
    StreamInterest catchAll = context.router().getInterests().findCatchAll();
    if (catchAll == null || source.streamId() <= catchAll.getStreamId() || session.isShareGroup()) {
      return false;
    }
    for (int index = 0; index < catchAll.getShardCount(); index++) {
      ShardId older = new ShardId(catchAll.getStreamId(), index);
      long endOffset = source.streamId() < boundedStreamId ? endOffsets[index] : Long.MAX_VALUE;
      boolean hasRecords =
          hasReadableBacklog(session, older, endOffset)
              || (includesQueues && FilterQueues.findFirstQueuedOffset(session, older) < endOffset);
      if (hasRecords && !context.router().isUnavailable(older)) {
        requestBarrier(catchAll.getStreamId());
        return true;
      }
    }
    return false;
  }

  /** A cursor that waits for a queued record cannot advance, so no queue may wait for it. */
  private boolean hasReadableBacklog(Session session, ShardId source, long endOffset) {
    BacklogCursor cursor = pauser.findRunningCursor(session, source);
    return cursor != null
        && (cursor.offset() < endOffset || cursor.findFirstScan() != null)
        && cursor.offset() < FilterQueues.findFirstQueuedOffset(session, source);
  }

  /** The barrier bounds the new streams, and finds the shards that have become unavailable. */
  private void requestBarrier(int catchAllId) {
    if (isBarrierPending) {
      return;
    }
    isBarrierPending = true;
    int nextStreamId = context.router().getInterests().getNextStreamId();
    Consumer<long[]> onOffsets =
        offsets -> {
          if (boundedStreamId < nextStreamId) {
            endOffsets = offsets;
            boundedStreamId = nextStreamId;
          }
          isBarrierPending = false;
        };
    context
        .loop()
        .schedule(IN_FLIGHT_TIME, () -> context.router().requestBarrier(catchAllId, onOffsets));
  }
}
