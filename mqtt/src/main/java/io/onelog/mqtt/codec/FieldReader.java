package io.onelog.mqtt.codec;

import static io.onelog.mqtt.codec.ProtocolViolationException.createMalformed;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * A reusable, bounds-checked cursor over the fields of one packet. It never moves the position of
 * the buffer, and checks each length against the packet before it allocates.
 */
final class FieldReader {
  private static final int LENGTH_PREFIX_BYTES = 2;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int index;
  private int endIndex;
  private int headerByte;

  /** Points the cursor behind the fixed header of the packet at the position of {@code packet}. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a barrier of the collector.
  void wrap(ByteBuffer packet, int packetBytes) {
    if (buffer != packet) {
      buffer = packet;
    }
    index = packet.position();
    endIndex = index + packetBytes;
    headerByte = readByte();
    // MQTT 3.1.1 allows padding in the remaining length, which FixedHeader has already checked.
    int lengthByte;
    do {
      lengthByte = readByte();
    } while (lengthByte > 0x7F);
  }

  ByteBuffer getBuffer() {
    return buffer;
  }

  int getHeaderByte() {
    return headerByte;
  }

  int getIndex() {
    return index;
  }

  int getRemainingBytes() {
    return endIndex - index;
  }

  boolean hasRemaining() {
    return index < endIndex;
  }

  void requireEnd() {
    if (hasRemaining()) {
      throw createMalformed(getRemainingBytes() + " bytes follow the last field");
    }
  }

  int readByte() {
    return buffer.get(advance(1)) & 0xFF;
  }

  int readShort() {
    return buffer.getShort(advance(2)) & 0xFFFF;
  }

  long readInt() {
    return buffer.getInt(advance(4)) & 0xFFFF_FFFFL;
  }

  int readPacketId() {
    int packetId = readShort();
    if (packetId == 0) {
      throw ProtocolViolationException.createProtocolError("packet identifier is 0");
    }
    return packetId;
  }

  int readVarint() {
    int value = 0;
    for (int i = 0; i < FixedHeader.MAX_VARINT_BYTES; i++) {
      int nextByte = readByte();
      value |= (nextByte & 0x7F) << (7 * i);
      if (nextByte <= 0x7F) {
        if (FixedHeader.measureVarint(value) != i + 1) {
          throw createMalformed("variable byte integer " + value + " is padded");
        }
        return value;
      }
    }
    throw createMalformed("variable byte integer exceeds 4 bytes");
  }

  /** Skips length-prefixed binary data and returns the index of its first byte. */
  int skipBinary() {
    return advance(readShort());
  }

  /** Validates and skips a length-prefixed string, and returns the index of its first byte. */
  int skipString() {
    int start = skipBinary();
    if (!Utf8.isValid(buffer, start, index - start)) {
      throw createMalformed("string is not well-formed UTF-8 or contains U+0000");
    }
    return start;
  }

  byte[] readBinary() {
    return getBinaryAt(skipBinary());
  }

  String readString() {
    return getStringAt(skipString());
  }

  /** Copies the field for which {@link #skipBinary} returned {@code start}. */
  byte[] getBinaryAt(int start) {
    byte[] bytes = new byte[getLengthAt(start)];
    buffer.get(start, bytes);
    return bytes;
  }

  /** Decodes the field for which {@link #skipString} returned {@code start}. */
  String getStringAt(int start) {
    return new String(getBinaryAt(start), UTF_8);
  }

  /** Returns the length of the string or binary field whose content begins at {@code start}. */
  int getLengthAt(int start) {
    return buffer.getShort(start - LENGTH_PREFIX_BYTES) & 0xFFFF;
  }

  private int advance(int byteCount) {
    if (byteCount > endIndex - index) {
      throw createMalformed(
          "field of " + byteCount + " bytes exceeds the remaining " + getRemainingBytes());
    }
    int start = index;
    index += byteCount;
    return start;
  }
}
