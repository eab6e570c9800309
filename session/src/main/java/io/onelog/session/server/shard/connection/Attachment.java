package io.onelog.session.server.shard.connection;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.session.InFlightLimits;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.delivery.InboxOwner;
import io.onelog.session.server.shard.delivery.MessageCache;
import io.onelog.session.server.shard.delivery.WithheldEntries;
import io.onelog.session.server.state.Session;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows, in memory only, about a session's connection on one channel. After a
 * failover it is rebuilt from the gateway's replay.
 */
public final class Attachment extends InboxOwner {
  public final GatewayChannel channel;
  public final long connectionId;
  public final InFlightLimits limits;

  /** Inbox entries below this sequence have been sent on this connection, or skipped. */
  public long sendSequence;

  /** Inbox entries below this sequence are committed, so their packet ids are final. */
  public long committedSequence;

  /** The end of the inbox after the session last took records from the queues of its filters. */
  public long dequeuedSequence;

  /** The QoS 1 and 2 entries below {@link #sendSequence} that are not complete. */
  private int inFlightCount;

  /** Those of {@link #inFlightCount} that have QoS 2. */
  private int qos2InFlightCount;

  public boolean writable = true;
  public boolean readingPayloads;

  /** Null unless a rule has denied an entry since the last one that a retry sent. */
  public @Nullable WithheldEntries withheld;

  /** The epoch of the session's previous connection, or 0 if this leader has not replaced it. */
  long previousConnectionEpoch;

  private AttachmentPhase phase = AttachmentPhase.ACCEPTED;

  /** When the leader last asked the gateway to prepare for a takeover. */
  long takeoverRequestedAtNanos = Long.MIN_VALUE;

  /** Messages for unsent entries, by sequence. Owned by {@link MessageCache}; null if empty. */
  public @Nullable Long2ObjectHashMap<SourceMessage> messages;

  Attachment(Session session, GatewayChannel channel, long connectionId, InFlightLimits limits) {
    super(session);
    this.channel = channel;
    this.connectionId = connectionId;
    this.limits = limits;
    sendSequence = session.getInbox().getHeadSequence();
  }

  /** Returns whether the connection still owns the session, and its channel is open. */
  @Override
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

  /** Returns whether the connection would take a QoS 1 or 2 message now. */
  public boolean canSend() {
    return writable && hasRoomFor(2) && channel.hasWindow();
  }

  /** Returns whether the device's limits allow another message with {@code qos}. */
  public boolean hasRoomFor(int qos) {
    return (qos == 0 || inFlightCount < limits.receiveMaximum())
        && (qos < 2 || qos2InFlightCount < limits.qos2Maximum());
  }

  /** Returns whether the unfinished messages have reached half of one of the device's limits. */
  public boolean isHalfFull() {
    return 2 * inFlightCount >= limits.receiveMaximum()
        || 2 * qos2InFlightCount >= limits.qos2Maximum();
  }

  /** Adds {@code delta} to the count of unfinished messages with {@code qos}. */
  public void addInFlightCount(int qos, int delta) {
    inFlightCount += qos > 0 ? delta : 0;
    qos2InFlightCount += qos == 2 ? delta : 0;
  }
}
