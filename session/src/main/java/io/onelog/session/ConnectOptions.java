package io.onelog.session;

import org.jspecify.annotations.Nullable;

/**
 * The parts of a CONNECT packet that concern the session.
 *
 * @param clientId not empty; the gateway assigns one if the device did not
 * @param cleanStart whether an existing session is discarded
 * @param expirySeconds how long the session outlives the connection, up to {@link #NEVER_EXPIRES}
 * @param will the message to publish if the connection ends abnormally
 */
public record ConnectOptions(
    String clientId,
    boolean cleanStart,
    long expirySeconds,
    @Nullable Will will,
    InFlightLimits limits,
    Login login) {
  /** The expiry interval that asks for the longest lifetime that the server allows. */
  public static final long NEVER_EXPIRES = 0xFFFF_FFFFL;

  public ConnectOptions withoutWill() {
    return will == null
        ? this
        : new ConnectOptions(clientId, cleanStart, expirySeconds, null, limits, login);
  }
}
