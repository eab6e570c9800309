package io.onelog.session;

/**
 * The result of committed {@link CredentialChange}s. After a failover, a change that the earlier
 * leader applied counts as unchanged.
 *
 * @param changedCount the changes that altered a credential or a session
 * @param revokedCount the changes whose device is revoked afterwards
 * @param disconnectedCount the connections that were ended
 * @param refusedCount the changes that were not applied, because a shard has no memory for them
 */
public record CredentialOutcome(
    int changedCount, int revokedCount, int disconnectedCount, int refusedCount) {
  public static final CredentialOutcome NONE = new CredentialOutcome(0, 0, 0);
  public static final CredentialOutcome REFUSED = new CredentialOutcome(0, 0, 0, 1);

  public CredentialOutcome(int changedCount, int revokedCount, int disconnectedCount) {
    this(changedCount, revokedCount, disconnectedCount, 0);
  }

  public CredentialOutcome add(CredentialOutcome other) {
    return new CredentialOutcome(
        changedCount + other.changedCount,
        revokedCount + other.revokedCount,
        disconnectedCount + other.disconnectedCount,
        refusedCount + other.refusedCount);
  }
}
