package io.onelog.session;

import io.onelog.stream.mapping.MqttMessage;
import java.util.List;

/**
 * One PUBLISH to send to a device.
 *
 * @param packetId 1 to 65,535, or 0 at QoS 0
 * @param qos the QoS of the delivery, which replaces that of {@code message}
 * @param duplicate the DUP flag
 * @param retain the RETAIN flag of the delivery, which replaces that of {@code message}
 * @param subscriptionIds the identifiers of the matching subscriptions that have one
 * @param message the message, whose expiry interval is the time that remains
 */
public record Delivery(
    int packetId,
    int qos,
    boolean duplicate,
    boolean retain,
    List<Integer> subscriptionIds,
    MqttMessage message) {
  public Delivery withMessage(MqttMessage newMessage) {
    return new Delivery(packetId, qos, duplicate, retain, subscriptionIds, newMessage);
  }
}
