package io.onelog.stream.server.shard;

import io.onelog.replication.Replica;

/** The state machine of a stream shard, in which a subscription is about to start. */
public interface SubscriptionBarrier {
  /**
   * Runs {@code action} once the commit offset of {@code leader} is a safe start for a
   * subscription, which is usually during this call. It never runs if the leadership ends first.
   */
  static void runWhenSafe(Replica leader, Runnable action) {
    if (leader.getStateMachine() instanceof SubscriptionBarrier shard) {
      shard.prepareSubscription(action);
    } else {
      action.run();
    }
  }

  /** See {@link #runWhenSafe}. */
  void prepareSubscription(Runnable action);
}
