package io.onelog.mqtt.codec;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the client id in the first bytes of a connection, without validating them. */
public final class ClientIdFinder {
  private static final int CONNECT_HEADER = 0x10;
  private static final int MQTT_5_LEVEL = 5;
  private static final int FLAGS_AND_KEEP_ALIVE_BYTES = 3;

  private ClientIdFinder() {}

  /**
   * Consumes {@code input}. Returns null unless it starts a CONNECT, and has its whole client id.
   */
  public static @Nullable ByteBuffer findClientId(ByteBuffer input) {
    if (!input.hasRemaining()
        || input.get() != CONNECT_HEADER
        || readVarint(input) < 0
        || readString(input) == null
        || !input.hasRemaining()) {
      return null;
    }
    boolean hasProperties = input.get() == MQTT_5_LEVEL;
    return readBytes(input, FLAGS_AND_KEEP_ALIVE_BYTES) == null
            || (hasProperties && readBytes(input, readVarint(input)) == null)
        ? null
        : readString(input);
  }

  /** Returns -1 if the value is incomplete or too long. */
  private static int readVarint(ByteBuffer input) {
    int value = 0;
    for (int index = 0; index < FixedHeader.MAX_VARINT_BYTES && input.hasRemaining(); index++) {
      int part = input.get();
      value |= (part & 0x7F) << (7 * index);
      if (part >= 0) {
        return value;
      }
    }
    return -1;
  }

  private static @Nullable ByteBuffer readString(ByteBuffer input) {
    return input.remaining() < Short.BYTES
        ? null
        : readBytes(input, Short.toUnsignedInt(input.getShort()));
  }

  private static @Nullable ByteBuffer readBytes(ByteBuffer input, int length) {
    if (length < 0 || length > input.remaining()) {
      return null;
    }
    int start = input.position();
    return input.position(start + length).slice(start, length);
  }
}
