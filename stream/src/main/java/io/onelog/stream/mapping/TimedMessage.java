package io.onelog.stream.mapping;

/**
 * A stored {@code message}, whose expiry interval runs from the elapsed time {@code expiryStartMs}.
 */
public record TimedMessage(long expiryStartMs, MqttMessage message) {

  /**
   * Returns this message with an expiry at or before the elapsed time {@code deadlineMs}. An
   * interval has whole seconds, so its start moves back by the remainder.
   */
  TimedMessage withDeadline(long deadlineMs) {
    MessageProperties properties = message.properties();
    long intervalMs = deadlineMs - expiryStartMs;
    if (properties.expirySeconds() != MessageProperties.NO_EXPIRY
        && properties.expirySeconds() * 1000 <= intervalMs) {
      return this;
    }
    long seconds = Math.clamp(Math.ceilDiv(intervalMs, 1000), 0, MqttHeader.MAX_EXPIRY_SECONDS);
    return new TimedMessage(
        Math.min(expiryStartMs, deadlineMs - seconds * 1000),
        message.withProperties(properties.withExpirySeconds(seconds)));
  }
}
