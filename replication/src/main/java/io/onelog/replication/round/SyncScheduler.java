package io.onelog.replication.round;

import io.onelog.core.loop.EventLoop;
import io.onelog.storage.LogStore;

/**
 * Starts the syncs of one loop. Entries of an unpaced round are synced at once. Those of a paced
 * round wait briefly at the {@link SyncBarrier}, so that one sync covers the entries of all
 * leaders.
 */
public final class SyncScheduler {
  /** A peer's entries wait for at most the interval divided by this, which delays their commit. */
  private static final int PEER_WAIT_DIVISOR = 6;

  /** The same for this node's entries, whose commit needs a round trip in any case. */
  private static final int LOCAL_WAIT_DIVISOR = 2;

  private final EventLoop loop;
  private final LogStore store;
  private final RoundClock clock;
  private final SyncBarrier barrier;
  private final DeadlineTimer timer;
  private final Runnable barrierWaiter;
  private final Runnable barrierReleaser;
  private boolean hasUnsyncedEntries;

  public SyncScheduler(EventLoop loop, LogStore store, RoundClock clock, SyncBarrier barrier) {
    this.loop = loop;
    this.store = store;
    this.clock = clock;
    this.barrier = barrier;
    timer = new DeadlineTimer(loop, this::startSync);
    Runnable onReleased = this::onReleased;
    barrierWaiter = () -> loop.execute(onReleased);
    barrierReleaser = barrier::releaseWaiters;
  }

  /** Schedules the sync of the entries that this loop's leaders have appended in a round. */
  public void onLocalEntries(long roundTime, boolean isPaced) {
    scheduleSync(isPaced, LOCAL_WAIT_DIVISOR);
    releaseBarrierIfComplete(roundTime);
  }

  /** Records a frame of {@code peerId}, and schedules a sync if it {@code hasEntries}. */
  public void onPeerFrame(int peerId, long roundTime, boolean isPaced, boolean hasEntries) {
    clock.observeRoundTime(loop.getMonotonicNanos(), roundTime);
    if (hasEntries) {
      scheduleSync(isPaced, PEER_WAIT_DIVISOR);
    }
    if (isPaced) {
      barrier.recordFrame(peerId, clock.getRoundNumber(roundTime));
      releaseBarrierIfComplete(roundTime);
    }
  }

  private void scheduleSync(boolean isPaced, int waitDivisor) {
    hasUnsyncedEntries = true;
    if (isPaced) {
      barrier.addWaiter(barrierWaiter);
      timer.scheduleBy(loop.getMonotonicNanos() + clock.getIntervalNanos() / waitDivisor);
    } else {
      timer.scheduleBy(0);
    }
  }

  /** The thread's other loops first handle their frames and flushes of this cycle. */
  private void releaseBarrierIfComplete(long roundTime) {
    if (barrier.isReleasable(clock.getRoundNumber(roundTime), clock.getMaxDeferredRoundCount())) {
      loop.executeInNextCycle(barrierReleaser);
    }
  }

  private void onReleased() {
    if (hasUnsyncedEntries) {
      timer.scheduleBy(0);
    }
  }

  /** The other loops join this sync, since they would otherwise cause another one. */
  private void startSync() {
    timer.reset();
    hasUnsyncedEntries = false;
    barrier.releaseWaiters();
    store.sync();
  }
}
