package io.onelog.stream.mapping;

/**
 * An application message that owns its bytes. {@link Publication} is its borrowed counterpart.
 * Equality compares {@code payload} by identity.
 */
public record MqttMessage(
    String topic, int qos, boolean retain, byte[] payload, MessageProperties properties) {

  public MqttMessage withProperties(MessageProperties newProperties) {
    return new MqttMessage(topic, qos, retain, payload, newProperties);
  }
}
