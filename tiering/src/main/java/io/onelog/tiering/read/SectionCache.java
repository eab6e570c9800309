package io.onelog.tiering.read;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the memory of one loop's loaded footers and blocks. It evicts what sequential readers have
 * passed, then the least recently used items, and frees all that stay unused.
 */
final class SectionCache {
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

  /** An item that stays unused this long gives way to read-ahead. */
  private static final Duration MAX_ACTIVE_TIME = Duration.ofSeconds(5);

  /** Something that occupies the cache. Items are compared by identity. */
  interface Item {
    int getSizeBytes();

    /** Makes the item unreachable for later reads. */
    void evict();
  }

  private final EventLoop loop;
  private final long capacityBytes;

  /** The time of each item's last use, oldest first. */
  private final SequencedMap<Item, Long> activeItems = new LinkedHashMap<>();

  private final SequencedMap<Item, Long> consumedItems = new LinkedHashMap<>();
  private long activeBytes;
  private long consumedBytes;
  private long reservedBytes;
  private boolean isSweepScheduled;

  SectionCache(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  private long getSizeBytes() {
    return activeBytes + consumedBytes;
  }

  /** Returns whether {@code sizeBytes} more would fit without the eviction of an active item. */
  boolean hasRoom(int sizeBytes) {
    while (hasIdleItem(activeItems, MAX_ACTIVE_TIME)) {
      markConsumed(activeItems.firstEntry().getKey());
    }
    return activeBytes + reservedBytes + sizeBytes <= capacityBytes;
  }

  /** Counts a request that has started or, with negative {@code sizeBytes}, has ended. */
  void addReservedBytes(int sizeBytes) {
    reservedBytes += sizeBytes;
  }

  /** Adds {@code item}, or records its use. One block and its footer stay, whatever their size. */
  void useItem(Item item) {
    removeItem(item);
    while ((activeItems.size() > 1 || !consumedItems.isEmpty())
        && getSizeBytes() + item.getSizeBytes() > capacityBytes) {
      evictItem((consumedItems.isEmpty() ? activeItems : consumedItems).firstEntry().getKey());
    }
    activeItems.put(item, loop.getMonotonicNanos());
    activeBytes += item.getSizeBytes();
    scheduleSweep();
  }

  /** Makes {@code item}, if it is cached, the first to give way. */
  void markConsumed(Item item) {
    if (activeItems.remove(item) != null) {
      activeBytes -= item.getSizeBytes();
      consumedItems.put(item, loop.getMonotonicNanos());
      consumedBytes += item.getSizeBytes();
    }
  }

  void evictItem(Item item) {
    if (removeItem(item)) {
      item.evict();
    }
  }

  private boolean removeItem(Item item) {
    if (activeItems.remove(item) != null) {
      activeBytes -= item.getSizeBytes();
    } else if (consumedItems.remove(item) != null) {
      consumedBytes -= item.getSizeBytes();
    } else {
      return false;
    }
    return true;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && getSizeBytes() > 0) {
      isSweepScheduled = true;
      loop.schedule(
          MAX_IDLE_TIME.dividedBy(4),
          () -> {
            isSweepScheduled = false;
            evictIdleItems(consumedItems);
            evictIdleItems(activeItems);
            scheduleSweep();
          });
    }
  }

  private void evictIdleItems(SequencedMap<Item, Long> items) {
    while (hasIdleItem(items, MAX_IDLE_TIME)) {
      evictItem(items.firstEntry().getKey());
    }
  }

  private boolean hasIdleItem(SequencedMap<Item, Long> items, Duration idleTime) {
    return !items.isEmpty()
        && loop.getMonotonicNanos() - items.firstEntry().getValue() >= idleTime.toNanos();
  }
}
