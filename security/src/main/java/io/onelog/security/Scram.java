package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.ScramCredential.Mechanism;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The key derivation of RFC 5802. A password is its UTF-8 bytes without normalization, as in Kafka.
 * The methods that take one run for milliseconds and must stay off event loops.
 */
public final class Scram {
  /** The most that Kafka's tools accept. A Kafka client repeats this work on each connection. */
  public static final int ITERATION_COUNT = 16_384;

  public static final int MIN_PASSWORD_LENGTH = 12;
  public static final int MAX_PASSWORD_LENGTH = 256;

  static final int SALT_BYTES = 16;

  private Scram() {}

  /**
   * Hashes a new password for each mechanism.
   *
   * @param random a cryptographically strong source
   * @throws IllegalArgumentException if the password is too short or too long
   */
  public static List<ScramCredential> hashPassword(String password, RandomGenerator random) {
    checkPassword(password);
    return Stream.of(Mechanism.values())
        .map(
            mechanism -> {
              byte[] salt = new byte[SALT_BYTES];
              random.nextBytes(salt);
              byte[] saltedPassword = saltPassword(mechanism, password, salt, ITERATION_COUNT);
              return createCredential(mechanism, salt, ITERATION_COUNT, saltedPassword);
            })
        .toList();
  }

  /** Throws {@link IllegalArgumentException} unless {@code password} may be set. It is fast. */
  public static void checkPassword(String password) {
    if (password.length() < MIN_PASSWORD_LENGTH || password.length() > MAX_PASSWORD_LENGTH) {
      throw new IllegalArgumentException(
          "a password has " + MIN_PASSWORD_LENGTH + " to " + MAX_PASSWORD_LENGTH + " characters");
    }
  }

  /** Returns the credential of a password that has already been salted. It is fast. */
  public static ScramCredential createCredential(
      Mechanism mechanism, byte[] salt, int iterationCount, byte[] saltedPassword) {
    Base64.Encoder encoder = Base64.getEncoder();
    byte[] clientKey = computeHmac(mechanism, saltedPassword, "Client Key");
    return new ScramCredential(
        mechanism,
        encoder.encodeToString(salt),
        iterationCount,
        encoder.encodeToString(computeHash(mechanism, clientKey)),
        encoder.encodeToString(computeHmac(mechanism, saltedPassword, "Server Key")));
  }

  /** Returns whether {@code password} matches {@code credential}. Blocks while it hashes. */
  public static boolean verifyPassword(ScramCredential credential, String password) {
    return verifyStoredKey(credential, deriveStoredKey(credential, password));
  }

  /** Returns the key that {@code credential} has if {@code password} matches it. Blocks. */
  static String deriveStoredKey(ScramCredential credential, String password) {
    Mechanism mechanism = credential.mechanism();
    byte[] salt = Base64.getDecoder().decode(credential.salt());
    byte[] saltedPassword = saltPassword(mechanism, password, salt, credential.iterationCount());
    return createCredential(mechanism, salt, credential.iterationCount(), saltedPassword)
        .storedKey();
  }

  /** Returns whether {@code credential} has {@code storedKey}, in constant time. It is fast. */
  public static boolean verifyStoredKey(ScramCredential credential, String storedKey) {
    return MessageDigest.isEqual(storedKey.getBytes(UTF_8), credential.storedKey().getBytes(UTF_8));
  }

  static boolean verifyClientKey(ScramCredential credential, byte[] clientKey) {
    return MessageDigest.isEqual(
        computeHash(credential.mechanism(), clientKey),
        Base64.getDecoder().decode(credential.storedKey()));
  }

  static byte[] saltPassword(Mechanism mechanism, String password, byte[] salt, int iterations) {
    int bitCount = getBitCount(mechanism);
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + bitCount)
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterations, bitCount))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK cannot derive a key for " + mechanism, e);
    }
  }

  static byte[] computeHmac(Mechanism mechanism, byte[] key, String message) {
    String algorithm = "HmacSHA" + getBitCount(mechanism);
    try {
      Mac mac = Mac.getInstance(algorithm);
      mac.init(new SecretKeySpec(key, algorithm));
      return mac.doFinal(message.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + algorithm, e);
    }
  }

  static byte[] computeHash(Mechanism mechanism, byte[] message) {
    try {
      return MessageDigest.getInstance("SHA-" + getBitCount(mechanism)).digest(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks the digest of " + mechanism, e);
    }
  }

  private static int getBitCount(Mechanism mechanism) {
    return mechanism == Mechanism.SHA_256 ? 256 : 512;
  }
}
