package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's in-memory side of an inbox that is being emptied: by a connection, or by a share
 * group.
 */
public abstract class InboxOwner {
  private static final ShardId BEFORE_FIRST_SOURCE = new ShardId(-1, 0);

  public final Session session;

  /** The source that was last chosen for a refill. Sources are chosen round-robin. */
  private ShardId lastSource = BEFORE_FIRST_SOURCE;

  /** The sources whose backlog is being read; null if there is none. */
  private @Nullable List<ShardId> sourcesInRead;

  public InboxOwner(Session session) {
    this.session = session;
  }

  int getReadCount() {
    return sourcesInRead == null ? 0 : sourcesInRead.size();
  }

  /**
   * Returns the next backlog cursor that {@code isReadable}, and is neither being read nor waiting
   * for a queued record.
   */
  @Nullable BacklogCursor findIdleCursor(Predicate<BacklogCursor> isReadable) {
    ShardId source = lastSource;
    for (int count = session.getBacklog().size(); count > 0; count--) {
      BacklogCursor cursor = session.getBacklogCursorAfter(source);
      source = cursor.source();
      if ((sourcesInRead == null || !sourcesInRead.contains(cursor.source()))
          && cursor.offset() < FilterQueues.findFirstQueuedOffset(session, cursor.source())
          && isReadable.test(cursor)) {
        lastSource = source;
        return cursor;
      }
    }
    return null;
  }

  void beginRead(ShardId source) {
    if (sourcesInRead == null) {
      sourcesInRead = new ArrayList<>(1);
    }
    sourcesInRead.add(source);
  }

  void endRead(ShardId source) {
    if (sourcesInRead != null && sourcesInRead.remove(source) && sourcesInRead.isEmpty()) {
      sourcesInRead = null;
    }
  }

  /** Returns whether the inbox still needs refills. */
  public abstract boolean isActive();
}
