package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.Session;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Keeps a topic's order when a new stream takes it from the catch-all stream: a session gets no
 * record of that stream while its own cursors in the catch-all stream may hold older ones.
 */
final class TakeoverOrder {
  /** Publishes that were in flight at a creation reach the catch-all stream within this time. */
  private static final Duration IN_FLIGHT_TIME = Duration.ofSeconds(2);

  private final SessionShardContext context;

  /** The catch-all stream has no topic of a stream below {@link #boundedStreamId} from here on. */
  private long[] endOffsets = {};

  private int boundedStreamId;
  private boolean isBarrierPending;

  TakeoverOrder(SessionShardContext context) {
    this.context = context;
  }

  /** Returns whether the records of {@code source} must wait. An unavailable shard delays none. */
  boolean isBlocked(Session session, ShardId source) {
    StreamInterest catchAll =
        session.getBacklog().isEmpty() || session.isShareGroup()
            ? null
            : context.router().getInterests().findCatchAll();
    if (catchAll == null || source.streamId() <= catchAll.getStreamId()) {
      return false;
    }
    boolean isBounded = source.streamId() < boundedStreamId;
    for (int index = 0; index < catchAll.getShardCount(); index++) {
      BacklogCursor cursor = session.findBacklogCursor(new ShardId(catchAll.getStreamId(), index));
      if (cursor == null || context.router().isUnavailable(cursor.source())) {
        continue;
      }

      if (!isBounded || cursor.offset() < endOffsets[index] || cursor.findFirstScan() != null) {
        requestBarrier(catchAll.getStreamId());
        return true;
      }
    }
    return false;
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
