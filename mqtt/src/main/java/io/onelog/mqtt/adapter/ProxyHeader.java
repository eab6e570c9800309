package io.onelog.mqtt.adapter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.onelog.core.HostPort;
import io.onelog.core.codec.DecodeException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The two versions of the PROXY protocol header.
 *
 * <pre>
 * 1: "PROXY" TCP4|TCP6 source destination sourcePort destinationPort CRLF, or "PROXY UNKNOWN" ... CRLF
 * 2: signature (12), version and command (1), family and transport (1), length (2),
 *    source, destination (4 or 16 each), sourcePort, destinationPort (2 each), extensions
 * </pre>
 */
final class ProxyHeader {
  private static final ByteBuffer TEXT_SIGNATURE = US_ASCII.encode("PROXY ");
  private static final ByteBuffer BINARY_SIGNATURE = US_ASCII.encode("\r\n\r\n\0\r\nQUIT\n");
  private static final int MAX_TEXT_BYTES = 107;
  private static final int BINARY_PREFIX_BYTES = 16;
  private static final int LOCAL_COMMAND = 0x20;
  private static final int PROXY_COMMAND = 0x21;
  private static final int TCP_OVER_IPV4 = 0x11;
  private static final int TCP_OVER_IPV6 = 0x21;

  private ProxyHeader() {}

  /**
   * Consumes the header at the position of {@code data}, or returns null while it is incomplete.
   *
   * @return the client, or {@code peerAddress} if the header names none, as in a health check
   * @throws DecodeException if the bytes cannot start a valid header
   */
  static @Nullable HostPort readClientAddress(ByteBuffer data, HostPort peerAddress) {
    try {
      if (matchesSignature(data, TEXT_SIGNATURE)) {
        return readText(data, peerAddress);
      }
      if (matchesSignature(data, BINARY_SIGNATURE)) {
        return readBinary(data, peerAddress);
      }
    } catch (UnknownHostException | IllegalArgumentException e) {
      throw new DecodeException("PROXY header has an invalid address or port: " + e.getMessage());
    }
    throw new DecodeException("connection does not start with a PROXY header");
  }

  private static boolean matchesSignature(ByteBuffer data, ByteBuffer signature) {
    int length = Math.min(data.remaining(), signature.remaining());
    return data.slice(data.position(), length).equals(signature.slice(0, length));
  }

  private static @Nullable HostPort readText(ByteBuffer data, HostPort peerAddress) {
    String text =
        ISO_8859_1
            .decode(data.slice(data.position(), Math.min(data.remaining(), MAX_TEXT_BYTES)))
            .toString();
    int length = text.indexOf("\r\n");
    if (length < 0 && text.length() < MAX_TEXT_BYTES) {
      return null;
    }
    if (length < 0) {
      throw new DecodeException("PROXY header exceeds maxBytes=" + MAX_TEXT_BYTES);
    }
    data.position(data.position() + length + 2);
    String[] fields = text.substring(0, length).split(" ", -1);
    if (fields[1].equals("UNKNOWN")) {
      return peerAddress;
    }
    if (fields.length != 6
        || !(fields[1].equals("TCP4") || fields[1].equals("TCP6"))
        || fields[2].contains("%")) {
      throw new DecodeException(
          "PROXY header is not TCP4 or TCP6 with two addresses and two ports");
    }
    return new HostPort(
        InetAddress.ofLiteral(fields[2]).getHostAddress(), Integer.parseInt(fields[4]));
  }

  private static @Nullable HostPort readBinary(ByteBuffer data, HostPort peerAddress)
      throws UnknownHostException {
    if (data.remaining() < BINARY_PREFIX_BYTES) {
      return null;
    }
    ByteBuffer header = data.slice().position(BINARY_SIGNATURE.remaining());
    int command = header.get() & 0xFF;
    int family = header.get() & 0xFF;
    int length = header.getChar();
    if (command != LOCAL_COMMAND && command != PROXY_COMMAND) {
      throw new DecodeException("PROXY header has unknown versionAndCommand=" + command);
    }
    if (header.remaining() < length) {
      return null;
    }
    data.position(data.position() + BINARY_PREFIX_BYTES + length);
    if (command == LOCAL_COMMAND || (family != TCP_OVER_IPV4 && family != TCP_OVER_IPV6)) {
      return peerAddress;
    }
    byte[] source = new byte[family == TCP_OVER_IPV4 ? 4 : 16];
    if (length < 2 * (source.length + Short.BYTES)) {
      throw new DecodeException("PROXY header length=" + length + " cannot hold its addresses");
    }
    header.get(source);
    return new HostPort(
        InetAddress.getByAddress(source).getHostAddress(),
        header.getChar(header.position() + source.length));
  }
}
