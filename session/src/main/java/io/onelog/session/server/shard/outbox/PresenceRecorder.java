package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.session.SharedFilter;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;

/**
 * Derives the presence events from the three operations that start and end connections and
 * sessions.
 */
public final class PresenceRecorder {
  private final SessionShardState state;
  private final Outbox outbox;

  public PresenceRecorder(SessionShardState state, Outbox outbox) {
    this.state = state;
    this.outbox = outbox;
  }

  /** Must be called before {@code operation} is applied. */
  public void observeOperation(SessionOperation operation) {
    switch (operation) {
      case SessionOperation.Connect connect when isReported(connect.clientId()) ->
          addEvent(
              new OutboxEvent.Connected(
                  connect.requestedAtMs(),
                  connect.clientId(),
                  connect.connectionEpoch(),
                  GatewayIds.getNodeId(connect.gatewayId()),
                  connect.sessionId() != connect.connectionEpoch()));
      case SessionOperation.EndConnection end -> {
        Session session = requireNonNull(state.findSession(end.sessionId()));
        if (isReported(session.getClientId())) {
          addEvent(
              new OutboxEvent.Disconnected(
                  end.next().endedAtMs(),
                  session.getClientId(),
                  session.getConnectionEpoch(),
                  end.next().reason()));
        }
      }
      case SessionOperation.EndSession end -> {
        Session session = requireNonNull(state.findSession(end.sessionId()));
        if (isReported(session.getClientId())) {
          addEvent(
              new OutboxEvent.SessionEnded(
                  outbox.getTimeMillis(), session.getClientId(), session.getConnectionEpoch()));
        }
      }
      default -> {}
    }
  }

  private boolean isReported(String clientId) {
    return outbox.hasPresenceStream() && !clientId.startsWith(SharedFilter.GROUP_ID_PREFIX);
  }

  private void addEvent(OutboxEvent event) {
    if (outbox.isPresenceEnabled()) {
      outbox.addEvent(EventQueue.Id.PRESENCE, event);
    } else {
      // The gap stays open until presence is switched on again.
      outbox.bufferChange(
          new EventChange.CountLost(EventQueue.Id.PRESENCE, 1, outbox.getTimeMillis()));
    }
  }
}
