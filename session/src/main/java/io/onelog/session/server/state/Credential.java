package io.onelog.session.server.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.security.device.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a session shard stores about one device: an immutable entry of a {@link CredentialTable}.
 *
 * <pre>
 *  0  key    16 bytes  SHA-256(client id), truncated
 * 16  flags   1 byte   1: has a password, 2: revoked; 0 stands for no entry
 * 17  salt    7 bytes
 * 24  hash   16 bytes  SHA-256(salt, password digest), truncated
 * </pre>
 */
public final class Credential {
  static final int SIZE_BYTES = 40;
  static final int KEY_BYTES = 16;
  static final int FLAGS_OFFSET = 16;

  private static final int SALT_OFFSET = 17;
  private static final int HASH_OFFSET = 24;
  private static final int PASSWORD_FLAG = 1;
  private static final int REVOKED_FLAG = 2;

  private final byte[] bytes;

  Credential(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the entry of a {@code clientId} that has no password and is not revoked. */
  public static Credential createEmpty(String clientId) {
    byte[] bytes = new byte[SIZE_BYTES];
    System.arraycopy(Sha256.hash(clientId.getBytes(UTF_8)), 0, bytes, 0, KEY_BYTES);
    return new Credential(bytes);
  }

  public boolean isEmpty() {
    return bytes[FLAGS_OFFSET] == 0;
  }

  public boolean hasPassword() {
    return (bytes[FLAGS_OFFSET] & PASSWORD_FLAG) != 0;
  }

  public boolean isRevoked() {
    return (bytes[FLAGS_OFFSET] & REVOKED_FLAG) != 0;
  }

  /** Takes the same time whether or not the device has a password, and wherever they differ. */
  public boolean matchesPassword(byte[] passwordDigest) {
    byte[] storedHash = Arrays.copyOfRange(bytes, HASH_OFFSET, SIZE_BYTES);
    return MessageDigest.isEqual(storedHash, computeHash(bytes, passwordDigest)) && hasPassword();
  }

  public Credential withPassword(byte[] passwordDigest, long salt) {
    ByteBuffer updated = ByteBuffer.wrap(bytes.clone());
    updated.putLong(FLAGS_OFFSET, salt);
    updated.put(FLAGS_OFFSET, (byte) (bytes[FLAGS_OFFSET] | PASSWORD_FLAG));
    updated.put(HASH_OFFSET, computeHash(updated.array(), passwordDigest));
    return new Credential(updated.array());
  }

  public Credential withoutPassword() {
    byte[] updated = bytes.clone();
    updated[FLAGS_OFFSET] = (byte) (bytes[FLAGS_OFFSET] & ~PASSWORD_FLAG);
    Arrays.fill(updated, SALT_OFFSET, SIZE_BYTES, (byte) 0);
    return new Credential(updated);
  }

  public Credential withRevoked(boolean revoked) {
    byte[] updated = bytes.clone();
    updated[FLAGS_OFFSET] =
        (byte) ((bytes[FLAGS_OFFSET] & ~REVOKED_FLAG) | (revoked ? REVOKED_FLAG : 0));
    return new Credential(updated);
  }

  /** Returns the operation that stores this entry, or removes it if it is empty. */
  public SessionOperation.PutCredential toOperation() {
    return new SessionOperation.PutCredential(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Credential credential && Arrays.equals(bytes, credential.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  byte[] getBytes() {
    return bytes;
  }

  private static byte[] computeHash(byte[] entry, byte[] passwordDigest) {
    byte[] salt = Arrays.copyOfRange(entry, SALT_OFFSET, HASH_OFFSET);
    return Arrays.copyOf(Sha256.hash(salt, passwordDigest), SIZE_BYTES - HASH_OFFSET);
  }
}
