package io.onelog.replication.context;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the bulk transfers from all loops of this node to one peer. Slots are granted in the order
 * of the requests, so shards progress together. It is thread-safe.
 */
public final class TransferSlots {
  private final int slotCount;
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private int usedSlotCount;

  TransferSlots(int slotCount) {
    this.slotCount = slotCount;
  }

  /**
   * Takes a slot and returns true, or queues {@code waiter}, which runs on any thread once it has a
   * slot. {@link #releaseSlot} must follow in both cases.
   */
  public synchronized boolean acquireSlot(Runnable waiter) {
    if (usedSlotCount < slotCount) {
      usedSlotCount++;
      return true;
    }
    waiters.add(waiter);
    return false;
  }

  /** Withdraws {@code waiter} if it is still queued, and otherwise passes its slot on. */
  public synchronized void releaseSlot(Runnable waiter) {
    if (waiters.isEmpty()) {
      usedSlotCount--;
    } else if (!waiters.remove(waiter)) {
      waiters.remove().run();
    }
  }

  public synchronized boolean isInUse() {
    return usedSlotCount > 0;
  }
}
