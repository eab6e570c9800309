package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;

import io.onelog.session.Delivery;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the server's packets. Each returned buffer is valid until the next call. */
public final class PacketEncoder {
  private static final int SUBACK_FAILURE_311 = 0x80;

  private final FieldWriter packet = new FieldWriter();
  private final FieldWriter body = new FieldWriter();
  private final FieldWriter properties = new FieldWriter();

  /** Encodes PUBACK, PUBREC, PUBREL or PUBCOMP. MQTT 3.1.1 omits {@code reason}. */
  public ByteBuffer encodeAcknowledgment(
      ProtocolVersion version, PacketType type, int packetId, ReasonCode reason) {
    boolean hasReason = version == MQTT_5 && reason != ReasonCode.SUCCESS;
    packet.reset().writeByte(type.getHeaderByte()).writeByte(hasReason ? 3 : 2);
    packet.writeShort(packetId);
    if (hasReason) {
      packet.writeByte(reason.getValue());
    }
    return packet.finish();
  }

  public ByteBuffer encodePingResponse() {
    body.reset();
    return finishPacket(PacketType.PINGRESP);
  }

  public ByteBuffer encodeConnAck(ProtocolVersion version, ConnAckPacket connAck) {
    // MQTT 3.1 reserves this byte.
    body.reset().writeByte(connAck.sessionPresent() && version != ProtocolVersion.MQTT_3_1 ? 1 : 0);
    body.writeByte(ReasonCode.SUCCESS.getValue());
    if (version == MQTT_5) {
      properties
          .reset()
          .writeProperty(Property.RECEIVE_MAXIMUM, connAck.receiveMaximum())
          .writeProperty(Property.MAXIMUM_PACKET_SIZE, connAck.maxPacketBytes())
          .writeProperty(Property.TOPIC_ALIAS_MAXIMUM, connAck.topicAliasMaximum());
      if (connAck.assignedClientId() != null) {
        properties.writeProperty(Property.ASSIGNED_CLIENT_IDENTIFIER, connAck.assignedClientId());
      }
      connAck
          .keepAliveSeconds()
          .ifPresent(seconds -> properties.writeProperty(Property.SERVER_KEEP_ALIVE, seconds));
      connAck
          .sessionExpirySeconds()
          .ifPresent(
              seconds -> properties.writeProperty(Property.SESSION_EXPIRY_INTERVAL, seconds));
      body.writeSection(properties);
    }
    return finishPacket(PacketType.CONNACK);
  }

  /**
   * Encodes a CONNACK that refuses the connection.
   *
   * @param description the MQTT 5 Reason String, if any
   * @return null if MQTT 3.1.1 has no return code for {@code reason}, and closes without a reply
   */
  public @Nullable ByteBuffer encodeRefusal(
      ProtocolVersion version, ReasonCode reason, @Nullable String description) {
    body.reset().writeByte(0);
    if (version == MQTT_5) {
      writeReason(reason, description);
      return finishPacket(PacketType.CONNACK);
    }
    switch (reason) {
      case UNSUPPORTED_PROTOCOL_VERSION -> body.writeByte(1);
      case CLIENT_IDENTIFIER_NOT_VALID -> body.writeByte(2);
      case QUOTA_EXCEEDED -> body.writeByte(3);
      case BAD_USER_NAME_OR_PASSWORD -> body.writeByte(4);
      case NOT_AUTHORIZED -> body.writeByte(5);
      default -> {
        return null;
      }
    }
    return finishPacket(PacketType.CONNACK);
  }

  /** Encodes an MQTT 5 DISCONNECT, with {@code description} as its Reason String. */
  public ByteBuffer encodeDisconnect(ReasonCode reason, @Nullable String description) {
    body.reset();
    writeReason(reason, description);
    return finishPacket(PacketType.DISCONNECT);
  }

  public ByteBuffer encodeSubAck(ProtocolVersion version, int packetId, List<ReasonCode> reasons) {
    body.reset().writeShort(packetId);
    if (version == MQTT_5) {
      body.writeSection(properties.reset());
    }
    for (ReasonCode reason : reasons) {
      boolean isFailure311 = version != MQTT_5 && reason.isFailure();
      body.writeByte(isFailure311 ? SUBACK_FAILURE_311 : reason.getValue());
    }
    return finishPacket(PacketType.SUBACK);
  }

  public ByteBuffer encodeUnsubAck(
      ProtocolVersion version, int packetId, List<ReasonCode> reasons) {
    body.reset().writeShort(packetId);
    if (version == MQTT_5) {
      body.writeSection(properties.reset());
      reasons.forEach(reason -> body.writeByte(reason.getValue()));
    }
    return finishPacket(PacketType.UNSUBACK);
  }

  /** Encodes a PUBLISH up to its payload, which the caller writes directly behind it. */
  public ByteBuffer encodePublishHeader(ProtocolVersion version, Delivery delivery) {
    return encodePublishHeader(version, delivery, delivery.message().topic(), 0);
  }

  /**
   * Encodes a PUBLISH header with {@code topicAlias} unless that is 0. {@code topic} is empty once
   * the alias is set.
   */
  public ByteBuffer encodePublishHeader(
      ProtocolVersion version, Delivery delivery, String topic, int topicAlias) {
    body.reset().writeString(topic);
    if (delivery.qos() > 0) {
      body.writeShort(delivery.packetId());
    }
    if (version == MQTT_5) {
      MessagePropertiesCodec.encode(delivery.message().properties(), properties.reset());
      EscapeMarker.writeIfNeeded(delivery.message(), properties);
      if (topicAlias != 0) {
        properties.writeProperty(Property.TOPIC_ALIAS, topicAlias);
      }
      for (int identifier : delivery.subscriptionIds()) {
        properties.writeProperty(Property.SUBSCRIPTION_IDENTIFIER, identifier);
      }
      body.writeSection(properties);
    }
    int headerByte =
        PacketType.PUBLISH.getHeaderByte()
            | (delivery.duplicate() && delivery.qos() > 0 ? PublishDecoder.DUPLICATE_FLAG : 0)
            | delivery.qos() << PublishDecoder.QOS_SHIFT
            | (delivery.retain() ? PublishDecoder.RETAIN_FLAG : 0);
    int remainingLength = body.getSizeBytes() + delivery.message().payload().length;
    return packet
        .reset()
        .writeByte(headerByte)
        .writeVarint(remainingLength)
        .writeAll(body)
        .finish();
  }

  private void writeReason(ReasonCode reason, @Nullable String description) {
    properties.reset();
    if (description != null) {
      properties.writeProperty(Property.REASON_STRING, description);
    }
    body.writeByte(reason.getValue()).writeSection(properties);
  }

  private ByteBuffer finishPacket(PacketType type) {
    return packet.reset().writeByte(type.getHeaderByte()).writeSection(body).finish();
  }
}
