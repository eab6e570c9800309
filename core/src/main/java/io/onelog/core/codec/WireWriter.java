package io.onelog.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable, big-endian output buffer. Varints are base 128, least significant group
 * first; signed ones are zigzag-encoded, as in Kafka records.
 */
public final class WireWriter {
  /** The bit of each varint byte that is set if another byte follows. */
  static final long CONTINUATION_BITS = 0x80808080_80808080L;

  private static final VarHandle LITTLE_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int DEFAULT_CAPACITY = 256;
  private static final int MAX_VARINT_BYTES = 10;

  /**
   * A larger buffer is freed once it has held no more than this {@link #MAX_SMALL_USES} times in a
   * row.
   */
  private static final int MAX_IDLE_CAPACITY = 4 << 20;

  private static final int MAX_SMALL_USES = 32;

  private ByteBuffer buffer;

  /** The array of {@code buffer}. Writing to it avoids the buffer's checks for each byte. */
  private byte[] array;

  private int smallUseCount;
  private ClusterVersion clusterVersion = ClusterVersion.OLDEST;
  private @Nullable WireWriter omittedOutput;

  public WireWriter() {
    this(DEFAULT_CAPACITY);
  }

  public WireWriter(int initialCapacity) {
    setBuffer(ByteBuffer.allocate(initialCapacity));
  }

  /** Returns the number of bytes that {@link #writeUnsignedVarint} writes for {@code value}. */
  public static int getUnsignedVarintSize(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  /** Returns the number of bytes that {@link #writeVarint} writes for {@code value}. */
  public static int getVarintSize(long value) {
    return getUnsignedVarintSize(encodeZigZag(value));
  }

  private static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  /** Returns the version whose formats are written; by default the oldest. */
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  /** The output must state {@code version}, as {@link FormatHeader} does. It outlasts a clear. */
  public WireWriter setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
    return this;
  }

  /** Throws {@link InactiveVersionException} if {@code feature} cannot be written yet. */
  public WireWriter requireVersion(ClusterVersion version, String feature) {
    if (!clusterVersion.isAtLeast(version)) {
      throw new InactiveVersionException(feature, version, clusterVersion);
    }
    return this;
  }

  /** Returns the buffer for a component that this writer's version lacks. */
  WireWriter getOmittedOutput() {
    if (omittedOutput == null) {
      omittedOutput = new WireWriter(MAX_VARINT_BYTES);
    }
    return omittedOutput.setClusterVersion(clusterVersion);
  }

  boolean hasOnlyZeros() {
    for (int index = 0; index < getSize(); index++) {
      if (array[index] != 0) {
        return false;
      }
    }
    return true;
  }

  public int getSize() {
    return buffer.position();
  }

  /** Discards everything after the first {@code size} bytes. */
  public void truncate(int size) {
    buffer.position(size);
  }

  /** Discards the contents. It keeps the capacity, unless a rare large message has caused it. */
  public WireWriter clear() {
    if (buffer.capacity() > MAX_IDLE_CAPACITY) {
      smallUseCount = buffer.position() > MAX_IDLE_CAPACITY ? 0 : smallUseCount + 1;
      if (smallUseCount == MAX_SMALL_USES) {
        smallUseCount = 0;
        setBuffer(ByteBuffer.allocate(DEFAULT_CAPACITY));
      }
    }
    buffer.clear();
    return this;
  }

