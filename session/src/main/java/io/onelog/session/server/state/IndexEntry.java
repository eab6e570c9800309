package io.onelog.session.server.state;

import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one session shard to one filter, as a node of the {@link SubscriptionIndex}.
 */
public abstract sealed class IndexEntry permits ActiveSubscription, SubscriberSet {
  /** The neighbors in a hash chain or, for a member of a set, in a {@link SubscriptionRing}. */
  @Nullable IndexEntry previous;

  @Nullable IndexEntry next;

  /** The memory reserved for the filter's backlog cursors. It is unused in a member of a set. */
  int cursorReserveBytes;

  /** Returns the topic filter. */
  public abstract String getFilter();

  /** Returns the index of the session shard. */
  public abstract int getShardIndex();
}
