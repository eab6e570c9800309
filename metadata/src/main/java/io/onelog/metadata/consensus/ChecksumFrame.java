package io.onelog.metadata.consensus;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of a small file that is read whole. Bytes after the payload are ignored.
 *
 * <pre>
 * int32 payload length
 * int32 CRC32C of the payload
 * payload, at least 1 byte
 * </pre>
 */
public final class ChecksumFrame {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  private ChecksumFrame() {}

  public static ByteBuffer wrap(byte[] payload) {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(payload))
        .put(payload)
        .flip();
  }

  /** Returns the payload, or null if {@code frame} is truncated or damaged. */
  public static byte @Nullable [] unwrap(byte[] frame) {
    ByteBuffer buffer = ByteBuffer.wrap(frame);
    int length = frame.length < HEADER_BYTES ? 0 : buffer.getInt();
    if (length <= 0 || length > frame.length - HEADER_BYTES) {
      return null;
    }
    byte[] payload = Arrays.copyOfRange(frame, HEADER_BYTES, HEADER_BYTES + length);
    return buffer.getInt() == computeChecksum(payload) ? payload : null;
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
