package io.onelog.session.server.shard.delivery;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.server.state.ActiveSubscription;
import io.onelog.session.server.state.IndexEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SubscriberSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Visits the connected subscribers of the filters whose queues have grown, a slice at a time. */
final class QueueNotifier {
  private final BooleanSupplier isClosed;
  private final Consumer<Session> listener;
  private final BudgetedJob job;

  /** The visits that remain per set. Sets take turns, so a large one does not delay a small one. */
  private final SequencedMap<SubscriberSet, Integer> remainingCounts = new LinkedHashMap<>();

  /**
   * Creates a notifier that stops once {@code isClosed}: the next leader rotates the same rings.
   */
  QueueNotifier(EventLoop loop, BooleanSupplier isClosed, Consumer<Session> listener) {
    this.isClosed = isClosed;
    this.listener = listener;
    job = new BudgetedJob(loop, this::notifyNextSubscriber);
  }

  void notifySubscribers(IndexEntry entry) {
    switch (entry) {
      case ActiveSubscription subscription -> listener.accept(subscription.getSession());
      case SubscriberSet set -> {
        if (set.getConnected().getSize() > 0) {
          remainingCounts.put(set, set.getConnected().getSize());
          job.scheduleSteps();
        }
      }
    }
  }

  private boolean notifyNextSubscriber() {
    Map.Entry<SubscriberSet, Integer> next = remainingCounts.pollFirstEntry();
    if (next == null || isClosed.getAsBoolean()) {
      return false;
    }
    SubscriberSet set = next.getKey();
    if (set.getConnected().getSize() > 0) {
      if (next.getValue() > 1) {
        remainingCounts.put(set, next.getValue() - 1);
      }
      listener.accept(set.getConnected().rotateFirst().getSession());
    }
    return true;
  }
}
