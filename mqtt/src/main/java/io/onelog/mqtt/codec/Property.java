package io.onelog.mqtt.codec;

import org.jspecify.annotations.Nullable;

/** The MQTT 5 properties that the server reads or writes, with their identifiers and types. */
enum Property {
  PAYLOAD_FORMAT_INDICATOR(0x01, Type.BOOLEAN),
  MESSAGE_EXPIRY_INTERVAL(0x02, Type.INT),
  CONTENT_TYPE(0x03, Type.STRING),
  RESPONSE_TOPIC(0x08, Type.STRING),
  CORRELATION_DATA(0x09, Type.BINARY),
  SUBSCRIPTION_IDENTIFIER(0x0B, Type.VARINT),
  SESSION_EXPIRY_INTERVAL(0x11, Type.INT),
  ASSIGNED_CLIENT_IDENTIFIER(0x12, Type.STRING),
  SERVER_KEEP_ALIVE(0x13, Type.SHORT),
  AUTHENTICATION_METHOD(0x15, Type.STRING),
  AUTHENTICATION_DATA(0x16, Type.BINARY),
  REQUEST_PROBLEM_INFORMATION(0x17, Type.BOOLEAN),
  WILL_DELAY_INTERVAL(0x18, Type.INT),
  REQUEST_RESPONSE_INFORMATION(0x19, Type.BOOLEAN),
  SERVER_REFERENCE(0x1C, Type.STRING),
  REASON_STRING(0x1F, Type.STRING),
  RECEIVE_MAXIMUM(0x21, Type.SHORT),
  TOPIC_ALIAS_MAXIMUM(0x22, Type.SHORT),
  TOPIC_ALIAS(0x23, Type.SHORT),
  RETAIN_AVAILABLE(0x25, Type.BOOLEAN),
  USER_PROPERTY(0x26, Type.STRING_PAIR),
  MAXIMUM_PACKET_SIZE(0x27, Type.INT),
  SHARED_SUBSCRIPTION_AVAILABLE(0x2A, Type.BOOLEAN);

  /** The wire type of a property's value. */
  enum Type {
    BOOLEAN,
    SHORT,
    INT,
    VARINT,
    STRING,
    BINARY,
    STRING_PAIR
  }

  /** Every identifier is below this value, so a set of properties fits in a {@code long}. */
  static final int ID_LIMIT = Long.SIZE;

  private static final @Nullable Property[] BY_ID = new Property[ID_LIMIT];

  static {
    for (Property property : values()) {
      BY_ID[property.id] = property;
    }
  }

  private final int id;
  private final Type type;

  Property(int id, Type type) {
    this.id = id;
    this.type = type;
  }

  static @Nullable Property findById(int id) {
    return id < ID_LIMIT ? BY_ID[id] : null;
  }

  /** Returns the bit set that holds {@code properties}. */
  static long toMask(Property... properties) {
    long mask = 0;
    for (Property property : properties) {
      mask |= property.getMask();
    }
    return mask;
  }

  int getId() {
    return id;
  }

  Type getType() {
    return type;
  }

  long getMask() {
    return 1L << id;
  }
}
