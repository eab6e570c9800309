package io.onelog.session.protocol;

import io.onelog.core.time.AgeReference;
import io.onelog.session.Delivery;
import io.onelog.stream.mapping.MessageProperties;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of a delivery, from which its gateway subtracts the transit time.
 *
 * @param sentAtMs the leader's cluster time at the send
 * @param remainingMs the time from {@code sentAtMs} to the expiry
 * @param contactNanos a monotonic time of the gateway that precedes the send. It limits the transit
 *     time while only one of the two nodes has followed a step of cluster time.
 * @param isResendRequired whether an earlier connection is known to have been sent this QoS 2
 *     message, which then no longer expires (MQTT-4.3.3-7)
 */
public record DeliveryDeadline(
    long sentAtMs, long remainingMs, long contactNanos, boolean isResendRequired) {
  /** Returns {@code delivery} with the expiry interval that remains, or null if it has expired. */
  public @Nullable Delivery applyToDelivery(Delivery delivery, AgeReference now, long nowNanos) {
    long timeToLiveMs = computeRemainingMs(now, nowNanos);
    if (timeToLiveMs < 0 && !isResendRequired) {
      return null;
    }
    MessageProperties properties = delivery.message().properties();
    long remainingSeconds = Math.max(0, Math.ceilDiv(timeToLiveMs, 1000));
    return remainingSeconds >= properties.expirySeconds()
        ? delivery
        : delivery.withMessage(
            delivery.message().withProperties(properties.withExpirySeconds(remainingSeconds)));
  }

  /** Returns a negative value if the delivery has expired by the gateway's two clocks. */
  private long computeRemainingMs(AgeReference now, long nowNanos) {
    long maxTransitMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - contactNanos);
    return remainingMs - Math.max(0, Math.min(now.computeAgeMillis(sentAtMs), maxTransitMs));
  }
}
