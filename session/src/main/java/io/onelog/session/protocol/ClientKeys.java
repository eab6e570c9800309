package io.onelog.session.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.security.device.Sha256;
import java.nio.ByteBuffer;

/** Names client ids in the fences of stream shards. */
public final class ClientKeys {
  private ClientKeys() {}

  /** The hash is cryptographic, because a client id with another's key could disconnect it. */
  public static long computeClientKey(String clientId) {
    return ByteBuffer.wrap(Sha256.hash(clientId.getBytes(UTF_8))).getLong();
  }

  /** Returns 64 further bits of that hash, which separate the fences of ids with equal keys. */
  public static long computeKeySuffix(String clientId) {
    return ByteBuffer.wrap(Sha256.hash(clientId.getBytes(UTF_8))).getLong(Long.BYTES);
  }
}
