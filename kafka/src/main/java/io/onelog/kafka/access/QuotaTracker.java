package io.onelog.kafka.access;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.access.User;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds each user to its {@link User.Quota} on this node. Bytes are charged after the fact, and the
 * connection that exceeded the quota starts no request until its rate is within it. Nothing is
 * refused. The I/O loops share one tracker.
 */
public final class QuotaTracker {
  private static final double NANOS_PER_SECOND = 1e9;

  /** How much unused quota an idle user may save. */
  private static final Duration BURST = Duration.ofSeconds(1);

  /** Bounds the delay after a huge request, which would otherwise outlast a raised quota. */
  private static final Duration MAX_DELAY = Duration.ofMinutes(1);

  private final Map<String, Long> writesChargedUntilNanos = new HashMap<>();
  private final Map<String, Long> readsChargedUntilNanos = new HashMap<>();

  public QuotaTracker(EventLoop mainLoop, MetadataView view) {
    view.addListener(_ -> removeIdleUsers(mainLoop.getMonotonicNanos()));
  }

  static User.Quota getQuota(KafkaRequest request) {
    User user = request.getPermissions().findUser();
    return user == null ? User.Quota.UNLIMITED : user.quota();
  }

  /** Returns the delay in milliseconds, for the response's {@code throttle_time_ms}. */
  int chargeWrite(KafkaRequest request, long bytes) {
    return chargeBytes(
        request, writesChargedUntilNanos, bytes, getQuota(request).writeBytesPerSecond());
  }

  /** Returns the delay in milliseconds, for the response's {@code throttle_time_ms}. */
  int chargeRead(KafkaRequest request, long bytes) {
    return chargeBytes(
        request, readsChargedUntilNanos, bytes, getQuota(request).readBytesPerSecond());
  }

  private int chargeBytes(
      KafkaRequest request, Map<String, Long> chargedUntilNanos, long bytes, long bytesPerSecond) {
    if (bytesPerSecond == 0) {
      return 0;
    }
    String name = request.getPermissions().getPrincipal().name();
    long costNanos = (long) (bytes * NANOS_PER_SECOND / bytesPerSecond);
    long delayNanos =
        extendCharge(chargedUntilNanos, name, costNanos, request.getLoop().getMonotonicNanos());
    if (delayNanos <= 0) {
      return 0;
    }
    Duration delay = Duration.ofNanos(delayNanos);
    request.delayNextRequest(delay);
    return (int) delay.toMillis();
  }

  private synchronized long extendCharge(
      Map<String, Long> chargedUntilNanos, String name, long costNanos, long nowNanos) {
    long earliestNanos = nowNanos - BURST.toNanos();
    long startNanos = Math.max(earliestNanos, chargedUntilNanos.getOrDefault(name, earliestNanos));
    long delayNanos = Math.min(startNanos - nowNanos + costNanos, MAX_DELAY.toNanos());
    chargedUntilNanos.put(name, nowNanos + delayNanos);
    return delayNanos;
  }

  /** Each change of users causes a new image, so deleted users do not accumulate. */
  private synchronized void removeIdleUsers(long nowNanos) {
    long earliestNanos = nowNanos - BURST.toNanos();
    writesChargedUntilNanos.values().removeIf(nanos -> nanos < earliestNanos);
    readsChargedUntilNanos.values().removeIf(nanos -> nanos < earliestNanos);
  }
}
