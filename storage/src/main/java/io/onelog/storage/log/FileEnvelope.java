package io.onelog.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of files that are written whole: the manifest and snapshots.
 *
 * <pre>
 *  0  int32  CRC32C of everything after it
 *  4  int32  format version
 *  8         payload
 * </pre>
 */
final class FileEnvelope {
  private static final int FORMAT_VERSION = 1;
  private static final int VERSION_AT = 4;
  private static final int PAYLOAD_AT = 8;

  private FileEnvelope() {}

  static byte[] wrap(byte[] payload) {
    ByteBuffer envelope = ByteBuffer.allocate(PAYLOAD_AT + payload.length);
    envelope.putInt(VERSION_AT, FORMAT_VERSION).put(PAYLOAD_AT, payload);
    return envelope.putInt(0, computeChecksum(envelope)).array();
  }

  /**
   * Returns the payload, or null if the envelope is damaged.
   *
   * @throws IOException if it is intact but has another version, which must not pass for damage
   */
  static @Nullable ByteBuffer unwrap(ByteBuffer envelope) throws IOException {
    if (envelope.limit() < PAYLOAD_AT || envelope.getInt(0) != computeChecksum(envelope)) {
      return null;
    }
    int version = envelope.getInt(VERSION_AT);
    if (version != FORMAT_VERSION) {
      throw new IOException("storage format version=" + version + ", expected " + FORMAT_VERSION);
    }
    return envelope.slice(PAYLOAD_AT, envelope.limit() - PAYLOAD_AT);
  }

  private static int computeChecksum(ByteBuffer envelope) {
    CRC32C checksum = new CRC32C();
    checksum.update(envelope.slice(VERSION_AT, envelope.limit() - VERSION_AT));
    return (int) checksum.getValue();
  }
}
