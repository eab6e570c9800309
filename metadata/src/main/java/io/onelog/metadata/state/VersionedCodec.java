package io.onelog.metadata.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;

/** A {@link RecordCodec} for stored data: a {@link FormatHeader}, then the record. */
public final class VersionedCodec<T> {
  private final RecordCodec<T> codec;
  private final FormatHeader header;

  public VersionedCodec(Class<T> type, int formatVersion) {
    this(type, formatVersion, formatVersion);
  }

  /** Also decodes older versions, which lack the components marked with {@link AddedIn}. */
  public VersionedCodec(Class<T> type, int oldestFormatVersion, int formatVersion) {
    this.codec = RecordCodec.of(type);
    this.header = new FormatHeader(oldestFormatVersion, formatVersion);
  }

  public FormatHeader getHeader() {
    return header;
  }

  /** Encodes a format that no cluster version has changed. */
  public byte[] encode(T value) {
    return encode(value, ClusterVersion.OLDEST);
  }

  public byte[] encode(T value, ClusterVersion version) {
    WireWriter writer = header.write(new WireWriter(), version);
    codec.write(writer, value);
    return writer.toByteArray();
  }

  /** Decodes a format that no cluster version has changed, or the data of a stopped node. */
  public T decode(byte[] bytes) {
    return decode(bytes, new VersionGate());
  }

  /** Throws {@link DecodeException} if {@code bytes} has an unsupported version. */
  public T decode(byte[] bytes, VersionGate gate) {
    return codec.read(header.read(new WireReader(bytes), gate));
  }
}
