package io.onelog.session.protocol;

import io.onelog.metadata.StreamConfig;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;

/** A committed record of a stream shard, in its MQTT view. */
public record SourceMessage(long offset, long timestampMs, MqttMessage message) {
  /** Gives {@code message} the default expiry of its {@code stream}, unless it has its own. */
  public static SourceMessage of(
      StreamConfig stream, long offset, long timestampMs, MqttMessage message) {
    MessageProperties properties = message.properties();
    boolean takesDefault =
        stream.messageExpirySeconds() != StreamConfig.UNLIMITED
            && properties.expirySeconds() == MessageProperties.NO_EXPIRY;
    return new SourceMessage(
        offset,
        timestampMs,
        takesDefault
            ? message.withProperties(properties.withExpirySeconds(stream.messageExpirySeconds()))
            : message);
  }

  /** Returns whether the message has an expiry interval that has passed at {@code nowMs}. */
  public boolean hasExpired(long nowMs) {
    long expirySeconds = message.properties().expirySeconds();
    return expirySeconds != MessageProperties.NO_EXPIRY
        && nowMs - timestampMs > expirySeconds * 1000;
  }
}
