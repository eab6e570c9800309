package io.onelog.security.device;

/** The outcome of verifying a device's token. */
public sealed interface JwtResult {
  /**
   * The token identifies the device until the cluster time {@code validUntilMs}, or until the key
   * with {@code keyThumbprint} is removed.
   */
  record Accepted(long validUntilMs, String keyThumbprint) implements JwtResult {}

  /** Why a token was refused. It becomes a metric tag; the client is not told. */
  enum Refused implements JwtResult {
    MALFORMED,
    /** No key has the token's key id and algorithm. */
    UNKNOWN_KEY,
    BAD_SIGNATURE,
    /** The token has expired, is not valid yet, or has no expiry. */
    EXPIRED,
    WRONG_ISSUER,
    WRONG_AUDIENCE,
    /** The subject is not the client id. */
    WRONG_SUBJECT,
    /** The key file is invalid, or the node has no cluster time yet. The client should retry. */
    UNAVAILABLE,
    /** Too many tokens are waiting. The client should retry. */
    OVERLOADED
  }
}
