package io.onelog.session.server.protocol;

import io.onelog.metadata.StreamConfig;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;

/**
 * A committed record of a stream shard, in its MQTT view.
 *
 * @param hasContent false if {@code message} holds only what routing needs, and must be read from
 *     the log again for its delivery
 */
public record SourceMessage(
    long offset, long timestampMs, MqttMessage message, boolean hasContent) {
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
            : message,
        true);
  }

  /** Returns a copy without the payload and the properties of variable size. */
  public SourceMessage withoutContent() {
    MessageProperties properties =
        MessageProperties.NONE
            .withExpirySeconds(message.properties().expirySeconds())
            .withPublisherId(message.properties().publisherId());
    return new SourceMessage(
        offset,
        timestampMs,
        new MqttMessage(message.topic(), message.qos(), message.retain(), new byte[0], properties),
        false);
  }

  /** Returns whether the message has an expiry interval that has passed at {@code nowMs}. */
  public boolean hasExpired(long nowMs) {
    long expirySeconds = message.properties().expirySeconds();
    return expirySeconds != MessageProperties.NO_EXPIRY
        && nowMs - timestampMs > expirySeconds * 1000;
  }
}
