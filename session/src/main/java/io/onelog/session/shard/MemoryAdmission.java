package io.onelog.session.shard;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.session.ConnectOptions;
import io.onelog.session.state.Session;
import io.onelog.session.state.ShardState;
import io.onelog.session.state.StateSize;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a session shard has the memory for a request. The thresholds are percentages of
 * the budget, and rise with a request's importance, so that a flood of new client ids leaves room
 * for the devices that already have a session.
 */
final class MemoryAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryAdmission.class);

  private static final int NEW_SESSION_PERCENT = 90;

  /** For sessions that end with their connection, and for credentials. */
  private static final int PREFERRED_PERCENT = 95;

  private static final int EXISTING_SESSION_PERCENT = 100;

  /** For growth without which an existing session could not continue. */
  private static final int ESSENTIAL_PERCENT = 115;

  /** A broadcast's backlog waits first, so that routing continues. */
  private static final int QUEUED_RANGE_PERCENT = 150;

  /** For the cursors of routing, which take about half of what they are charged. */
  private static final int ROUTING_PERCENT = 200;

  private static final int MAX_ESSENTIAL_WILL_BYTES = 1024;
  private static final int MIN_LIMITED_CURSOR_BYTES = 32 << 10;
  private static final int MAX_ORDINARY_SUBSCRIPTIONS = 4;

  /** A session with fewer subscriptions may always repeat one that scans a single shard. */
  private static final int MAX_UNCHECKED_SUBSCRIPTIONS = 64;

  private final ShardState state;
  private final StateBudget.Account account;
  private boolean isRoutingPaused;
  private boolean hasReportedPause;

  MemoryAdmission(ShardState state, StateBudget.Account account) {
    this.state = state;
    this.account = account;
  }

  /** An {@code existing} session is admitted unless its will has grown. */
  boolean admitConnect(ConnectOptions options, @Nullable Session existing) {
    int willBytes = StateSize.estimateWillBytes(options.will());
    if (existing == null) {
      return admitGrowth(
          StateSize.estimateSessionBytes(options.clientId()) + willBytes,
          options.expirySeconds() == 0 ? PREFERRED_PERCENT : NEW_SESSION_PERCENT);
    }
    return admitGrowth(
        willBytes - existing.getWillReserveBytes(),
        willBytes <= MAX_ESSENTIAL_WILL_BYTES ? ESSENTIAL_PERCENT : NEW_SESSION_PERCENT);
  }

  /**
   * Returns the growth of {@code session} by a subscription with {@code scanCount} retained scans.
   * A new one also adds a cursor in each of {@code queuedSourceCount} shards.
   */
  static long estimateSubscribeBytes(
      Session session, String filter, boolean isNew, int scanCount, long queuedSourceCount) {
    long scanBytes = (long) scanCount * (StateSize.CURSOR_BYTES + StateSize.CURSOR_ITEM_BYTES);
    if (!isNew) {
      return scanCount <= 1 && session.getSubscriptions().size() < MAX_UNCHECKED_SUBSCRIPTIONS
          ? 0
          : scanBytes;
    }
    return StateSize.estimateSubscriptionBytes(filter)
        + scanBytes
        + queuedSourceCount * (StateSize.CURSOR_BYTES + StateSize.CURSOR_ITEM_BYTES)
        + (long) session.getBacklog().size() * StateSize.CURSOR_ITEM_BYTES;
  }

  /** {@code subscriptionCount} is that of the session after the growth. */
  boolean admitSubscriptions(long growthBytes, int subscriptionCount) {
    return admitGrowth(
        growthBytes,
        subscriptionCount <= MAX_ORDINARY_SUBSCRIPTIONS
            ? EXISTING_SESSION_PERCENT
            : NEW_SESSION_PERCENT);
  }

  /** Decides on the retained scans of a subscription that the session already has. */
  boolean admitRepeatedSubscription(long growthBytes) {
    return admitGrowth(growthBytes, ESSENTIAL_PERCENT);
  }

  boolean admitUsedShard(Session session, ShardId shard) {
    return session.getUsedShardCount() == 0
        || session.getUsedShards().contains(shard)
        || admitGrowth(StateSize.USED_SHARD_BYTES, ESSENTIAL_PERCENT);
  }

  /** Decides on the first credential of a client id. */
  boolean admitCredential(boolean isRevocation) {
    return admitGrowth(1, isRevocation ? ESSENTIAL_PERCENT : PREFERRED_PERCENT);
  }

  /**
   * Returns whether the shard may route records, which can add backlog cursors. They have no client
   * to refuse, so the records wait in their streams until sessions resume or end. Stored state that
   * exceeds the budget without its cursors is still served.
   */
  boolean admitRouting() {
    boolean isAdmitted = admitCursors(ROUTING_PERCENT);
    if (!isAdmitted && !hasReportedPause) {
      hasReportedPause = true;
      LOGGER.warn(
          "Session shard {} pauses routing, because cursorCount={} exceeds its memory budget: delete"
              + " offline sessions with a backlog, or raise -Xmx",
          state.getShardIndex(),
          state.getBacklogCursorCount());
    }
    isRoutingPaused |= !isAdmitted;
    return isAdmitted;
  }

  /** Returns true once after each time that {@link #admitRouting} has stopped refusing. */
  boolean tryResumeRouting() {
    if (!isRoutingPaused) {
      return false;
    }
    isRoutingPaused = false;
    return admitRouting();
  }

  /** Returns whether a session may turn the ranges of a filter's queue into its own cursors. */
  boolean admitQueuedRanges() {
    return admitCursors(QUEUED_RANGE_PERCENT);
  }

  private boolean admitCursors(int percent) {
    long cursorBytes = (long) state.getBacklogCursorCount() * StateSize.CURSOR_BYTES;
    return cursorBytes <= state.getSizeBytes() * (percent - 100) / percent
        || cursorBytes
            <= Math.max(
                MIN_LIMITED_CURSOR_BYTES, account.getEqualPartBytes() * (percent - 100) / 100)
        || admitGrowth(1, percent);
  }

  private boolean admitGrowth(long growthBytes, int percent) {
    account.setUsedBytes(state.getSizeBytes());
    if (growthBytes > 0 && !account.hasRoom(growthBytes, percent)) {
      account.countRefusal();
      return false;
    }
    return true;
  }
}
