package io.onelog.kafka.fetch;

import java.time.Duration;

/**
 * One connection's sequential read of one partition. A Fetch at another offset, or after a pause,
 * starts a new read, because the application may have assigned the partition or called seek.
 */
final class FetchCursor {
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private long nextOffset = -1;
  private long startNanos;
  private long respondedNanos;

  /**
   * Returns when the read began that includes a Fetch of {@code offset} at {@code receivedNanos}.
   */
  long getStartNanos(long offset, long receivedNanos) {
    boolean isSequential = offset == nextOffset && !isExpired(receivedNanos);
    return isSequential ? startNanos : receivedNanos;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - respondedNanos >= MAX_PAUSE_NANOS;
  }

  void advanceOffset(long offset, long recordCount, long receivedNanos, long nowNanos) {
    startNanos = getStartNanos(offset, receivedNanos);
    nextOffset = offset + recordCount;
    respondedNanos = nowNanos;
  }
}
