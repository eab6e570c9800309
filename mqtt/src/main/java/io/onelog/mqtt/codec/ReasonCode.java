package io.onelog.mqtt.codec;

/** The MQTT 5 reason codes that the server sends. */
public enum ReasonCode {
  SUCCESS(0x00),
  GRANTED_QOS_1(0x01),
  GRANTED_QOS_2(0x02),
  NO_SUBSCRIPTION_EXISTED(0x11),
  UNSPECIFIED_ERROR(0x80),
  MALFORMED_PACKET(0x81),
  PROTOCOL_ERROR(0x82),
  UNSUPPORTED_PROTOCOL_VERSION(0x84),
  CLIENT_IDENTIFIER_NOT_VALID(0x85),
  BAD_USER_NAME_OR_PASSWORD(0x86),
  NOT_AUTHORIZED(0x87),
  SERVER_BUSY(0x89),
  SERVER_SHUTTING_DOWN(0x8B),
  BAD_AUTHENTICATION_METHOD(0x8C),
  KEEP_ALIVE_TIMEOUT(0x8D),
  SESSION_TAKEN_OVER(0x8E),
  TOPIC_FILTER_INVALID(0x8F),
  TOPIC_NAME_INVALID(0x90),
  PACKET_IDENTIFIER_NOT_FOUND(0x92),
  RECEIVE_MAXIMUM_EXCEEDED(0x93),
  TOPIC_ALIAS_INVALID(0x94),
  PACKET_TOO_LARGE(0x95),
  QUOTA_EXCEEDED(0x97),
  ADMINISTRATIVE_ACTION(0x98),
  MAXIMUM_CONNECT_TIME(0xA0);

  /** Every reason code of this value or more reports a failure. */
  public static final int FIRST_FAILURE_VALUE = 0x80;

  private final int value;

  ReasonCode(int value) {
    this.value = value;
  }

  /** Returns the SUBACK reason code that grants {@code qos}. */
  public static ReasonCode fromGrantedQos(int qos) {
    return switch (qos) {
      case 0 -> SUCCESS;
      case 1 -> GRANTED_QOS_1;
      case 2 -> GRANTED_QOS_2;
      default -> throw new IllegalArgumentException("qos=" + qos + " is not 0, 1 or 2");
    };
  }

  public int getValue() {
    return value;
  }

  public boolean isFailure() {
    return value >= FIRST_FAILURE_VALUE;
  }
}
