package io.onelog.session.server.state;

/**
 * One session in a listing.
 *
 * @param connectedAtMs when the latest connection began
 * @param disconnectedAtMs when it ended; meaningless while {@code isConnected}
 * @param pendingCount the unfinished inbox entries
 * @param hasBacklog whether further messages may wait in the log or in the queue of a filter
 */
public record SessionSummary(
    String clientId,
    boolean isConnected,
    long connectedAtMs,
    long disconnectedAtMs,
    int pendingCount,
    boolean hasBacklog) {
  public static SessionSummary summarizeSession(Session session) {
    return new SessionSummary(
        session.getClientId(),
        session.isConnected(),
        session.getRequestedAtMs(),
        session.getConnectionState() instanceof ConnectionState.Ended ended ? ended.endedAtMs() : 0,
        session.getInbox().getEntryCount(),
        !session.getBacklog().isEmpty() || FilterQueues.hasQueuedRecords(session));
  }
}
