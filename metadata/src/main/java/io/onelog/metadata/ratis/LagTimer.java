package io.onelog.metadata.ratis;

import java.time.Duration;

/** Detects an index that takes longer than a timeout to reach a value that another index had. */
final class LagTimer {
  private final Duration timeout;
  private long targetIndex = Long.MIN_VALUE;
  private long deadlineNanos;

  LagTimer(Duration timeout) {
    this.timeout = timeout;
  }

  /** Records both indexes, and returns whether {@code index} is overdue. */
  boolean checkOverdue(long index, long leadingIndex, long nowNanos) {
    if (index >= Math.min(targetIndex, leadingIndex)) {
      targetIndex = leadingIndex;
      deadlineNanos = nowNanos + timeout.toNanos();
    }
    return nowNanos > deadlineNanos;
  }
}
