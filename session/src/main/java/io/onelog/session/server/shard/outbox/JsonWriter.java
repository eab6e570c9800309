package io.onelog.session.server.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes one JSON object at a time into a reused array. Every command has an event, and a general
 * generator took three times as long for it. See journal/2802-work-per-command.md.
 */
final class JsonWriter {
  private static final int MAX_NUMBER_BYTES = 20;
  private static final byte[] NULL = encodeAscii("null");

  private byte[] bytes = new byte[512];
  private int size;

  /** Returns the argument of {@link #writeName} for {@code name}, which needs no escapes. */
  static byte[] encodeName(String name) {
    return encodeAscii('"' + name + "\":");
  }

  /** Discards the contents. */
  void clear() {
    size = 0;
  }

  /** Returns the contents, which are valid until the next write. */
  ByteBuffer getView() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  JsonWriter startObject() {
    return writeByte('{');
  }

  void endObject() {
    writeByte('}');
  }

  JsonWriter writeName(byte[] encodedName) {
    return (bytes[size - 1] == '{' ? this : writeByte(',')).writeRaw(encodedName);
  }

  void writeNull() {
    writeRaw(NULL);
  }

  void writeBoolean(boolean value) {
    writeRaw(encodeAscii(Boolean.toString(value)));
  }

  void writeNumber(long value) {
    if (value < 0) {
      writeRaw(encodeAscii(Long.toString(value)));
      return;
    }
    reserve(MAX_NUMBER_BYTES);
    int end = size + 1;
    for (long bound = 10; end - size < MAX_NUMBER_BYTES - 1 && value >= bound; bound *= 10) {
      end++;
    }
    long remainder = value;
    for (int index = end - 1; index >= size; index--, remainder /= 10) {
      bytes[index] = (byte) ('0' + remainder % 10);
    }
    size = end;
  }

  /** A null {@code text} is written as null. */
  void writeString(@Nullable String text) {
    if (text == null) {
      writeNull();
      return;
    }
    writeByte('"');
    if (!tryWriteUnescaped(text)) {
      writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    }
    writeByte('"');
  }

  private boolean tryWriteUnescaped(String text) {
    reserve(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        return false;
      }
      bytes[size + index] = (byte) character;
    }
    size += text.length();
    return true;
  }

  private JsonWriter writeByte(char character) {
    reserve(1);
    bytes[size++] = (byte) character;
    return this;
  }

  private JsonWriter writeRaw(byte[] source) {
    reserve(source.length);
    System.arraycopy(source, 0, bytes, size, source.length);
    size += source.length;
    return this;
  }

  private void reserve(int length) {
    if (bytes.length - size < length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + length));
    }
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(US_ASCII);
  }
}
