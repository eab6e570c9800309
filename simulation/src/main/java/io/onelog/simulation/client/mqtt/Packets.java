package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.nio.ByteBuffer;

/** Encodes the packets that a device sends. The constants are the packet types. */
final class Packets {
  static final int CONNECT = 1;
  static final int CONNACK = 2;
  static final int PUBLISH = 3;
  static final int PUBACK = 4;
  static final int PUBREC = 5;
  static final int PUBREL = 6;
  static final int PUBCOMP = 7;
  static final int SUBSCRIBE = 8;
  static final int SUBACK = 9;
  static final int UNSUBSCRIBE = 10;
  static final int UNSUBACK = 11;
  static final int PINGREQ = 12;
  static final int PINGRESP = 13;
  static final int DISCONNECT = 14;

  static final int SESSION_EXPIRY_PROPERTY = 0x11;
  static final int RECEIVE_MAXIMUM_PROPERTY = 0x21;

  /** The topics of wills. Their deliveries are acknowledged and not checked. */
  static final String STATUS_PREFIX = "status/";

  static final int RETAIN_FLAG = 1;

  private static final int CLEAN_START_FLAG = 0b10;
  private static final int QOS_1_WILL_FLAGS = 0b1100;
  private static final int KEEP_ALIVE_SECONDS = 10;

  private Packets() {}

  static ByteBuffer encodeConnect(String clientId, DeviceProfile profile) {
    WireWriter body = writeString(new WireWriter(), "MQTT");
    body.writeByte(profile.isVersion5() ? 5 : 4)
        .writeByte(
            (profile.isPersistent() ? 0 : CLEAN_START_FLAG)
                | (profile.usesStatus() ? QOS_1_WILL_FLAGS : 0))
        .writeShort(KEEP_ALIVE_SECONDS);
    if (profile.isVersion5()) {
      WireWriter properties = new WireWriter();
      properties.writeByte(SESSION_EXPIRY_PROPERTY).writeInt(profile.expirySeconds());
      properties.writeByte(RECEIVE_MAXIMUM_PROPERTY).writeShort(profile.receiveMaximum());
      body.writeBytes(properties.getView());
    }
    writeString(body, clientId);
    if (profile.usesStatus()) {
      writeString(
          writeString(writeEmptyProperties(body, profile.isVersion5()), STATUS_PREFIX + clientId),
          "offline");
    }
    return encodePacket(CONNECT, 0, body);
  }

  static ByteBuffer encodePublish(
      boolean isVersion5, SimulatedMessage message, int packetId, boolean omitsDuplicateFlag) {
    SimulatedMessage.Origin origin = message.getOrigin();
    WireWriter body =
        writeString(new WireWriter(), formatTopic(origin.partition().topic(), origin.key()));
    if (origin.qos() > 0) {
      body.writeShort(packetId);
    }
    writeEmptyProperties(body, isVersion5).writeRaw(message.createPayload());
    return encodePacket(
        PUBLISH,
        (message.getTransmissionCount() > 0 && !omitsDuplicateFlag ? 0b1000 : 0)
            | origin.qos() << 1
            | (message.isRetained() ? RETAIN_FLAG : 0),
        body);
  }

  static ByteBuffer encodeSubscribe(boolean isVersion5, String filter, int qos, int packetId) {
    WireWriter body = writeEmptyProperties(new WireWriter().writeShort(packetId), isVersion5);
    return encodePacket(SUBSCRIBE, 0b10, writeString(body, filter).writeByte(qos));
  }

  static ByteBuffer encodeUnsubscribe(boolean isVersion5, String filter, int packetId) {
    WireWriter body = writeEmptyProperties(new WireWriter().writeShort(packetId), isVersion5);
    return encodePacket(UNSUBSCRIBE, 0b10, writeString(body, filter));
  }

  /** Encodes PUBACK, PUBREC, PUBREL or PUBCOMP. */
  static ByteBuffer encodeAcknowledgment(int type, int packetId) {
    return encodePacket(type, type == PUBREL ? 0b10 : 0, new WireWriter(2).writeShort(packetId));
  }

  /** Encodes PINGREQ or DISCONNECT. */
  static ByteBuffer encodeEmpty(int type) {
    return encodePacket(type, 0, new WireWriter(0));
  }

  static String formatFilter(ObservedSubscription.Filter filter) {
    return (filter.isShared() ? "$share/workers/" : "")
        + formatTopic(filter.topic(), filter.key())
        + "/#";
  }

  static String formatTopic(String stream, String key) {
    return "devices/" + key + "/" + stream;
  }

  /** Reads a variable byte integer, or returns -1 if {@code data} ends within it. */
  static int readVariableInteger(ByteBuffer data) {
    int value = 0;
    for (int shift = 0; data.hasRemaining(); shift += 7) {
      int digit = data.get();
      value |= (digit & 0x7F) << shift;
      if (digit >= 0) {
        return value;
      }
    }
    return -1;
  }

  static int readUnsignedShort(ByteBuffer data) {
    return Short.toUnsignedInt(data.getShort());
  }

  /** Reads the properties of an MQTT 5 CONNACK, and returns their Receive Maximum. */
  static int readReceiveMaximum(ByteBuffer body) {
    int receiveMaximum = 65_535;
    readVariableInteger(body);
    while (body.hasRemaining()) {
      switch (body.get()) {
        case RECEIVE_MAXIMUM_PROPERTY -> receiveMaximum = readUnsignedShort(body);
        case 0x24, 0x25, 0x28, 0x29, 0x2A -> body.get();
        case 0x13, 0x22 -> body.getShort();
        case SESSION_EXPIRY_PROPERTY, 0x27 -> body.getInt();
        default -> readString(body);
      }
    }
    return receiveMaximum;
  }

  static String readString(ByteBuffer data) {
    byte[] bytes = new byte[readUnsignedShort(data)];
    data.get(bytes);
    return new String(bytes, UTF_8);
  }

  static WireWriter writeString(WireWriter writer, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return writer.writeShort(bytes.length).writeRaw(bytes);
  }

  private static WireWriter writeEmptyProperties(WireWriter writer, boolean isVersion5) {
    return isVersion5 ? writer.writeByte(0) : writer;
  }

  static ByteBuffer encodePacket(int type, int flags, WireWriter body) {
    return new WireWriter(body.getSize() + 16)
        .writeByte(type << 4 | flags)
        .writeBytes(body.getView())
        .getView();
  }

  /** Returns the body of an MQTT 5 CONNECT, up to its client id. */
  static WireWriter startConnect(String clientId, int flags, int expirySeconds) {
    WireWriter properties =
        new WireWriter().writeByte(Packets.SESSION_EXPIRY_PROPERTY).writeInt(expirySeconds);
    WireWriter body =
        Packets.writeString(new WireWriter(), "MQTT")
            .writeByte(5)
            .writeByte(flags)
            .writeShort(10)
            .writeBytes(properties.getView());
    return Packets.writeString(body, clientId);
  }
}
