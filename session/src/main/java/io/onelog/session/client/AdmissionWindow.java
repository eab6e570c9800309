package io.onelog.session.client;

import java.time.Duration;

/**
 * The number of unanswered requests of one kind that a gateway may have at one session shard. It
 * shrinks while most of them queue for longer than {@link #MAX_QUEUE_NANOS}, which is half of what
 * publishes tolerate, so a storm yields to connected devices. It never falls below its floor.
 */
final class AdmissionWindow {
  static final long MAX_QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * The sizes of a window.
   *
   * @param initialSize the size while no storm is in progress
   * @param maxBlockedCount the size up to which a request may pass blocked ones
   */
  record Bounds(int minSize, int initialSize, int maxBlockedCount, int maxSize) {
    /** The sum of the initial sizes over a gateway's shards. */
    private static final int INITIAL_TOTAL_SIZE = 128;

    /** With more gateways, they share the blocked requests of this many. */
    private static final int BLOCKED_GATEWAY_COUNT = 3;

    /**
     * The same for the largest windows. A resume with a will takes two round trips and four
     * commits, so a shard needs thousands of them in progress to be busy across sites.
     */
    private static final int FULL_WINDOW_GATEWAY_COUNT = 24;

    /**
     * A backlog of readings keeps the connect window at its floor, and a device gets no command
     * until it has resumed. The floors of all gateways leave resumes about a third of the cluster.
     */
    private static final int FLOOR_DIVISOR = 32;

    static Bounds createForConnects(int maxConnectsInFlight, int gatewayCount, int shardCount) {
      int blockedCount = computeShare(maxConnectsInFlight, BLOCKED_GATEWAY_COUNT, gatewayCount);
      return new Bounds(
          Math.ceilDiv(blockedCount, FLOOR_DIVISOR),
          Math.min(blockedCount, Math.ceilDiv(INITIAL_TOTAL_SIZE, shardCount)),
          blockedCount,
          computeShare(maxConnectsInFlight, FULL_WINDOW_GATEWAY_COUNT, gatewayCount));
    }

    Bounds withoutFloor() {
      return new Bounds(1, initialSize, maxBlockedCount, maxSize);
    }

    private static int computeShare(int size, int fullShareCount, int gatewayCount) {
      return (int)
          Math.ceilDiv((long) size * fullShareCount, Math.max(fullShareCount, gatewayCount));
    }
  }

  private static final int GROWTH_DIVISOR = 2;
  private static final long CONGESTION_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private Bounds bounds = new Bounds(1, 1, 1, 1);

  /** 0 until the first {@link #setBounds}. */
  private int size;

  private long changedAtNanos;
  private long congestionEndNanos = Long.MIN_VALUE;
  private int fastCount;
  private int slowCount;
  private boolean wasExhausted;

  void setBounds(Bounds newBounds) {
    bounds = newBounds;
    setSize(size == 0 ? bounds.initialSize() : size);
  }

  int getMaxBlockedCount() {
    return bounds.maxBlockedCount();
  }

  boolean isAtFloor() {
    return size <= bounds.minSize();
  }

  /** Returns whether requests queue although the window is at its floor. */
  boolean isCongested(long nowNanos) {
    return nowNanos < congestionEndNanos;
  }

  /** Returns whether a shard with {@code unansweredCount} requests may get another one. */
  boolean hasCapacity(int unansweredCount) {
    boolean hasCapacity = unansweredCount < size;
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
    boolean isSlow = slowCount > fastCount;
    congestionEndNanos =
        isSlow && isAtFloor() ? nowNanos + CONGESTION_PERIOD_NANOS : Long.MIN_VALUE;
    if (isSlow) {
      setSize(size / 2);
    } else if (wasExhausted) {
      setSize(size + Math.ceilDiv(size, GROWTH_DIVISOR));
    } else {
      recordIdleness();
    }
    changedAtNanos = nowNanos;
    fastCount = 0;
    slowCount = 0;
    wasExhausted = false;
  }

  /** Moves the size of a window that is not in use toward the initial one. */
  void recordIdleness() {
    setSize(Math.max(bounds.initialSize(), size / 2));
  }

  private void setSize(int newSize) {
    size = Math.clamp(newSize, bounds.minSize(), bounds.maxSize());
  }
}
