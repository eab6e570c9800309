package io.onelog.security;

import java.util.function.Consumer;

/** Compares the hash of a password with a user's stored key, which a gateway does not have. */
@FunctionalInterface
public interface StoredKeyVerifier {
  /** The outcome of a comparison. */
  enum Verdict {
    VALID,
    INVALID,
    /** No node that has this version of the user has answered. */
    UNKNOWN
  }

  /**
   * Thread-safe. {@code callback} runs once, on any thread.
   *
   * @param loginVersion 0 for a name that is no user's
   * @param storedKey derived with the salt of the user's first credential
   */
  void verifyKey(String name, long loginVersion, String storedKey, Consumer<Verdict> callback);
}
