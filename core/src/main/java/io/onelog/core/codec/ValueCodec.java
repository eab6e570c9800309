package io.onelog.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * The encoder and decoder of one type. It is public only because {@link CodecGenerator} defines
 * subclasses in the packages of their records; other code uses {@link RecordCodec}.
 */
public abstract class ValueCodec {
  protected ValueCodec() {}

  public abstract void write(WireWriter writer, Object value);

  public abstract Object read(WireReader reader);

  /** Writes a presence byte, and {@code value} unless it is null. */
  public final void writeNullable(WireWriter writer, @Nullable Object value) {
    writer.writeBoolean(value != null);
    if (value != null) {
      write(writer, value);
    }
  }

  public final @Nullable Object readNullable(WireReader reader) {
    return reader.readBoolean() ? read(reader) : null;
  }

  /** Returns the input of an {@link AddedIn} component: {@code reader}, or the encoded default. */
  protected static WireReader selectInput(WireReader reader, int formatVersion, long defaultValue) {
    return reader.getFormatVersion() >= formatVersion
        ? reader
        : new WireReader(new WireWriter().writeVarint(defaultValue).getView());
  }
}
