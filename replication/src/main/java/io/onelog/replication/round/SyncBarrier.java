package io.onelog.replication.round;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Holds back the syncs of a node's loops until every active peer's frame of a paced round has
 * arrived, on whichever loop. It is thread-safe.
 */
public final class SyncBarrier {
  /**
   * A peer's frame is expected if it has sent one in this many preceding rounds, or in the previous
   * round of deferred flushes.
   */
  private static final int ACTIVE_ROUND_COUNT = 4;

  private final Long2LongHashMap lastRoundsByPeerId = new Long2LongHashMap(Long.MIN_VALUE);
  private final List<Runnable> waiters = new ArrayList<>();

  /** {@code waiter} runs once, on any thread, however often it is added before that. */
  synchronized void addWaiter(Runnable waiter) {
    if (!waiters.contains(waiter)) {
      waiters.add(waiter);
    }
  }

  synchronized void recordFrame(int peerId, long roundNumber) {
    lastRoundsByPeerId.put(peerId, Math.max(roundNumber, Long.MIN_VALUE + 1));
  }

  /** Returns whether a loop waits although no further frame of the round is expected. */
  synchronized boolean isReleasable(long roundNumber, long deferredRoundCount) {
    for (var lastRounds = lastRoundsByPeerId.values().iterator(); lastRounds.hasNext(); ) {
      long missingRoundCount = roundNumber - lastRounds.nextValue();
      if (missingRoundCount > 0
          && (missingRoundCount <= ACTIVE_ROUND_COUNT || missingRoundCount == deferredRoundCount)) {
        return false;
      }
    }
    return !waiters.isEmpty();
  }

  synchronized void releaseWaiters() {
    waiters.forEach(Runnable::run);
    waiters.clear();
  }
}
