package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.function.IntFunction;

/**
 * The control characters and noncharacters of MQTT 5, section 1.5.4. A receiver may close its
 * connection when a string holds one, and is then sent the same message after every reconnect
 * (section 5.4.9). A new topic must not have one. Properties, and the topics that earlier releases
 * stored, are escaped in every packet that the server sends.
 */
public final class DisallowedCharacters {

  private static final HexFormat PERCENT_ENCODING = HexFormat.of().withPrefix("%").withUpperCase();

  private DisallowedCharacters() {}

  /** Returns whether {@code text} holds a disallowed character. */
  public static boolean containsAny(String text) {
    // At the second half of a surrogate pair this reads that surrogate, which is not disallowed.
    for (int index = 0; index < text.length(); index++) {
      if (isDisallowed(text.codePointAt(index))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code text} in UTF-8, with each disallowed character percent-encoded, or replaced with
   * {@code ?} if the string would otherwise be too long. Paho Java would reject U+FFFD as well.
   */
  public static byte[] encodeEscaped(String text) {
    return containsAny(text) ? escapeCharacters(text) : text.getBytes(UTF_8);
  }

  private static byte[] escapeCharacters(String text) {
    byte[] escaped =
        replaceCharacters(
            text,
            codePoint -> PERCENT_ENCODING.formatHex(Character.toString(codePoint).getBytes(UTF_8)));
    return escaped.length <= MqttStrings.MAX_BYTES ? escaped : replaceCharacters(text, _ -> "?");
  }

  private static byte[] replaceCharacters(String text, IntFunction<String> getReplacement) {
    StringBuilder result = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint -> {
              if (isDisallowed(codePoint)) {
                result.append(getReplacement.apply(codePoint));
              } else {
                result.appendCodePoint(codePoint);
              }
            });
    return result.toString().getBytes(UTF_8);
  }

  public static boolean isDisallowed(int codePoint) {
    return Character.isISOControl(codePoint)
        || (codePoint >= 0xFDD0 && codePoint <= 0xFDEF)
        || (codePoint & 0xFFFE) == 0xFFFE;
  }
}
