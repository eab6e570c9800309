package io.onelog.session.server.state;

import io.onelog.security.Principal;
import io.onelog.session.EndReason;

/** Keeps random operations within the transitions of {@link ConnectionState}. */
final class ConnectionOperations {
  private ConnectionOperations() {}

  /** Ends the connection of {@code clientId} if it has one, and otherwise connects it. */
  static SessionOperation toggleConnection(SessionShardState state, String clientId) {
    Session session = state.findSession(clientId);
    long epoch = state.getNextConnectionEpoch();
    long sessionId = session == null ? epoch : session.getSessionId();
    return session != null && session.isConnected()
        ? new SessionOperation.EndConnection(
            sessionId, new ConnectionState.Offline(EndReason.SOCKET_CLOSED, epoch, 1, 2), 0)
        : new SessionOperation.Connect(
            clientId, sessionId, epoch, 1, epoch, 0, 60, null, Principal.ANONYMOUS);
  }
}
