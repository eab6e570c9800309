package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.Property.CONTENT_TYPE;
import static io.onelog.mqtt.codec.Property.CORRELATION_DATA;
import static io.onelog.mqtt.codec.Property.MESSAGE_EXPIRY_INTERVAL;
import static io.onelog.mqtt.codec.Property.PAYLOAD_FORMAT_INDICATOR;
import static io.onelog.mqtt.codec.Property.RESPONSE_TOPIC;
import static io.onelog.mqtt.codec.Property.USER_PROPERTY;

import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.UserProperty;

/** Reads and writes the properties that travel with an application message or a will. */
final class MessagePropertiesCodec {
  static final long MASK =
      Property.toMask(
          PAYLOAD_FORMAT_INDICATOR,
          MESSAGE_EXPIRY_INTERVAL,
          CONTENT_TYPE,
          RESPONSE_TOPIC,
          CORRELATION_DATA,
          USER_PROPERTY);

  private MessagePropertiesCodec() {}

  /** Copies the message properties out of the section that {@code properties} has just read. */
  static MessageProperties decode(PropertyReader properties) {
    if (!properties.containsAny(MASK)) {
      return MessageProperties.NONE;
    }
    String responseTopic = properties.getString(RESPONSE_TOPIC);
    if (responseTopic != null
        && (responseTopic.isEmpty()
            || responseTopic.contains("+")
            || responseTopic.contains("#"))) {
      throw ProtocolViolationException.createProtocolError("response topic is not a topic name");
    }
    return new MessageProperties(
        properties.getNumber(PAYLOAD_FORMAT_INDICATOR, 0) == 1,
        properties.getNumber(MESSAGE_EXPIRY_INTERVAL, MessageProperties.NO_EXPIRY),
        properties.getString(CONTENT_TYPE),
        responseTopic,
        properties.getBinary(CORRELATION_DATA),
        properties.getUserProperties(),
        MessageProperties.NO_PUBLISHER);
  }

  static void encode(MessageProperties properties, FieldWriter target) {
    if (properties.utf8Payload()) {
      target.writeProperty(PAYLOAD_FORMAT_INDICATOR, 1);
    }
    if (properties.expirySeconds() != MessageProperties.NO_EXPIRY) {
      target.writeProperty(MESSAGE_EXPIRY_INTERVAL, properties.expirySeconds());
    }
    if (properties.contentType() != null) {
      target.writeProperty(CONTENT_TYPE, properties.contentType());
    }
    if (properties.responseTopic() != null) {
      target.writeProperty(RESPONSE_TOPIC, properties.responseTopic());
    }
    if (properties.correlationData() != null) {
      target.writeByte(CORRELATION_DATA.getId()).writeBinary(properties.correlationData());
    }
    for (UserProperty property : properties.userProperties()) {
      target.writeProperty(USER_PROPERTY, property.name()).writeString(property.value());
    }
  }
}
