package io.onelog.session.client;

import java.time.Duration;

/**
 * The number of unanswered requests of one kind that a gateway may have per session shard. It
 * shrinks while most of them queue for longer than {@link #MAX_QUEUE_NANOS}, which is half of what
 * publishes tolerate, so a storm yields to connected devices. It never falls below its floor.
 */
final class AdmissionWindow {
  static final long MAX_QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /** The sum over all shards while no storm is in progress. */
  private static final int INITIAL_TOTAL_SIZE = 128;

  private static final int GROWTH_DIVISOR = 2;
  private static final long CONGESTION_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private int minSize = 1;
  private int maxSize = 1;
  private int initialSize;
  private int size = 1;
  private long changedAtNanos;
  private long congestionEndNanos = Long.MIN_VALUE;
  private int fastCount;
  private int slowCount;
  private boolean wasExhausted;

  void setBounds(int newMinSize, int newMaxSize, int shardCount) {
    minSize = newMinSize;
    maxSize = newMaxSize;
    if (initialSize == 0) {
      initialSize = Math.ceilDiv(INITIAL_TOTAL_SIZE, shardCount);
      size = initialSize;
    }
  }

  int getMaxSize() {
    return maxSize;
  }

  /** Returns whether requests queue although the window is at its floor. */
  boolean isCongested(long nowNanos) {
    return nowNanos < congestionEndNanos;
  }

  /** Returns whether a shard with {@code unansweredCount} requests may get another one. */
  boolean hasCapacity(int unansweredCount) {
    boolean hasCapacity = unansweredCount < Math.clamp(size, minSize, maxSize);
    wasExhausted |= !hasCapacity;
    return hasCapacity;
  }

  /** {@code queueNanos} is the request's round trip minus the least one to its shard. */
  void recordAnswer(long sentAtNanos, long queueNanos, long nowNanos) {
    // An earlier request says nothing about the current size.
    if (sentAtNanos < changedAtNanos) {
      return;
    }
    if (queueNanos > MAX_QUEUE_NANOS) {
      slowCount++;
    } else {
      fastCount++;
    }
    if (nowNanos - changedAtNanos < MAX_QUEUE_NANOS) {
      return;
    }
    boolean isCongested = slowCount > fastCount && Math.min(size, maxSize) <= minSize;
    congestionEndNanos = isCongested ? nowNanos + CONGESTION_PERIOD_NANOS : Long.MIN_VALUE;
    if (slowCount > fastCount) {
      size = Math.max(minSize, Math.min(size, maxSize) / 2);
    } else if (wasExhausted) {
      size = Math.min(maxSize, size + Math.ceilDiv(size, GROWTH_DIVISOR));
    } else {
      size = Math.max(initialSize, size / 2);
    }
    changedAtNanos = nowNanos;
    fastCount = 0;
    slowCount = 0;
    wasExhausted = false;
  }
}
