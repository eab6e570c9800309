package io.onelog.server.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the request bodies in memory. A caller gets a further body only while that leaves as many
 * bytes free as the caller then holds. Thread-safe.
 */
final class RequestBodyBudget {
  private final Map<String, Long> heldBytesByCaller = new HashMap<>();
  private long freeBytes;

  RequestBodyBudget(int capacityBytes) {
    freeBytes = capacityBytes;
  }

  synchronized boolean tryAcquireBytes(String callerName, int sizeBytes) {
    long heldBytes = heldBytesByCaller.getOrDefault(callerName, 0L);
    long reservedBytes = heldBytes == 0 ? 0 : heldBytes + sizeBytes;
    if (sizeBytes > 0 && freeBytes - sizeBytes < reservedBytes) {
      return false;
    }
    addHeldBytes(callerName, sizeBytes);
    return true;
  }

  synchronized void releaseBytes(String callerName, int sizeBytes) {
    addHeldBytes(callerName, -sizeBytes);
  }

  private void addHeldBytes(String callerName, long deltaBytes) {
    freeBytes -= deltaBytes;
    heldBytesByCaller.merge(callerName, deltaBytes, Long::sum);
    heldBytesByCaller.remove(callerName, 0L);
  }
}
