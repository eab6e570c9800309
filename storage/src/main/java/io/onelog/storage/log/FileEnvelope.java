package io.onelog.storage.log;

import io.onelog.core.disk.DiskFile;
import io.onelog.storage.UnsupportedFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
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
  /** Version 1 has the same framing, and another payload in the manifest. */
  static final int MIN_VERSION = 1;

  private static final int FORMAT_VERSION = 2;
  private static final int VERSION_AT = 4;
  private static final int PAYLOAD_AT = 8;

  /** The JDK copies each read or write of a heap buffer through direct memory of the same size. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private FileEnvelope() {}

  static byte[] wrap(byte[] payload) {
    return ByteBuffer.allocate(PAYLOAD_AT + payload.length)
        .put(createHeader(List.of(payload)))
        .put(payload)
        .array();
  }

  /** Writes the envelope of the concatenated {@code parts} without copying them on the heap. */
  static void writeFile(DiskFile file, List<byte[]> parts) throws IOException {
    file.write(createHeader(parts), 0);
    long position = PAYLOAD_AT;
    for (byte[] part : parts) {
      for (long start = 0; start < part.length; start += MAX_TRANSFER_BYTES) {
        file.write(sliceTransfer(part, (int) start), position + start);
      }
      position += part.length;
    }
  }

  /**
   * Fails if {@code file} is intact and has a newer version. Otherwise it reads only the header.
   */
  static void checkVersion(String path, DiskFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(PAYLOAD_AT);
    if (file.read(header, 0) == PAYLOAD_AT && getVersion(header) > FORMAT_VERSION) {
      readPayload(path, file);
    }
  }

  /** As {@link #unwrap} for the contents of {@code file}, of which it allocates one copy. */
  static byte @Nullable [] readPayload(String path, DiskFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(PAYLOAD_AT);
    if (file.read(header, 0) < PAYLOAD_AT) {
      return null;
    }
    byte[] payload = new byte[Math.toIntExact(file.getSize() - PAYLOAD_AT)];
    for (long start = 0; start < payload.length; start += MAX_TRANSFER_BYTES) {
      file.read(sliceTransfer(payload, (int) start), PAYLOAD_AT + start);
    }
    return isIntact(path, header, ByteBuffer.wrap(payload)) ? payload : null;
  }

  /**
   * Returns the payload, or null if the envelope is damaged.
   *
   * @throws UnsupportedFormatException if it is intact but has another version
   */
  static @Nullable ByteBuffer unwrap(String path, ByteBuffer envelope) throws IOException {
    if (envelope.limit() < PAYLOAD_AT) {
      return null;
    }
    ByteBuffer payload = envelope.slice(PAYLOAD_AT, envelope.limit() - PAYLOAD_AT);
    return isIntact(path, envelope, payload.duplicate()) ? payload : null;
  }

  /** Returns the format version of an intact {@code envelope}. */
  static int getVersion(ByteBuffer envelope) {
    return envelope.getInt(VERSION_AT);
  }

  private static ByteBuffer sliceTransfer(byte[] bytes, int start) {
    return ByteBuffer.wrap(bytes).slice(start, Math.min(MAX_TRANSFER_BYTES, bytes.length - start));
  }

  private static ByteBuffer createHeader(List<byte[]> parts) {
    ByteBuffer header = ByteBuffer.allocate(PAYLOAD_AT).putInt(VERSION_AT, FORMAT_VERSION);
    return header.putInt(0, computeChecksum(header, parts.stream().map(ByteBuffer::wrap).toList()));
  }

  private static boolean isIntact(String path, ByteBuffer header, ByteBuffer payload)
      throws IOException {
    if (header.getInt(0) != computeChecksum(header, List.of(payload))) {
      return false;
    }
    int version = header.getInt(VERSION_AT);
    if (version < MIN_VERSION || version > FORMAT_VERSION) {
      throw new UnsupportedFormatException(path, version, FORMAT_VERSION);
    }
    return true;
  }

  /** Consumes {@code parts}. */
  private static int computeChecksum(ByteBuffer header, List<ByteBuffer> parts) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(VERSION_AT, PAYLOAD_AT - VERSION_AT));
    parts.forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