  /** Returns a writable view of the contents, valid until the next write. */
  public ByteBuffer getView() {
    return buffer.slice(0, buffer.position());
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, buffer.position());
  }

  /**
   * Ensures room for {@code length} more bytes and returns the underlying buffer, valid until the
   * next write. Relative puts on it append; absolute puts patch earlier bytes.
   */
  public ByteBuffer reserve(int length) {
    if (buffer.limit() - buffer.position() < length) {
      growBuffer(length);
    }
    return buffer;
  }

  private void growBuffer(int length) {
    int capacity = Math.max(Math.addExact(buffer.position(), length), 2 * buffer.capacity());
    setBuffer(ByteBuffer.allocate(capacity).put(buffer.flip()));
  }

  private void setBuffer(ByteBuffer buffer) {
    this.buffer = buffer;
    array = buffer.array();
  }

  public WireWriter writeByte(int value) {
    reserve(Byte.BYTES).put((byte) value);
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeShort(int value) {
    reserve(Short.BYTES).putShort((short) value);
    return this;
  }

  public WireWriter writeInt(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  public WireWriter writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
  }

  public WireWriter writeDouble(double value) {
    return writeLong(Double.doubleToLongBits(value));
  }

  public WireWriter writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  /** Has no branch on the length below 9 bytes, which the CPU would often mispredict. */
  public WireWriter writeUnsignedVarint(long value) {
    ByteBuffer target = reserve(MAX_VARINT_BYTES);
    int index = target.position();
    int size = getUnsignedVarintSize(value);
    // Spreads the low 56 bits over 8 bytes, by halving the groups three times.
    long groups = (value & 0xFFFFFFFL) | ((value << 4) & 0x0FFFFFFF_00000000L);
    groups = (groups & 0x00003FFF_00003FFFL) | ((groups << 2) & 0x3FFF0000_3FFF0000L);
    groups = (groups & 0x007F007F_007F007FL) | ((groups << 1) & 0x7F007F00_7F007F00L);
    if (size <= Long.BYTES) {
      long lastByteBit = 1L << (Byte.SIZE * (size - 1));
      LITTLE_ENDIAN_LONGS.set(array, index, groups | (CONTINUATION_BITS & (lastByteBit - 1)));
    } else {
      LITTLE_ENDIAN_LONGS.set(array, index, groups | CONTINUATION_BITS);
      // Bit 63 is both the continuation bit of the ninth byte and the value of the tenth.
      array[index + 8] = (byte) (value >>> 56);
      array[index + 9] = 1;
    }
    target.position(index + size);
    return this;
  }

  public WireWriter writeVarint(long value) {
    return writeUnsignedVarint(encodeZigZag(value));
  }

  /** Appends an unsigned varint count and a signed varint for each of {@code values}. */
  public WireWriter writeVarints(int[] values) {
    writeUnsignedVarint(values.length);
    for (int value : values) {
      writeVarint(value);
    }
    return this;
  }

  /** Appends an unsigned varint count and a signed varint for each of {@code values}. */
  public WireWriter writeVarints(long[] values) {
    writeUnsignedVarint(values.length);
    for (long value : values) {
      writeVarint(value);
    }
    return this;
  }

  /** Appends {@code bytes} with no length prefix. */
  public WireWriter writeRaw(byte[] bytes) {
    ByteBuffer target = reserve(bytes.length);
    int position = target.position();
    System.arraycopy(bytes, 0, array, position, bytes.length);
    target.position(position + bytes.length);
    return this;
  }

  /** Appends the remaining bytes of {@code source} with no length prefix, leaving its position. */
  public WireWriter writeRaw(ByteBuffer source) {
    return writeRaw(source, source.position(), source.remaining());
  }

  /** Appends {@code length} bytes of {@code source} from {@code index} with no length prefix. */
  public WireWriter writeRaw(ByteBuffer source, int index, int length) {
    ByteBuffer target = reserve(length);
    int position = target.position();
    source.get(index, array, position, length);
    target.position(position + length);
    return this;
  }

  /** Appends an unsigned varint length and {@code bytes}. */
  public WireWriter writeBytes(byte[] bytes) {
    return writeUnsignedVarint(bytes.length).writeRaw(bytes);
  }

  /**
   * Appends an unsigned varint length and the remaining bytes of {@code source}, leaving its
   * position.
   */
  public WireWriter writeBytes(ByteBuffer source) {
    return writeUnsignedVarint(source.remaining()).writeRaw(source);
  }

  public WireWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }
}
