package io.onelog.core.codec;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;

/**
 * Encodes a record, or a sealed interface of records, as its components in declaration order.
 *
 * <pre>
 * boolean, byte            1 byte
 * short, int, long         signed varint
 * double                   8 bytes
 * String, byte[]           unsigned varint length, bytes
 * ByteBuffer               as byte[]; decoded as a borrowed view of the input
 * UUID                     16 bytes
 * enum                     ordinal, so constants may only be appended
 * int[], long[], List, Set unsigned varint count, elements
 * Map                      unsigned varint count, keys and values in iteration order
 * sealed interface         the member's TypeId, the member
 * nullable component       1 byte for presence, the value if present
 * </pre>
 *
 * <p>Decoded collections are unmodifiable and keep their order. Types may not be recursive. The
 * code is {@linkplain CodecGenerator generated}, and boxes only the elements of collections.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final ValueCodec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    this.codec = ValueCodecs.forClass(type);
  }

  /** Returns the codec of {@code type}. Codecs are stateless and thread-safe. */
  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  /** Returns the {@link TypeId} of {@code type}. */
  public static int getTypeId(Class<?> type) {
    return requireNonNull(type.getAnnotation(TypeId.class), () -> type + " has no @TypeId").value();
  }

  public void write(WireWriter writer, T value) {
    codec.write(writer, value);
  }

  /** Reads one value, or throws {@link DecodeException}. */
  public T read(WireReader reader) {
    try {
      return type.cast(codec.read(reader));
    } catch (DecodeException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new DecodeException("invalid components for " + type.getName(), e);
    }
  }

  /** Returns the size of {@code value} in {@code version}. */
  public int measureBytes(T value, ClusterVersion version) {
    WireWriter writer = new WireWriter().setClusterVersion(version);
    write(writer, value);
    return writer.getSize();
  }

  /** Encodes {@code value} in the oldest cluster version, because the result states none. */
  public byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  /** Reads one value from the position of {@code bytes}, which it advances. */
  public T decode(ByteBuffer bytes) {
    return read(new WireReader(bytes));
  }

  public T decode(byte[] bytes) {
    return read(new WireReader(bytes));
  }
}
