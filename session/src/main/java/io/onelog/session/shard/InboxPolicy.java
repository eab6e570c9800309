package io.onelog.session.shard;

import io.onelog.session.SessionConfig;
import io.onelog.session.state.Session;
import io.onelog.session.state.ShardState;

/** The rules that live routing and refills share: what an inbox takes, and how much. */
final class InboxPolicy {
  /** The capacity of every inbox while the shard holds more than {@code maxShardReferences}. */
  private static final int REDUCED_CAPACITY = 16;

  /** The capacity of a filter's queue, as a multiple of that of an inbox. */
  private static final int INBOXES_PER_QUEUE = 4;

  private final SessionConfig.Limits limits;
  private final ShardState state;

  InboxPolicy(ShardContext context, ShardState state) {
    this.limits = context.config().limits();
    this.state = state;
  }

  /** Returns the number of records above which a filter's queue is compacted. */
  int getQueueCapacity() {
    return state.getQueues().getRecordCount() < limits.maxShardReferences()
        ? INBOXES_PER_QUEUE * limits.inboxCapacity()
        : REDUCED_CAPACITY;
  }

  /**
   * Returns whether the inbox takes a live record. A session with a backlog keeps half of its inbox
   * for refills, so that a busy source cannot starve them.
   */
  boolean hasRoomForLiveRecord(Session session) {
    int capacity = session.getBacklog().isEmpty() ? getCapacity() : getCapacity() / 2;
    return session.getInbox().getSpan() < capacity;
  }

  /** Returns whether the session has a backlog, and enough room to make a read worthwhile. */
  boolean needsRefill(Session session) {
    return !session.getBacklog().isEmpty() && session.getInbox().getSpan() <= getCapacity() / 2;
  }

  /** Returns how many more references the inbox takes, which may be negative. */
  int getFreeCount(Session session) {
    return getCapacity() - session.getInbox().getSpan();
  }

  private int getCapacity() {
    return state.getReferenceCount() < limits.maxShardReferences()
        ? limits.inboxCapacity()
        : Math.min(limits.inboxCapacity(), REDUCED_CAPACITY);
  }
}
