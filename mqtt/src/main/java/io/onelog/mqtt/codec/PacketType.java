package io.onelog.mqtt.codec;

import org.jspecify.annotations.Nullable;

/** Control packet types with the first byte of their fixed header. */
public enum PacketType {
  CONNECT(0x10),
  CONNACK(0x20),
  PUBLISH(0x30),
  PUBACK(0x40),
  PUBREC(0x50),
  PUBREL(0x62),
  PUBCOMP(0x70),
  SUBSCRIBE(0x82),
  SUBACK(0x90),
  UNSUBSCRIBE(0xA2),
  UNSUBACK(0xB0),
  PINGREQ(0xC0),
  PINGRESP(0xD0),
  DISCONNECT(0xE0),
  AUTH(0xF0);

  private static final @Nullable PacketType[] BY_TYPE_CODE = new PacketType[16];

  static {
    for (PacketType type : values()) {
      BY_TYPE_CODE[type.headerByte >>> 4] = type;
    }
  }

  private final int headerByte;

  PacketType(int headerByte) {
    this.headerByte = headerByte;
  }

  /** Returns the type of a packet that starts with {@code headerByte}, whatever its flags. */
  static PacketType fromHeaderByte(int headerByte) {
    PacketType type = BY_TYPE_CODE[headerByte >>> 4];
    if (type == null) {
      throw createReservedError(headerByte);
    }
    return type;
  }

  /** Throws unless {@code actualByte} has the flags that this type has from MQTT 3.1.1 on. */
  void checkFlags(int actualByte) {
    if (this != PUBLISH && actualByte != headerByte) {
      throw createReservedError(actualByte);
    }
  }

  private static ProtocolViolationException createReservedError(int headerByte) {
    return ProtocolViolationException.createMalformed(
        "reserved packet type or flags, headerByte=0x" + Integer.toHexString(headerByte));
  }

  /** Returns the first byte of the fixed header; for PUBLISH, with all flags cleared. */
  public int getHeaderByte() {
    return headerByte;
  }
}
