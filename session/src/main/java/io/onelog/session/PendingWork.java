package io.onelog.session;

/**
 * What a takeover, a will or a newer connection of the client id must wait for.
 *
 * @param hasSessionPackets input that has reached this host may still cause a call of the {@link
 *     SessionHandle}, which delays a takeover
 * @param hasPublishes publishes have yet to be committed, which delays the will and the client id's
 *     later publishes once the connection has ended
 */
public record PendingWork(boolean hasSessionPackets, boolean hasPublishes) {
  public boolean isEmpty() {
    return !hasSessionPackets && !hasPublishes;
  }
}
