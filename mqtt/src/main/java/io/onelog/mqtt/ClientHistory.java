package io.onelog.mqtt;

import io.onelog.core.net.RateLimiter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.collections.Hashing;

/**
 * Carries state over to a client's next connection. All gateway threads of a node share one,
 * because any of them may accept that connection.
 */
public final class ClientHistory {
  /** A client that reconnects often enough to matter is among the latest that were saved. */
  private static final int MAX_CLIENT_COUNT = 4096;

  /**
   * Behind a load balancer, every gateway meets all of a fleet's clients that reconnect in a loop.
   */
  private static final int BRIEF_SLOT_COUNT = 1 << 16;

  private final SequencedMap<String, RateLimiter.Usage> usageByClientId = new LinkedHashMap<>();
  private final SequencedMap<String, Long> excessEndNanosByClientId = new LinkedHashMap<>();

  /** The hashes of client ids whose last connection here was brief; empty until there is one. */
  private int[] briefClientHashes = {};

  synchronized void recordConnectionEnd(String clientId, boolean wasBrief) {
    int hash = hashClientId(clientId);
    if (wasBrief && briefClientHashes.length == 0) {
      briefClientHashes = new int[BRIEF_SLOT_COUNT];
    }
    if (wasBrief || hadBriefConnection(clientId)) {
      briefClientHashes[hash % BRIEF_SLOT_COUNT] = wasBrief ? hash : 0;
    }
  }

  /** Client ids that share a slot displace each other, so the result may be falsely negative. */
  synchronized boolean hadBriefConnection(String clientId) {
    int hash = hashClientId(clientId);
    return briefClientHashes.length > 0 && briefClientHashes[hash % BRIEF_SLOT_COUNT] == hash;
  }

  /** Returns a positive hash. */
  private static int hashClientId(String clientId) {
    return Math.max(1, Hashing.hash(clientId.hashCode()) >>> 1);
  }

  synchronized void saveUsage(String clientId, RateLimiter limiter) {
    putBounded(usageByClientId, clientId, limiter.getUsage());
  }

  synchronized void restoreUsage(String clientId, RateLimiter limiter) {
    RateLimiter.Usage usage = usageByClientId.remove(clientId);
    if (usage != null) {
      limiter.addEarlierUsage(usage);
    }
  }

  /** Adds input that was read above the rate limit, and takes {@code usageNanos} at that rate. */
  synchronized void addExcessUsage(String clientId, long usageNanos, long nowNanos) {
    long endNanos = nowNanos + getExcessUsageNanos(clientId, nowNanos) + usageNanos;
    putBounded(excessEndNanosByClientId, clientId, endNanos);
  }

  /** Returns the sum of {@link #addExcessUsage}, which decreases with the elapsed time. */
  synchronized long getExcessUsageNanos(String clientId, long nowNanos) {
    return Math.max(0, excessEndNanosByClientId.getOrDefault(clientId, nowNanos) - nowNanos);
  }

  private static <T> void putBounded(SequencedMap<String, T> values, String clientId, T value) {
    values.putLast(clientId, value);
    if (values.size() > MAX_CLIENT_COUNT) {
      values.pollFirstEntry();
    }
  }
}
