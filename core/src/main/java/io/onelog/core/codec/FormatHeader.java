package io.onelog.core.codec;

/**
 * The first byte of a stored format, which selects the layout of the rest.
 *
 * <pre>
 * 0 to 127    the format's own version: the last one is that of cluster version 1
 * 128 + N     cluster version N, from 2 on
 * </pre>
 *
 * @param oldestFormatVersion the first version that is decoded
 * @param formatVersion the format's version in cluster version 1
 */
public record FormatHeader(int oldestFormatVersion, int formatVersion) {
  private static final int CLUSTER_VERSION_FLAG = 0x80;

  /** Writes the header of {@code version}, and makes {@code writer} use that version. */
  public WireWriter write(WireWriter writer, ClusterVersion version) {
    int header =
        version == ClusterVersion.OLDEST
            ? formatVersion
            : CLUSTER_VERSION_FLAG | version.getNumber();
    return writer.setClusterVersion(version).writeByte(header);
  }

  /** Reads a header and sets the versions of {@code reader}, or throws {@link DecodeException}. */
  public WireReader read(WireReader reader, VersionGate gate) {
    int header = Byte.toUnsignedInt(reader.readByte());
    boolean hasClusterVersion = header >= CLUSTER_VERSION_FLAG;
    if (!hasClusterVersion && (header < oldestFormatVersion || header > formatVersion)) {
      throw new DecodeException("expected formatVersion=" + formatVersion + ", got " + header);
    }
    reader.setFormatVersion(hasClusterVersion ? formatVersion : header);
    return reader.setClusterVersion(
        hasClusterVersion
            ? gate.acceptVersion(header - CLUSTER_VERSION_FLAG)
            : ClusterVersion.OLDEST);
  }
}
