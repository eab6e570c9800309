package io.onelog.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * The encoder and decoder of one type. It is public only because {@link CodecGenerator} defines
 * subclasses in the packages of their records; other code uses {@link RecordCodec}.
 */
public abstract class ValueCodec {
  /** The encoding of every default value. That of a UUID is the longest. */
  private static final byte[] ZEROS = new byte[2 * Long.BYTES];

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

  /** Returns the input of the value that {@link FollowsRemoved} skips, or zeros if it is absent. */
  protected static WireReader selectRemovedInput(
      WireReader reader, int firstVersion, int lastVersion) {
    int version = reader.getFormatVersion();
    return version >= firstVersion && version <= lastVersion ? reader : new WireReader(ZEROS);
  }

  /** Returns the input of a {@link Since} component: {@code reader}, or the encoded default. */
  protected static WireReader selectInput(WireReader reader, ClusterVersion since) {
    return reader.getClusterVersion().isAtLeast(since) ? reader : new WireReader(ZEROS);
  }

  /** Returns the output of a {@link Since} component. {@link #checkOmission} must follow. */
  protected static WireWriter selectOutput(WireWriter writer, ClusterVersion since) {
    return writer.getClusterVersion().isAtLeast(since) ? writer : writer.getOmittedOutput().clear();
  }

  /** Throws if the component {@code name} was omitted although it is not the default. */
  protected static void checkOmission(WireWriter writer, ClusterVersion since, String name) {
    if (!writer.getClusterVersion().isAtLeast(since) && !writer.getOmittedOutput().hasOnlyZeros()) {
      writer.requireVersion(since, name);
    }
  }
}
