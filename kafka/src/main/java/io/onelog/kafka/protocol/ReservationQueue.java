package io.onelog.kafka.protocol;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Admits, in the order of their first attempts, the responses whose one batch exceeds their part of
 * the {@link MemoryBudget}. Otherwise they would evict each other before any is sent. One is always
 * admitted, whatever its size. Thread-safe.
 */
final class ReservationQueue {
  /** Clients give a request up after this long. */
  private static final long MAX_HOLD_NANOS = Duration.ofSeconds(30).toNanos();

  /** A waiting Fetch tries more often. Between two requests, its connection delays nobody. */
  private static final long ACTIVE_NANOS = Duration.ofMillis(100).toNanos();

  /** A connection keeps its position for this long after an attempt. */
  private static final long POSITION_NANOS = Duration.ofSeconds(5).toNanos();

  /** The owner of at most one reservation. Its methods may be called on any loop. */
  interface Holder {
    boolean isClosed();

    long getBytes();

    /** For the queue. */
    void setBytes(long newBytes);
  }

  private record Claim(long bytes, long timeNanos) {}

  private final long maxBytes;
  private final SequencedMap<Holder, Claim> waiting = new LinkedHashMap<>();
  private final SequencedMap<Holder, Claim> granted = new LinkedHashMap<>();
  private volatile long grantedBytes;

  ReservationQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns what the reservations take of the budget, which a single one may exceed. */
  long getChargedBytes() {
    return Math.min(grantedBytes, maxBytes);
  }

  synchronized boolean tryReserve(Holder holder, long bytes, long freeBytes, long nowNanos) {
    while (!granted.isEmpty()
        && nowNanos - granted.firstEntry().getValue().timeNanos() > MAX_HOLD_NANOS) {
      release(granted.firstEntry().getKey());
    }
    while (!waiting.isEmpty()
        && nowNanos - waiting.firstEntry().getValue().timeNanos() > POSITION_NANOS) {
      waiting.pollFirstEntry();
    }
    if (holder.isClosed()) {
      return false;
    }
    if (granted.containsKey(holder)) {
      return bytes <= holder.getBytes();
    }
    Claim claim = new Claim(bytes, nowNanos);
    waiting.put(holder, claim);
    if (!isAdmissible(holder, Math.min(freeBytes, maxBytes - grantedBytes), nowNanos)) {
      return false;
    }
    waiting.remove(holder);
    granted.put(holder, claim);
    grantedBytes += bytes;
    holder.setBytes(bytes);
    return true;
  }

  synchronized void release(Holder holder) {
    Claim claim = granted.remove(holder);
    if (claim != null) {
      grantedBytes -= claim.bytes();
      holder.setBytes(0);
    }
    if (holder.isClosed()) {
      waiting.remove(holder);
    }
  }

  /**
   * Returns whether {@code roomBytes} suffice for {@code holder} and the active claims before it.
   */
  private boolean isAdmissible(Holder holder, long roomBytes, long nowNanos) {
    long sumBytes = 0;
    for (Map.Entry<Holder, Claim> entry : waiting.entrySet()) {
      if (nowNanos - entry.getValue().timeNanos() <= ACTIVE_NANOS) {
        boolean isFirst = granted.isEmpty() && sumBytes == 0;
        sumBytes += entry.getValue().bytes();
        if (!isFirst && sumBytes > roomBytes) {
          return false;
        }
        if (entry.getKey().equals(holder)) {
          return true;
        }
      }
    }
    return false;
  }
}
