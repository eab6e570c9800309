package io.onelog.stream.client;

import java.time.Duration;

/**
 * Limits the unanswered bytes of one endpoint to what the cluster commits for it in {@link
 * #MAX_QUEUE_NANOS}. The limit grows while round trips are shorter than that time, and shrinks
 * while they are longer. The rest of a burst waits in the gateway, where it delays no command.
 */
final class InFlightLimit {
  private static final long MAX_QUEUE_NANOS = Duration.ofMillis(40).toNanos();

  private long minBytes;
  private long maxBytes;
  private long measuredBytes;
  private long windowStartNanos;
  private long windowBytes;

  void setBounds(long newMinBytes, long newMaxBytes) {
    minBytes = newMinBytes;
    maxBytes = newMaxBytes;
  }

  void recordCommit(int committedBytes, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= MAX_QUEUE_NANOS) {
      measuredBytes = windowBytes * MAX_QUEUE_NANOS / elapsedNanos;
      windowStartNanos = nowNanos;
      windowBytes = 0;
    }
    windowBytes += committedBytes;
  }

  long getBytes() {
    return Math.min(maxBytes, Math.max(minBytes, measuredBytes));
  }
}
