package io.onelog.mqtt.adapter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.onelog.core.codec.DecodeException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP exchange that opens a WebSocket with the subprotocol {@code mqtt}, or MQTT 3.1's {@code
 * mqttv3.1} (RFC 6455, section 4.2).
 */
final class WebSocketHandshake {
  static final String REFUSAL =
      "HTTP/1.1 400 Bad Request\r\nSec-WebSocket-Version: 13\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

  private static final int MAX_REQUEST_BYTES = 8 << 10;
  private static final int END_OF_HEADERS = 0x0D0A_0D0A;
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  private static final Pattern KEY = Pattern.compile("[A-Za-z0-9+/]{22}==");

  private WebSocketHandshake() {}

  /**
   * Consumes the request at the position of {@code data} and returns the response, or returns null
   * while the request is incomplete. Any path is accepted.
   *
   * @throws DecodeException if the request must get the {@link #REFUSAL}
   */
  static @Nullable String answerRequest(ByteBuffer data) {
    int availableBytes = Math.min(data.remaining(), MAX_REQUEST_BYTES);
    for (int length = 0; length + Integer.BYTES <= availableBytes; length++) {
      if (data.getInt(data.position() + length) == END_OF_HEADERS) {
        String request = ISO_8859_1.decode(data.slice(data.position(), length)).toString();
        data.position(data.position() + length + Integer.BYTES);
        return createResponse(request.split("\r\n", -1));
      }
    }
    if (availableBytes == MAX_REQUEST_BYTES) {
      throw new DecodeException("HTTP request exceeds maxBytes=" + MAX_REQUEST_BYTES);
    }
    return null;
  }

  private static String createResponse(String[] lines) {
    List<String> keys = listValues(lines, "Sec-WebSocket-Key");
    boolean isUpgrade =
        lines[0].startsWith("GET ")
            && lines[0].endsWith(" HTTP/1.1")
            && listValues(lines, "Upgrade").stream().anyMatch("websocket"::equalsIgnoreCase)
            && listValues(lines, "Connection").stream().anyMatch("upgrade"::equalsIgnoreCase)
            && listValues(lines, "Sec-WebSocket-Version").contains("13")
            && keys.size() == 1
            && KEY.matcher(keys.getFirst()).matches();
    List<String> subprotocols = listValues(lines, "Sec-WebSocket-Protocol");
    String subprotocol = subprotocols.contains("mqtt") ? "mqtt" : "mqttv3.1";
    if (!isUpgrade || !subprotocols.contains(subprotocol)) {
      throw new DecodeException(
          "HTTP request is not a WebSocket upgrade with the subprotocol mqtt");
    }
    return "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Protocol: "
        + subprotocol
        + "\r\nSec-WebSocket-Accept: "
        + hashKey(keys.getFirst())
        + "\r\n\r\n";
  }

  /** Returns the comma-separated values of every header called {@code name}. */
  private static List<String> listValues(String[] lines, String name) {
    String prefix = name + ":";
    return Stream.of(lines)
        .filter(line -> line.regionMatches(true, 0, prefix, 0, prefix.length()))
        .flatMap(line -> Stream.of(line.substring(prefix.length()).split(",", -1)))
        .map(String::strip)
        .toList();
  }

  private static String hashKey(String key) {
    try {
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(ISO_8859_1)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java runtime lacks SHA-1", e);
    }
  }
}
