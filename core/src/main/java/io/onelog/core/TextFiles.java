package io.onelog.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes the text files that operators write: UTF-8, with or without a byte order mark. */
public final class TextFiles {
  private TextFiles() {}

  /** Throws for any other encoding, where replacing bytes would silently change a secret. */
  public static String decodeText(byte[] bytes) throws CharacterCodingException {
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replaceFirst("^\uFEFF", "");
  }
}
