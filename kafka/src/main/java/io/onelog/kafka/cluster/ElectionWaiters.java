package io.onelog.kafka.cluster;

import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Delays Metadata responses until a running election has ended. A client that is given a dead
 * leader, or none, backs off for 100 ms or more before it asks again. The queue holds at most one
 * response per connection, because a Metadata request runs alone.
 */
final class ElectionWaiters {
  /** Counts from the first delayed response, so a shard that stays leaderless delays no more. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final EventLoop loop;
  private final BooleanSupplier isElectionPending;
  private final CoalescingTimer pollTimer;
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private boolean wasElectionPending;
  private long deadlineNanos;

  ElectionWaiters(EventLoop loop, BooleanSupplier isElectionPending) {
    this.loop = loop;
    this.isElectionPending = isElectionPending;
    this.pollTimer = new CoalescingTimer(loop, POLL_INTERVAL, this::pollElections);
  }

  void runAfterElections(Runnable waiter) {
    if (shouldWait()) {
      waiters.add(waiter);
      pollTimer.request();
    } else {
      waiter.run();
    }
  }

  private void pollElections() {
    if (shouldWait()) {
      pollTimer.request();
      return;
    }
    for (int count = waiters.size(); count > 0; count--) {
      waiters.remove().run();
    }
  }

  private boolean shouldWait() {
    boolean isPending = isElectionPending.getAsBoolean();
    if (isPending && !wasElectionPending) {
      deadlineNanos = loop.getMonotonicNanos() + MAX_DELAY.toNanos();
    }
    wasElectionPending = isPending;
    return isPending && loop.getMonotonicNanos() < deadlineNanos;
  }
}
