package io.onelog.session;

import io.onelog.security.Principal;
import org.jspecify.annotations.Nullable;

/**
 * Who a connection says it is.
 *
 * @param passwordDigest what the session shard must compare with the client id's stored password,
 *     or null if the gateway has verified {@code principal} itself
 * @param denial why the gateway's rules refuse the connection. The shard reports it only to a
 *     client with the right password.
 */
public record Login(
    Principal principal, byte @Nullable [] passwordDigest, @Nullable CloseReason denial) {
  public static final Login ANONYMOUS = new Login(Principal.ANONYMOUS, null);

  /** Creates a login that the rules allow. */
  public Login(Principal principal, byte @Nullable [] passwordDigest) {
    this(principal, passwordDigest, null);
  }
}
