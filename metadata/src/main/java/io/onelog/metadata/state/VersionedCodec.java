package io.onelog.metadata.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;

/** A {@link RecordCodec} for stored data: one byte for the format version, then the record. */
public final class VersionedCodec<T> {
  private final RecordCodec<T> codec;
  private final int oldestFormatVersion;
  private final int formatVersion;

  public VersionedCodec(Class<T> type, int formatVersion) {
    this(type, formatVersion, formatVersion);
  }

  /** Also decodes older versions, which lack the components marked with {@link AddedIn}. */
  public VersionedCodec(Class<T> type, int oldestFormatVersion, int formatVersion) {
    this.oldestFormatVersion = oldestFormatVersion;
    this.codec = RecordCodec.of(type);
    this.formatVersion = formatVersion;
  }

  public byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    writer.writeByte(formatVersion);
    codec.write(writer, value);
    return writer.toByteArray();
  }

  /** Throws {@link DecodeException} if {@code bytes} has an unsupported version. */
  public T decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int actualVersion = reader.readByte();
    if (actualVersion < oldestFormatVersion || actualVersion > formatVersion) {
      throw new DecodeException(
          "expected formatVersion=" + formatVersion + ", got " + actualVersion);
    }
    reader.setFormatVersion(actualVersion);
    return codec.read(reader);
  }
}
