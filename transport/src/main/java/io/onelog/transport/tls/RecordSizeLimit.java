package io.onelog.transport.tls;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Finds the record size that a ClientHello asks for. BoringSSL ignores both extensions, but a
 * device with a small receive buffer closes the connection at a larger record all the same.
 */
final class RecordSizeLimit {
  /** The record header, the handshake header, the version and the random. */
  private static final int SESSION_ID_OFFSET = 5 + 4 + 2 + 32;

  /** RFC 6066: the codes 1 to 4 stand for 512 to 4,096 bytes. */
  private static final int MAX_FRAGMENT_LENGTH = 1;

  /** RFC 8449: at least 64, and in TLS 1.3 it includes one byte of content type. */
  private static final int RECORD_SIZE_LIMIT = 28;

  private static final int MIN_RECORD_SIZE_LIMIT = 64;

  private RecordSizeLimit() {}

  /** Returns the most plaintext per record for a client whose first records are {@code records}. */
  static int parseClientHello(byte[] records) {
    try {
      ByteBuffer hello = ByteBuffer.wrap(records);
      readSlice(hello, SESSION_ID_OFFSET);
      // The session id, the cipher suites and the compression methods.
      readSlice(hello, Byte.toUnsignedInt(hello.get()));
      readSlice(hello, hello.getChar());
      readSlice(hello, Byte.toUnsignedInt(hello.get()));
      return parseExtensions(readSlice(hello, hello.getChar()));
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      // BoringSSL refuses a malformed ClientHello, and joins one that spans records.
      return TlsSession.MAX_PLAINTEXT_BYTES;
    }
  }

  private static int parseExtensions(ByteBuffer extensions) {
    int maxBytes = TlsSession.MAX_PLAINTEXT_BYTES;
    while (extensions.hasRemaining()) {
      int type = extensions.getChar();
      ByteBuffer value = readSlice(extensions, extensions.getChar());
      if (type == MAX_FRAGMENT_LENGTH) {
        maxBytes = Math.min(maxBytes, 256 << Math.clamp(value.get(), 1, 4));
      } else if (type == RECORD_SIZE_LIMIT) {
        maxBytes = Math.min(maxBytes, Math.max(MIN_RECORD_SIZE_LIMIT, value.getChar()) - 1);
      }
    }
    return maxBytes;
  }

  private static ByteBuffer readSlice(ByteBuffer input, int length) {
    ByteBuffer slice = input.slice(input.position(), length);
    input.position(input.position() + length);
    return slice;
  }
}
