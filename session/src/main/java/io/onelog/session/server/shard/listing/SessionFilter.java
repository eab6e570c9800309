package io.onelog.session.server.shard.listing;

import io.onelog.session.server.state.SessionSummary;
import org.jspecify.annotations.Nullable;

/**
 * Selects the sessions that meet all its conditions. A null component is no condition.
 *
 * @param prefix the start of the client id
 * @param offlineSinceMs the session has had no connection since this cluster time or earlier
 * @param hasPending whether the session has inbox entries or a backlog
 */
public record SessionFilter(
    String prefix,
    @Nullable Boolean isConnected,
    @Nullable Long offlineSinceMs,
    @Nullable Boolean hasPending) {
  public static final SessionFilter ALL = new SessionFilter("", null, null, null);

  boolean matchesState(SessionSummary session) {
    return (isConnected == null || isConnected == session.isConnected())
        && (offlineSinceMs == null
            || (!session.isConnected() && session.disconnectedAtMs() <= offlineSinceMs))
        && (hasPending == null
            || hasPending == (session.pendingCount() > 0 || session.hasBacklog()));
  }
}
