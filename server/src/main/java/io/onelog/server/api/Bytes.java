package io.onelog.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Bytes in JSON: {@code {"text": ...}} if they are UTF-8, and otherwise {@code {"base64": ...}}.
 * JSON writes a control character as six bytes, so a large value with many of them is in Base64
 * too.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Bytes(@Nullable String text, @Nullable String base64) {
  private static final int MAX_ESCAPED_BYTES = 64 << 10;

  public Bytes {
    if ((text == null) == (base64 == null)) {
      throw new IllegalArgumentException("bytes need exactly one of the fields text and base64");
    }
    if (base64 != null) {
      base64 = Base64.getEncoder().encodeToString(Base64.getDecoder().decode(base64));
    }
  }

  public static Bytes encodeBytes(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    // Decoding replaces malformed sequences, so only well-formed input survives a round trip.
    return Arrays.equals(text.getBytes(UTF_8), bytes) && !isMostlyEscaped(bytes)
        ? new Bytes(text, null)
        : new Bytes(null, Base64.getEncoder().encodeToString(bytes));
  }

  /** Returns whether the escapes would more than double a large value. */
  private static boolean isMostlyEscaped(byte[] bytes) {
    if (bytes.length <= MAX_ESCAPED_BYTES) {
      return false;
    }
    int controlCount = 0;
    for (byte next : bytes) {
      controlCount += next >= 0 && next < ' ' && "\t\n\r".indexOf(next) < 0 ? 1 : 0;
    }
    return controlCount > bytes.length / 5;
  }

  public byte[] decodeBytes() {
    return text != null ? text.getBytes(UTF_8) : Base64.getDecoder().decode(base64);
  }
}
