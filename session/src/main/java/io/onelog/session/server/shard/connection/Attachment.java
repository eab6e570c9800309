package io.onelog.session.server.shard.connection;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.session.server.state.Session;

/**
 * What the leader knows, in memory only, about a session's connection on one channel. After a
 * failover it is rebuilt from the gateway's replay.
 */
public final class Attachment {
  public final Session session;
  public final GatewayChannel channel;
  public final long connectionId;

  private AttachmentPhase phase = AttachmentPhase.ACCEPTED;

  /** When the leader last asked the gateway to prepare for a takeover. */
  long takeoverRequestedAtNanos = Long.MIN_VALUE;

  Attachment(Session session, GatewayChannel channel, long connectionId) {
    this.session = session;
    this.channel = channel;
    this.connectionId = connectionId;
  }

  /** Returns whether the connection still owns the session, and its channel is open. */
  public boolean isActive() {
    return phase != AttachmentPhase.DETACHED && channel.isOpen();
  }

  /**
   * Returns whether the gateway has been sent the answer to its Connect. Nothing is delivered
   * before.
   */
  public boolean isEstablished() {
    return phase != AttachmentPhase.ACCEPTED && phase != AttachmentPhase.DETACHED;
  }

  AttachmentPhase getPhase() {
    return phase;
  }

  void setPhase(AttachmentPhase next) {
    checkInvariant(
        phase.canPrecede(next),
        "connectionEpoch=%d with connectionId=%d cannot enter phase=%s",
        session.getConnectionEpoch(),
        connectionId,
        next);
    phase = next;
  }
}
