package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.Slice;
import java.util.HexFormat;

/**
 * A bijection between record keys and their text in a topic.
 *
 * <pre>
 * null key                                             %null
 * key that is not valid text, or is itself an escape   %x and the key in lower-case hexadecimal
 * any other key                                        the key
 * </pre>
 *
 * <p>Text that only resembles an escape, such as {@code %x41} for the valid key {@code A}, is an
 * ordinary key. So every topic that a device publishes to is also the topic that it is read from.
 */
public enum KeyEncoding {
  /** The key is one topic level. One with {@link DisallowedCharacters} is not valid text. */
  LEVEL,
  /** The key is the whole topic. */
  TOPIC;

  private static final String NULL_TEXT = "%null";
  private static final String HEX_PREFIX = "%x";
  private static final byte[] NULL_BYTES = NULL_TEXT.getBytes(UTF_8);
  private static final byte[] HEX_PREFIX_BYTES = HEX_PREFIX.getBytes(UTF_8);

  /** Returns the encoding of the keys of streams with {@code template}. */
  public static KeyEncoding forTemplate(TopicTemplate template) {
    return template.isCatchAll() ? TOPIC : LEVEL;
  }

  /** Returns the key whose text is {@code text}. */
  public Slice decode(String text) {
    Slice key = new Slice().wrap(text.getBytes(UTF_8));
    decodeInPlace(key);
    return key;
  }

  /** Returns the text of {@code key}. */
  public String encode(Slice key) {
    if (key.isNull()) {
      return NULL_TEXT;
    }
    return needsEscape(key)
        ? HEX_PREFIX + HexFormat.of().formatHex(key.toByteArray())
        : key.toString();
  }

  /**
   * Returns the {@link #LEVEL} text of the key that had {@code level} as its text while control
   * characters counted as valid text.
   */
  public static String convertLegacyLevel(String level) {
    byte[] bytes = level.getBytes(UTF_8);
    Slice innermost = new Slice().wrap(bytes);
    boolean isEscape = true;
    while (isEscape && !innermost.isNull()) {
      isEscape = LEVEL.decodeInPlace(innermost);
    }
    boolean wasOrdinaryKey = !innermost.isNull() && MqttStrings.isLevel(innermost);
    return wasOrdinaryKey ? LEVEL.encode(new Slice().wrap(bytes)) : level;
  }

  /** Turns {@code text} into a view of its key, and returns whether it was an escape. */
  boolean decodeInPlace(Slice text) {
    if (text.hasContent(NULL_BYTES)) {
      text.setNull();
      return true;
    }
    if (!hasHexSyntax(text)) {
      return false;
    }
    byte[] key = HexFormat.of().parseHex(text.toString().substring(HEX_PREFIX.length()));
    if (!needsEscape(new Slice().wrap(key))) {
      return false;
    }
    text.wrap(key);
    return true;
  }

  /** Each level of the mutual recursion with {@link #decodeInPlace} halves the length. */
  private boolean needsEscape(Slice key) {
    boolean isValidText =
        this == LEVEL
            ? MqttStrings.isLevel(key) && !MqttStrings.hasDisallowedCharacter(key)
            : MqttStrings.isTopic(key);
    return !isValidText || decodeInPlace(new Slice().wrap(key, 0, key.getLength()));
  }

  private static boolean hasHexSyntax(Slice text) {
    if (text.getLength() % 2 != 0 || !text.matchesAt(0, HEX_PREFIX_BYTES)) {
      return false;
    }
    for (int i = HEX_PREFIX_BYTES.length; i < text.getLength(); i++) {
      byte digit = text.getByte(i);
      if ((digit < '0' || digit > '9') && (digit < 'a' || digit > 'f')) {
        return false;
      }
    }
    return true;
  }
}
