package io.onelog.mqtt;

import io.onelog.mqtt.codec.DisallowedCharacters;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.session.Delivery;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;

/**
 * Changes the valid messages at which Paho Java stops reading, for one connection that needs it.
 *
 * <p>Its MQTT 3.1.1 client rejects a topic with a character from U+FDD0 up, such as an emoji, and
 * its MQTT 5 client rejects correlation data above 32,767 bytes. A client does not name its
 * library, so messages are changed only after two connections in a row have not confirmed reading
 * one.
 */
final class DeliveryFallback {
  /** A single failure is more likely to be a lost connection. */
  private static final int MIN_FAILURE_COUNT = 2;

  /** A client that has stopped reading sends one PINGREQ, and then times out. */
  private static final int CONFIRMING_PING_COUNT = 2;

  private static final int NO_PACKET_ID = 0;

  private final ClientHistory history;
  private final String clientId;
  private final boolean isActive;
  private int firstPacketId = NO_PACKET_ID;
  private int pingCount;

  /**
   * Creates the state at the connection's first such message, which is a failure until confirmed.
   */
  DeliveryFallback(ClientHistory history, String clientId) {
    this.history = history;
    this.clientId = clientId;
    int failureCount = history.removeDeliveryFailures(clientId);
    isActive = failureCount >= MIN_FAILURE_COUNT;
    // The connection after an active one is tested again, so that a wrong decision does not last.
    history.saveDeliveryFailures(clientId, isActive ? failureCount - 1 : failureCount + 1);
  }

  static boolean appliesTo(ProtocolVersion version, MqttMessage message) {
    byte[] correlationData = message.properties().correlationData();
    return version == ProtocolVersion.MQTT_5
        ? correlationData != null && correlationData.length > Short.MAX_VALUE
        : DisallowedCharacters.containsHighCharacter(message.topic());
  }

  /** Returns what to send for a {@code delivery} that this class {@link #appliesTo}. */
  Delivery adaptDelivery(ProtocolVersion version, Delivery delivery) {
    if (delivery.qos() > 0 && firstPacketId == NO_PACKET_ID) {
      firstPacketId = delivery.packetId();
    }
    if (!isActive) {
      return delivery;
    }
    MqttMessage message = delivery.message();
    String topic =
        version == ProtocolVersion.MQTT_5
            ? message.topic()
            : DisallowedCharacters.escapeHighCharacters(message.topic());
    return delivery.withMessage(
        new MqttMessage(
            topic,
            message.qos(),
            message.retain(),
            message.payload(),
            omitCorrelationData(message.properties())));
  }

  private static MessageProperties omitCorrelationData(MessageProperties properties) {
    return new MessageProperties(
        properties.utf8Payload(),
        properties.expirySeconds(),
        properties.contentType(),
        properties.responseTopic(),
        null,
        properties.userProperties(),
        properties.publisherId());
  }

  void onAcknowledgment(int packetId) {
    clearFailuresIf(packetId == firstPacketId);
  }

  void onPing() {
    clearFailuresIf(++pingCount == CONFIRMING_PING_COUNT);
  }

  void onDisconnect() {
    clearFailuresIf(firstPacketId == NO_PACKET_ID);
  }

  private void clearFailuresIf(boolean hasReadMessage) {
    if (hasReadMessage && !isActive) {
      history.removeDeliveryFailures(clientId);
    }
  }
}
