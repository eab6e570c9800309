package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.stream.record.Slice;

/** Tests whether bytes from a Kafka record can be sent to a device as an MQTT string. */
final class MqttStrings {
  static final int MAX_BYTES = 65_535;

  private MqttStrings() {}

  /**
   * Returns whether {@code text} is well-formed UTF-8 without U+0000 that fits its length field.
   */
  static boolean isString(Slice text) {
    if (text.isNull() || text.getLength() > MAX_BYTES) {
      return false;
    }
    boolean isAscii = true;
    for (int i = 0; i < text.getLength(); i++) {
      byte next = text.getByte(i);
      if (next == 0) {
        return false;
      }
      isAscii &= next > 0;
    }
    // Decoding replaces malformed sequences, so only well-formed input survives a round trip.
    return isAscii || text.hasContent(text.toString().getBytes(UTF_8));
  }

  /** Returns whether {@code text} is a sequence of topic levels, which may be empty. */
  static boolean isLevelSequence(Slice text) {
    return isString(text) && !contains(text, '+') && !contains(text, '#');
  }

  static boolean isLevel(Slice text) {
    return isLevelSequence(text) && !contains(text, '/');
  }

  static boolean isTopic(Slice text) {
    return text.getLength() > 0 && isLevelSequence(text);
  }

  /** Returns whether {@code text} has one of the {@link DisallowedCharacters}. */
  static boolean hasDisallowedCharacter(Slice text) {
    for (int index = 0; index < text.getLength(); index++) {
      if (text.getByte(index) < ' ' || text.getByte(index) > '~') {
        return DisallowedCharacters.containsAny(text.toString());
      }
    }
    return false;
  }

  private static boolean contains(Slice text, char value) {
    return text.findByte(value, 0) < text.getLength();
  }
}
