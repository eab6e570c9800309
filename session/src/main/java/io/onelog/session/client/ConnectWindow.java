package io.onelog.session.client;

import java.time.Duration;

/**
 * The number of unanswered connects that a gateway may have per session shard. It shrinks while
 * most connects queue for longer than {@link #MAX_QUEUE_NANOS}, which is half of what publishes
 * tolerate, so a storm of resumes yields to connected devices. It never falls below one.
 */
final class ConnectWindow {
  static final long MAX_QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /** A connect that waits for another connection of its client id blocks the next for this long. */
  static final Duration MAX_ADMISSION_INTERVAL = Duration.ofMillis(100);

  /** The sum over all shards while no storm is in progress. */
  private static final int INITIAL_TOTAL_SIZE = 128;

  private static final int GROWTH_DIVISOR = 2;

  private int maxSize = 1;
  private int initialSize;
  private int size = 1;
  private long changedAtNanos;
  private int fastCount;
  private int slowCount;
  private boolean wasExhausted;

  void setBounds(int newMaxSize, int shardCount) {
    maxSize = newMaxSize;
    if (initialSize == 0) {
      initialSize = Math.ceilDiv(INITIAL_TOTAL_SIZE, shardCount);
      size = initialSize;
    }
  }

  int getMaxSize() {
    return maxSize;
  }

  /** Returns whether a shard with {@code unansweredCount} connects may get another one. */
  boolean hasCapacity(int unansweredCount) {
    boolean hasCapacity = unansweredCount < Math.min(size, maxSize);
    wasExhausted |= !hasCapacity;
    return hasCapacity;
  }

  /** {@code queueNanos} is the connect's round trip minus the least one to its shard. */
  void recordAnswer(long sentAtNanos, long queueNanos, long nowNanos) {
    // An earlier connect says nothing about the current size.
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
    if (slowCount > fastCount) {
      size = Math.max(1, Math.min(size, maxSize) / 2);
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
