package io.onelog.session.shard;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.session.ConnectOptions;
import io.onelog.session.state.Session;
import io.onelog.session.state.ShardState;
import io.onelog.session.state.StateSize;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a session shard has the memory for a request. The thresholds are percentages of
 * the budget, and rise with a request's importance, so that a flood of new client ids leaves room
 * for the devices that already have a session.
 */
final class MemoryAdmission {
  private static final int NEW_SESSION_PERCENT = 90;

  /** For sessions that end with their connection, and for credentials. */
  private static final int PREFERRED_PERCENT = 95;

  private static final int EXISTING_SESSION_PERCENT = 100;

  /** For growth without which an existing session could not continue. */
  private static final int ESSENTIAL_PERCENT = 115;

  private static final int MAX_ESSENTIAL_WILL_BYTES = 1024;
  private static final int MAX_ORDINARY_SUBSCRIPTIONS = 4;

  /** A session with fewer subscriptions may always repeat one of them. */
  private static final int MAX_UNCHECKED_SUBSCRIPTIONS = 64;

  private final ShardState state;
  private final StateBudget.Account account;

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
   */
  static long estimateSubscribeBytes(Session session, String filter, boolean isNew, int scanCount) {
    long scanBytes = (long) scanCount * (StateSize.CURSOR_BYTES + StateSize.CURSOR_ITEM_BYTES);
    if (!isNew) {
      return session.getSubscriptions().size() < MAX_UNCHECKED_SUBSCRIPTIONS ? 0 : scanBytes;
    }
    return StateSize.estimateSubscriptionBytes(filter)
        + scanBytes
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

  boolean admitUsedShard(Session session, ShardId shard) {
    return session.getUsedShardCount() == 0
        || session.getUsedShards().contains(shard)
        || admitGrowth(StateSize.USED_SHARD_BYTES, ESSENTIAL_PERCENT);
  }

  /** Decides on the first credential of a client id. */
  boolean admitCredential(boolean isRevocation) {
    return admitGrowth(1, isRevocation ? ESSENTIAL_PERCENT : PREFERRED_PERCENT);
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
