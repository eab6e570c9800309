package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a ClientHello says that BoringSSL does not act on.
 *
 * @param maxRecordBytes the most plaintext per record. BoringSSL ignores both extensions that limit
 *     it, but a device with a small receive buffer closes the connection at a larger record all the
 *     same.
 * @param isChromiumWebSocket whether it has GREASE, Encrypted Client Hello, and ALPN with only
 *     {@code http/1.1}. Chromium cancels a WebSocket whose server asks for a certificate. ALPN
 *     alone would also match libraries that log in with one.
 * @param groupNames see {@link KeyExchangeGroups#selectGroups}
 */
record ClientHello(int maxRecordBytes, boolean isChromiumWebSocket, List<String> groupNames) {
  static final ClientHello DEFAULT =
      new ClientHello(TlsSession.MAX_PLAINTEXT_BYTES, false, KeyExchangeGroups.ALL_NAMES);

  /** The record header, the handshake header, the version and the random. */
  private static final int SESSION_ID_OFFSET = 5 + 4 + 2 + 32;

  /** RFC 6066: the codes 1 to 4 stand for 512 to 4,096 bytes. */
  private static final int MAX_FRAGMENT_LENGTH = 1;

  /** RFC 8449: at least 64, and in TLS 1.3 it includes one byte of content type. */
  private static final int RECORD_SIZE_LIMIT = 28;

  private static final int MIN_RECORD_SIZE_LIMIT = 64;

  private static final int SUPPORTED_GROUPS = 10;
  private static final int KEY_SHARE = 51;
  private static final int MAX_GROUP_COUNT = 64;
  private static final int ALPN = 16;
  private static final byte[] ALPN_HTTP_1_1 = "\0\011\010http/1.1".getBytes(US_ASCII);
  private static final int ENCRYPTED_CLIENT_HELLO = 0xFE0D;

  /** RFC 8701: the reserved values are 0x0A0A, 0x1A1A and so on. */
  private static final int GREASE_MASK = 0x0F0F;

  private static final int GREASE_BITS = 0x0A0A;

  /** Parses a client's first {@code records}. */
  static ClientHello parse(byte[] records) {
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
      return DEFAULT;
    }
  }

  private static ClientHello parseExtensions(ByteBuffer extensions) {
    int maxBytes = TlsSession.MAX_PLAINTEXT_BYTES;
    boolean hasGrease = false;
    boolean hasEncryptedHello = false;
    boolean offersOnlyHttp = false;
    List<Integer> supportedCodes = List.of();
    List<Integer> keyShareCodes = List.of();
    while (extensions.hasRemaining()) {
      int type = extensions.getChar();
      ByteBuffer value = readSlice(extensions, extensions.getChar());
      hasGrease |= (type & GREASE_MASK) == GREASE_BITS;
      hasEncryptedHello |= type == ENCRYPTED_CLIENT_HELLO;
      offersOnlyHttp |= type == ALPN && value.equals(ByteBuffer.wrap(ALPN_HTTP_1_1));
      switch (type) {
        case MAX_FRAGMENT_LENGTH ->
            maxBytes = Math.min(maxBytes, 256 << Math.clamp(value.get(), 1, 4));
        case RECORD_SIZE_LIMIT ->
            maxBytes = Math.min(maxBytes, Math.max(MIN_RECORD_SIZE_LIMIT, value.getChar()) - 1);
        case SUPPORTED_GROUPS -> supportedCodes = readGroupCodes(value, false);
        case KEY_SHARE -> keyShareCodes = readGroupCodes(value, true);
        default -> {}
      }
    }
    return new ClientHello(
        maxBytes,
        hasGrease && hasEncryptedHello && offersOnlyHttp,
        KeyExchangeGroups.selectGroups(supportedCodes, keyShareCodes));
  }

  private static List<Integer> readGroupCodes(ByteBuffer extension, boolean hasKeys) {
    ByteBuffer entries = readSlice(extension, extension.getChar());
    List<Integer> codes = new ArrayList<>();
    while (entries.hasRemaining() && codes.size() < MAX_GROUP_COUNT) {
      codes.add((int) entries.getChar());
      if (hasKeys) {
        readSlice(entries, entries.getChar());
      }
    }
    return codes;
  }

  private static ByteBuffer readSlice(ByteBuffer input, int length) {
    ByteBuffer slice = input.slice(input.position(), length);
    input.position(input.position() + length);
    return slice;
  }
}
