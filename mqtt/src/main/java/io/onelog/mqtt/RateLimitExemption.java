package io.onelog.mqtt;

import io.onelog.core.net.RateLimiter;
import io.onelog.session.SessionHandle;
import java.time.Duration;

/**
 * Lets a connection that is about to end read the backlog that its rate limit has caused. A client
 * can cause takeovers itself, so {@link ClientHistory} bounds the sum of its exemptions.
 */
final class RateLimitExemption {
  /** Covers a drain and the search for a DISCONNECT that follows it. */
  private static final long DURATION_NANOS = SessionHandle.MAX_DRAIN_TIME.plusSeconds(1).toNanos();

  private static final long MAX_EXCESS_USAGE_NANOS = Duration.ofMinutes(1).toNanos();

  private final GatewayContext context;
  private final String clientId;
  private long endNanos = Long.MIN_VALUE;
  private boolean isUsed;

  RateLimitExemption(GatewayContext context, String clientId) {
    this.context = context;
    this.clientId = clientId;
  }

  /** Starts or extends the exemption, unless the client's excess usage is at its maximum. */
  void renewExemption() {
    long nowNanos = context.loop.getMonotonicNanos();
    if (context.clientHistory.getExcessUsageNanos(clientId, nowNanos) < MAX_EXCESS_USAGE_NANOS) {
      isUsed = isInUse();
      endNanos = nowNanos + DURATION_NANOS;
    }
  }

  /** Takes the counts of the throttled {@code limiter}, unless the exemption has expired. */
  boolean tryExempt(RateLimiter limiter) {
    long nowNanos = context.loop.getMonotonicNanos();
    if (nowNanos >= endNanos) {
      return false;
    }
    isUsed = true;
    context.clientHistory.addExcessUsage(clientId, limiter.takeUsageNanos(), nowNanos);
    return true;
  }

  /** Returns whether the exemption has overridden a delay, and has not expired. */
  boolean isInUse() {
    return isUsed && isActive();
  }

  boolean isActive() {
    return context.loop.getMonotonicNanos() < endNanos;
  }
}
