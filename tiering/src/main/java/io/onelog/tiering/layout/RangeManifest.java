package io.onelog.tiering.layout;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.remote.RemoteRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The contents of a manifest object.
 *
 * <pre>
 * int8   format version
 * bytes  this record
 * int32  CRC32C of all the above
 * </pre>
 */
@Since(ClusterVersion.V3)
public record RangeManifest(ShardDirectory directory, List<RemoteRange> ranges) {
  private static final byte FORMAT_VERSION = 1;
  private static final RecordCodec<RangeManifest> CODEC = RecordCodec.of(RangeManifest.class);

  /** Decodes {@code object}, or throws {@link DecodeException}. */
  public static RangeManifest decode(byte[] object) {
    int length = object.length - Integer.BYTES;
    if (length < 1
        || computeChecksum(ByteBuffer.wrap(object, 0, length))
            != ByteBuffer.wrap(object).getInt(length)) {
      throw new DecodeException("the manifest of length=" + object.length + " fails its checksum");
    }
    if (object[0] != FORMAT_VERSION) {
      throw new DecodeException("unsupported manifest version=" + object[0]);
    }
    return CODEC.read(
        new WireReader(ByteBuffer.wrap(object, 1, length - 1))
            .setClusterVersion(ClusterVersion.V3));
  }

  public byte[] encode() {
    WireWriter output =
        new WireWriter().setClusterVersion(ClusterVersion.V3).writeByte(FORMAT_VERSION);
    CODEC.write(output, this);
    return output.writeInt(computeChecksum(output.getView())).toByteArray();
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
