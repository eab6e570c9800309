package io.onelog.mqtt;

import io.onelog.core.net.RateLimiter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Carries a client's use of its rate limits over to its next connection to this gateway. */
final class RateHistory {
  /** A client that reconnects often enough to matter is among the latest that disconnected. */
  private static final int MAX_CLIENT_COUNT = 1024;

  private final SequencedMap<String, RateLimiter.Usage> usageByClientId = new LinkedHashMap<>();

  void saveUsage(String clientId, RateLimiter limiter) {
    usageByClientId.putLast(clientId, limiter.getUsage());
    if (usageByClientId.size() > MAX_CLIENT_COUNT) {
      usageByClientId.pollFirstEntry();
    }
  }

  void restoreUsage(String clientId, RateLimiter limiter) {
    RateLimiter.Usage usage = usageByClientId.remove(clientId);
    if (usage != null) {
      limiter.addEarlierUsage(usage);
    }
  }
}
