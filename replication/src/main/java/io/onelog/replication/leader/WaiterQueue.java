package io.onelog.replication.leader;

import io.onelog.replication.ResultCallback;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongPredicate;

/** Callbacks that wait, in order, for a rising value such as a round or a commit index. */
final class WaiterQueue {
  private record Waiter(long awaitedValue, long addedAtNanos, ResultCallback callback) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>(0);

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  void addWaiter(long awaitedValue, long nowNanos, ResultCallback callback) {
    waiters.add(new Waiter(awaitedValue, nowNanos, callback));
  }

  void completeUpTo(long reachedValue) {
    while (!waiters.isEmpty() && waiters.element().awaitedValue() <= reachedValue) {
      waiters.remove().callback().onResult(true);
    }
  }

  /** Fails the waiters whose time of addition {@code isExpired}, and returns their number. */
  int failExpired(LongPredicate isExpired) {
    int failedCount = 0;
    while (!waiters.isEmpty() && isExpired.test(waiters.element().addedAtNanos())) {
      waiters.remove().callback().onResult(false);
      failedCount++;
    }
    return failedCount;
  }

  void failAll() {
    failExpired(addedAtNanos -> true);
  }
}
