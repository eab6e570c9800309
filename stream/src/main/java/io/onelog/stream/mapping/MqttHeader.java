package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;
import org.jspecify.annotations.Nullable;

/** The record headers that carry the parts of an MQTT message. Numbers are decimal text. */
enum MqttHeader {
  QOS("qos", 0),
  TOPIC("topic", 1),
  RETAIN("retain", 2),
  PAYLOAD_FORMAT("payload-format", 3),
  MESSAGE_EXPIRY("message-expiry", 4),
  CONTENT_TYPE("content-type", 5),
  RESPONSE_TOPIC("response-topic", 6),
  CORRELATION_DATA("correlation-data", 7),
  PUBLISHER("publisher", 8),
  ORIGIN("origin", 9),
  EXPIRES_AT("expires-at", 10);

  static final String RESERVED_PREFIX = "mqtt.";

  /** Precedes the name of a user property that starts with {@link #RESERVED_PREFIX}. */
  static final String ESCAPE_PREFIX = "mqtt.user.";

  static final int DEFAULT_QOS = 2;
  static final long MAX_EXPIRY_SECONDS = 0xFFFF_FFFFL;

  private static final MqttHeader[] ALL = values();

  /** The end of the year 9999. A greater value is in microseconds or nanoseconds by mistake. */
  private static final long MAX_DEADLINE_MILLIS = 253_402_300_799_999L;

  @SuppressWarnings("ImmutableEnumChecker") // The array is never changed or exposed.
  private final byte[] nameBytes;

  private final int hashSeed;

  MqttHeader(String suffix, int hashSeed) {
    this.hashSeed = hashSeed;
    nameBytes = ("mqtt." + suffix).getBytes(US_ASCII);
  }

  static @Nullable MqttHeader findByName(Slice name) {
    if (name.getLength() <= RESERVED_PREFIX.length()) {
      return null;
    }
    for (MqttHeader header : ALL) {
      if (name.hasContent(header.nameBytes)) {
        return header;
      }
    }
    return null;
  }

  /** Returns the value of unsigned decimal {@code text}, or -1 if it is not a {@code long}. */
  static long parseNumber(Slice text) {
    long number = text.getLength() == 0 ? -1 : 0;
    for (int i = 0; i < text.getLength(); i++) {
      int digit = text.getByte(i) - '0';
      if (digit < 0 || digit > 9 || number > (Long.MAX_VALUE - digit) / 10) {
        return -1;
      }
      number = number * 10 + digit;
    }
    return number;
  }

  /** Returns the number that stands for the name in the hashes of {@link OriginHeader}. */
  int getHashSeed() {
    return hashSeed;
  }

  /** Appends the name as a record field. */
  WireWriter writeName(WireWriter target) {
    return target.writeVarint(nameBytes.length).writeRaw(nameBytes);
  }

  boolean isValidValue(Slice value) {
    return switch (this) {
      case QOS -> isNumberUpTo(value, DEFAULT_QOS);
      case TOPIC -> MqttStrings.isLevelSequence(value);
      case RETAIN, PAYLOAD_FORMAT -> isNumberUpTo(value, 1);
      case MESSAGE_EXPIRY -> isNumberUpTo(value, MAX_EXPIRY_SECONDS);
      case EXPIRES_AT -> isNumberUpTo(value, MAX_DEADLINE_MILLIS);
      case CONTENT_TYPE -> MqttStrings.isString(value);
      case RESPONSE_TOPIC -> MqttStrings.isTopic(value);
      case CORRELATION_DATA -> !value.isNull() && value.getLength() <= MqttStrings.MAX_BYTES;
      case PUBLISHER -> isNumberUpTo(value, Long.MAX_VALUE);
      case ORIGIN -> true;
    };
  }

  private static boolean isNumberUpTo(Slice text, long maximum) {
    long number = parseNumber(text);
    return number >= 0 && number <= maximum;
  }
}
