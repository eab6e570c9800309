package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.Subscription;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.BacklogCursor;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.StateSize;
import java.util.HashSet;
import java.util.Set;

/**
 * Admits the filters of one SUBSCRIBE in order, each with the growth that the earlier ones cause.
 */
final class SubscribeAdmission {

  /**
   * The start offsets and retained scans in the cursors of one session. One task adds, removes or
   * encodes all of them.
   */
  private static final int MAX_CURSOR_ITEM_COUNT = 1 << 19;

  /** A session with fewer subscriptions may always repeat one that scans a single shard. */
  private static final int MAX_UNCHECKED_SUBSCRIPTIONS = 64;

  private final MemoryAdmission memory;
  private final Session session;
  private final long queuedSourceCount;
  private final Set<ShardId> cursorSources = new HashSet<>();

  /** The cursors, queued sources included, that the first new subscription unpacks or creates. */
  private long packedCursorCount;

  private int subscriptionCount;
  private long cursorItemCount;
  private long admittedBytes;
  private long admittedReserveBytes;

  SubscribeAdmission(MemoryAdmission memory, Session session, int subscriptionCount) {
    this.memory = memory;
    this.session = session;
    this.subscriptionCount = subscriptionCount;
    queuedSourceCount = FilterQueues.countQueuedSourcesWithoutCursor(session);
    packedCursorCount = queuedSourceCount;
    for (BacklogCursor cursor : session.getBacklog()) {
      int itemCount = cursor.startOffsets().size() + cursor.retainedScans().size();
      cursorSources.add(cursor.source());
      cursorItemCount += itemCount;
      packedCursorCount += itemCount == 0 ? 1 : 0;
    }
  }

  /** {@code scanSources} are the shards in which it gets a retained scan or a deferred start. */
  boolean admitSubscription(Subscription subscription, boolean isNew, Set<ShardId> scanSources) {
    String filter = subscription.filter();
    ActiveSubscription existing = session.findSubscription(filter);
    boolean isReplacement = existing != null && !existing.getOptions().equals(subscription);
    long changedCursorCount = isNew || isReplacement ? cursorSources.size() + queuedSourceCount : 0;
    long itemCount = changedCursorCount + scanSources.size();
    if (itemCount > 0 && cursorItemCount + itemCount > MAX_CURSOR_ITEM_COUNT) {
      return false;
    }

    long growthBytes = (long) scanSources.size() * (StateSize.CURSOR_BYTES + StateSize.SCAN_BYTES);
    if (isNew) {
      growthBytes +=
          StateSize.estimateSubscriptionBytes(filter)
              + packedCursorCount * StateSize.CURSOR_BYTES
              + changedCursorCount * StateSize.CURSOR_ITEM_BYTES;
      if (!admitNewFilter(filter, growthBytes)) {
        return false;
      }
    } else {
      boolean isUnchecked =
          scanSources.size() <= 1
              && session.getSubscriptions().size() < MAX_UNCHECKED_SUBSCRIPTIONS;
      growthBytes =
          (isUnchecked ? 0 : growthBytes)
              + StateSize.estimateReplacedOptionsBytes(changedCursorCount);
      if (growthBytes > 0
          && !memory.admitRepeatedSubscription(session, admittedBytes + growthBytes)) {
        return false;
      }
    }
    admittedBytes += growthBytes;
    cursorItemCount += itemCount;
    cursorSources.addAll(scanSources);
    return true;
  }

  private boolean admitNewFilter(String filter, long growthBytes) {
    subscriptionCount++;
    long reserveBytes = memory.estimateCursorReserveBytes(filter);
    boolean hasReserve =
        reserveBytes == 0
            || memory.admitCursorReserve(admittedReserveBytes + reserveBytes, subscriptionCount);
    if (!hasReserve
        || !memory.admitSubscriptions(session, admittedBytes + growthBytes, subscriptionCount)) {
      return false;
    }
    admittedReserveBytes += reserveBytes;
    packedCursorCount = 0;
    return true;
  }
}
