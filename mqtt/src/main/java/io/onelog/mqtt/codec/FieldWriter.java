package io.onelog.mqtt.codec;

import io.onelog.stream.mapping.DisallowedCharacters;
import java.nio.ByteBuffer;

/** A reusable, growing buffer to which MQTT fields are appended. */
final class FieldWriter {
  private static final int INITIAL_CAPACITY_BYTES = 256;

  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES);

  FieldWriter reset() {
    buffer.clear();
    return this;
  }

  int getSizeBytes() {
    return buffer.position();
  }

  /** Returns the bytes written, which stay valid until the next {@link #reset}. */
  ByteBuffer finish() {
    return buffer.flip();
  }

  FieldWriter writeByte(int value) {
    reserve(1).put((byte) value);
    return this;
  }

  FieldWriter writeShort(int value) {
    reserve(2).putShort((short) value);
    return this;
  }

  FieldWriter writeVarint(int value) {
    int remainder = value;
    while (remainder > 0x7F) {
      writeByte(remainder | 0x80);
      remainder >>>= 7;
    }
    return writeByte(remainder);
  }

  FieldWriter writeAll(FieldWriter source) {
    reserve(source.getSizeBytes()).put(source.buffer.array(), 0, source.getSizeBytes());
    return this;
  }

  FieldWriter writeBinary(byte[] value) {
    writeShort(value.length).reserve(value.length).put(value);
    return this;
  }

  FieldWriter writeString(String value) {
    return writeBinary(DisallowedCharacters.encodeEscaped(value));
  }

  FieldWriter writeProperty(Property property, long value) {
    writeByte(property.getId());
    return switch (property.getType()) {
      case BOOLEAN -> writeByte((int) value);
      case SHORT -> writeShort((int) value);
      case INT -> writeShort((int) (value >>> 16)).writeShort((int) value);
      case VARINT -> writeVarint((int) value);
      case STRING, BINARY, STRING_PAIR ->
          throw new IllegalArgumentException("property=" + property + " is not a number");
    };
  }

  FieldWriter writeProperty(Property property, String value) {
    return writeByte(property.getId()).writeString(value);
  }

  /** Appends the content of {@code section} behind its length as a variable byte integer. */
  FieldWriter writeSection(FieldWriter section) {
    return writeVarint(section.getSizeBytes()).writeAll(section);
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(buffer.capacity() * 2, buffer.position() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
