package io.onelog.stream.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * A reusable view of a range of a borrowed buffer, or of Kafka's null bytes. It never changes the
 * buffer's position. Null bytes read as empty.
 */
public final class Slice {
  private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocate(0);

  private ByteBuffer buffer = EMPTY_BUFFER;
  private int offset;
  private int length;
  private boolean isNull = true;

  /** Views {@code length} bytes of {@code buffer} from the absolute index {@code offset}. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a barrier of the collector.
  public Slice wrap(ByteBuffer buffer, int offset, int length) {
    if (this.buffer != buffer) {
      this.buffer = buffer;
    }
    this.offset = offset;
    this.length = length;
    isNull = false;
    return this;
  }

  public Slice wrap(byte[] bytes) {
    return wrap(ByteBuffer.wrap(bytes), 0, bytes.length);
  }

  /** Views the bytes of {@code source} from index {@code start} up to index {@code end}. */
  public Slice wrap(Slice source, int start, int end) {
    return wrap(source.buffer, source.offset + start, end - start);
  }

  public Slice setNull() {
    wrap(EMPTY_BUFFER, 0, 0);
    isNull = true;
    return this;
  }

  public boolean isNull() {
    return isNull;
  }

  public int getLength() {
    return length;
  }

  public byte getByte(int index) {
    return buffer.get(offset + index);
  }

  public long getLong(int index) {
    return buffer.getLong(offset + index);
  }

  /** Returns the first index of {@code value} at or after {@code start}, or else the length. */
  public int findByte(char value, int start) {
    int index = start;
    while (index < length && getByte(index) != value) {
      index++;
    }
    return index;
  }

  /** Returns whether {@code expected} occurs at index {@code start}. */
  public boolean matchesAt(int start, byte[] expected) {
    if (expected.length > length - start) {
      return false;
    }
    for (int i = 0; i < expected.length; i++) {
      if (getByte(start + i) != expected[i]) {
        return false;
      }
    }
    return true;
  }

  public boolean hasContent(byte[] expected) {
    return !isNull && length == expected.length && matchesAt(0, expected);
  }

  /** Orders slices by length, then by content. */
  public static int compareContent(Slice left, Slice right) {
    int difference = left.length - right.length;
    for (int i = 0; difference == 0 && i < left.length; i++) {
      difference = left.getByte(i) - right.getByte(i);
    }
    return difference;
  }

  /** Appends the bytes with no length prefix. */
  public void writeTo(WireWriter target) {
    target.writeRaw(buffer, offset, length);
  }

  /** Appends a field of a Kafka record: a signed varint length, -1 for null, and the bytes. */
  public void writeFieldTo(WireWriter target) {
    writeTo(target.writeVarint(isNull ? -1 : length));
  }

  /** Returns a view of the field with which the bytes start, as {@link #writeFieldTo} writes it. */
  public Slice readFirstField() {
    ByteBuffer bytes = buffer.slice(offset, length);
    int fieldLength = (int) new WireReader(bytes).readVarint();
    return fieldLength < 0 ? new Slice() : new Slice().wrap(bytes, bytes.position(), fieldLength);
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[length];
    buffer.get(offset, bytes);
    return bytes;
  }

  /** Decodes the bytes as UTF-8, replacing malformed sequences. */
  @Override
  public String toString() {
    return new String(toByteArray(), UTF_8);
  }
}
