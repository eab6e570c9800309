package io.onelog.stream.server.shard;

import java.time.Duration;

/**
 * Measures the bytes that Kafka producers send to one shard, and derives how long their flush may
 * wait. A shard with little traffic is flushed in the next round.
 */
final class ProduceRate {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(7).toNanos();

  /** Half a megabyte per second. */
  private static final long MAX_NANOS_PER_BULK_BYTE = 2_000;

  private long windowStartNanos;
  private long windowBytes;
  private long flushDelayNanos;

  /** Counts a batch of {@code sizeBytes}, and returns the greatest delay of its flush. */
  long recordBatch(int sizeBytes, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      flushDelayNanos = windowBytes * MAX_NANOS_PER_BULK_BYTE >= elapsedNanos ? MAX_DELAY_NANOS : 0;
      windowStartNanos = nowNanos;
      windowBytes = 0;
    }
    windowBytes += sizeBytes;
    return flushDelayNanos;
  }
}
