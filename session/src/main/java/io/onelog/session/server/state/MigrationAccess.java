package io.onelog.session.server.state;

import io.onelog.security.Principal;
import io.onelog.session.Will;

/** The changes that only the entries of earlier releases make, for {@code server.migration}. */
public final class MigrationAccess {
  private MigrationAccess() {}

  public static void replaceWill(
      SessionShardState state, long sessionId, Will will, Principal owner) {
    state.getSession(sessionId).replaceWill(will, owner);
  }
}
