package io.onelog.metadata.access;

/**
 * What a server keeps of a password under RFC 5802. The salt and the keys are in Base64. They
 * verify a password, but do not suffice to log in.
 */
public record ScramCredential(
    Mechanism mechanism, String salt, int iterationCount, String storedKey, String serverKey) {

  /** The hash function of a credential. */
  public enum Mechanism {
    SHA_256,
    SHA_512;

    /** Returns the name in SASL, such as {@code SCRAM-SHA-256}. */
    public String getSaslName() {
      return "SCRAM-" + name().replace('_', '-');
    }
  }

  /** Returns what a gateway gets: enough to hash a password, but not to verify it. */
  public ScramCredential withoutKeys() {
    return new ScramCredential(mechanism, salt, iterationCount, "", "");
  }

  /** Omits the keys, which allow an offline search for the password. */
  @Override
  public String toString() {
    return mechanism.getSaslName() + " credential";
  }
}
