package io.onelog.session.server.state;

import io.onelog.security.Principal;
import org.jspecify.annotations.Nullable;

/**
 * Names the holder to which a session's memory is charged. A device has only one session, so it is
 * no holder, except that all devices with a large will are one.
 */
public final class MemoryHolders {
  public static final String ANONYMOUS = "(anonymous)";
  public static final int MAX_SMALL_WILL_BYTES = 1024;

  private static final String LARGE_WILLS = "(large wills)";

  private MemoryHolders() {}

  /** A null {@code principal} is a device. */
  public static @Nullable String findHolder(@Nullable Principal principal, int willBytes) {
    if (principal instanceof Principal.AuthenticatedUser user) {
      return user.name();
    }
    if (principal instanceof Principal.Anonymous) {
      return ANONYMOUS;
    }
    return willBytes > MAX_SMALL_WILL_BYTES ? LARGE_WILLS : null;
  }
}
