package io.onelog.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Reads what a {@link WireWriter} wrote, advancing the buffer's position. Truncated input throws
 * {@link DecodeException}, and nothing is allocated for a length that the input cannot hold.
 */
public final class WireReader {
  private final ByteBuffer buffer;
  private int formatVersion = Integer.MAX_VALUE;
  private ClusterVersion clusterVersion = ClusterVersion.OLDEST;

  public WireReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public WireReader(byte[] bytes) {
    this(ByteBuffer.wrap(bytes));
  }

  /** Returns the version of the stored format that is being read; by default the latest. */
  public int getFormatVersion() {
    return formatVersion;
  }

  public void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  /** Returns the version that the input has stated; by default the oldest. */
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  public WireReader setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
    return this;
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  /** Returns the underlying buffer, positioned at the next unread byte. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  private ByteBuffer require(long length) {
    if (length < 0 || length > buffer.remaining()) {
      throw createLengthException(length);
    }
    return buffer;
  }

  /** Is a separate method to keep {@link #require} within the JIT compiler's inlining limit. */
  private DecodeException createLengthException(long length) {
    return new DecodeException(
        "length=" + length + " is outside remainingBytes=" + buffer.remaining());
  }

  public byte readByte() {
    return require(Byte.BYTES).get();
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readUnsignedShort() {
    return Short.toUnsignedInt(require(Short.BYTES).getShort());
  }

  public int readInt() {
    return require(Integer.BYTES).getInt();
  }

  public long readLong() {
    return require(Long.BYTES).getLong();
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  public long readUnsignedVarint() {
    int index = buffer.position();
    if (buffer.limit() - index >= Long.BYTES) {
      long bytes = Long.reverseBytes(buffer.getLong(index));
      long endBits = ~bytes & WireWriter.CONTINUATION_BITS;
      if (endBits != 0) {
        buffer.position(index + Long.numberOfTrailingZeros(endBits) / Byte.SIZE + 1);
        // Drops the bytes after the first end bit, and joins neighboring groups three times.
        long groups = bytes & (endBits ^ (endBits - 1));
        groups = (groups & 0x007F007F_007F007FL) | ((groups & 0x7F007F00_7F007F00L) >>> 1);
        groups = (groups & 0x00003FFF_00003FFFL) | ((groups & 0x3FFF0000_3FFF0000L) >>> 2);
        return (groups & 0xFFFFFFFL) | ((groups & 0x0FFFFFFF_00000000L) >>> 4);
      }
    }
    return readVarintByBytes();
  }

  private long readVarintByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new DecodeException("varint is longer than 10 bytes");
  }

  public long readVarint() {
    long zigZag = readUnsignedVarint();
    return (zigZag >>> 1) ^ -(zigZag & 1);
  }

  /** Reads a signed varint that must fit an {@code int}. */
  public int readIntVarint() {
    long value = readVarint();
    if (value != (int) value) {
      throw new DecodeException("varint value=" + value + " does not fit 32 bits");
    }
    return (int) value;
  }

  public int[] readIntVarints() {
    int[] values = new int[readLength()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readIntVarint();
    }
    return values;
  }

  public long[] readVarints() {
    long[] values = new long[readLength()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readVarint();
    }
    return values;
  }

  /** Reads an unsigned varint count of bytes, or of elements that take at least one byte each. */
  public int readLength() {
    long length = readUnsignedVarint();
    require(length);
    return (int) length;
  }

  /** Advances past {@code length} bytes and returns the index of the first. */
  public int skip(int length) {
    int index = require(length).position();
    buffer.position(index + length);
    return index;
  }

  /** Returns the next {@code length} bytes as a view of the input. */
  public ByteBuffer readSlice(int length) {
    return buffer.slice(skip(length), length);
  }

  /** Returns length-prefixed bytes as a view of the input. */
  public ByteBuffer readSlice() {
    return readSlice(readLength());
  }

  /** Returns a copy of the next {@code length} bytes. */
  public byte[] readBytes(int length) {
    require(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** Returns a copy of length-prefixed bytes. */
  public byte[] readBytes() {
    return readBytes(readLength());
  }

  public String readString() {
    int length = readLength();
    return buffer.hasArray()
        ? new String(buffer.array(), buffer.arrayOffset() + skip(length), length, UTF_8)
        : new String(readBytes(length), UTF_8);
  }
}
