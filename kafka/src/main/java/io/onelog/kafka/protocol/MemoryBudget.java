package io.onelog.kafka.protocol;

import java.util.Collections;
import java.util.Comparator;
import java.util.Set;

/**
 * Bounds the memory of all connections: received bytes, requests in progress and unsent responses.
 *
 * <p>Nothing waits for memory, because a stalled client could then block the others. Fetch
 * responses shrink as the budget fills. Above the limit, the connections with the greatest product
 * of bytes and time without progress are closed.
 */
final class MemoryBudget {
  /** One response may take this fraction of the free memory. */
  private static final int RESPONSE_SHARE_DIVISOR = 8;

  private final long maxBytes;
  private final Set<KafkaConnection> connections;
  private long usedBytes;

  MemoryBudget(long maxBytes, Set<KafkaConnection> connections) {
    this.maxBytes = maxBytes;
    this.connections = connections;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  int getResponseAllowanceBytes() {
    return Math.clamp((maxBytes - usedBytes) / RESPONSE_SHARE_DIVISOR, 0, Integer.MAX_VALUE);
  }

  boolean isExceeded() {
    return usedBytes > maxBytes;
  }

  void addUsage(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  /** Closes connections until the usage is within the limit. */
  void enforceLimit() {

    connections.forEach(KafkaConnection::measureMemory);
    while (isExceeded()) {
      Collections.max(connections, Comparator.comparingDouble(KafkaConnection::getStalledByteNanos))
          .close(
              KafkaCloseReason.MEMORY_LIMIT,
              "usedBytes=" + usedBytes + ", maxMemoryBytes=" + maxBytes);
    }
  }
}
