package io.onelog.session.server.shard.delivery;

import io.onelog.session.InFlightLimits;
import io.onelog.session.protocol.DeliveryFailure;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.GatewayChannel;
import java.util.SortedSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The state of the deliveries to one {@link Attachment}, in the leader's memory. */
public final class Receiver extends InboxOwner {
  final Attachment attachment;
  public final InFlightLimits limits;

  /** Inbox entries below this sequence have been sent on this connection, or skipped. */
  long sendSequence;

  /** Inbox entries below this sequence are committed, so their packet ids are final. */
  long committedSequence;

  /** The end of the inbox after the session last took records from the queues of its filters. */
  long dequeuedSequence;

  /** The QoS 1 and 2 entries below {@link #sendSequence} that are not complete. */
  private int inFlightCount;

  /** Those of {@link #inFlightCount} that have QoS 2. */
  private int qos2InFlightCount;

  /**
   * The sequences of the ended reservations that await {@link Dispatcher#holdUntilCommit}. Null
   * instead of empty.
   */
  @Nullable SortedSet<Long> heldSequences;

  public boolean writable = true;

  /** The read for which the deliveries wait, if any. */
  @Nullable SourceWait payloadRead;

  /** Null unless a source is blocked. */
  SourceBlocker.@Nullable BlockedEntries blocked;

  /** Whether the {@link PacketIdConfirmer} awaits the gateway's answer or its commit. */
  boolean isConfirmingPacketIds;

  /** Null until a rule has denied an entry, or a withheld one is retried. */
  @Nullable WithheldEntries withheld;

  /** By sequence, the gateway's reports whose deliveries have yet to end. Null instead of empty. */
  @Nullable Long2ObjectHashMap<DeliveryFailure> failures;

  /** Messages for unsent entries, by sequence. Owned by {@link MessageCache}; null if empty. */
  @Nullable Long2ObjectHashMap<SourceMessage> messages;

  Receiver(Attachment attachment, InFlightLimits limits) {
    super(attachment.session);
    this.attachment = attachment;
    this.limits = limits;
    sendSequence = session.getInbox().getHeadSequence();
  }

  @Override
  public boolean isActive() {
    return attachment.isActive();
  }

  /** See {@link Attachment#isEstablished}. */
  public boolean isEstablished() {
    return attachment.isEstablished();
  }

  /** Returns whether the unfinished entry at {@code sequence} was sent on this connection. */
  public boolean hasSent(long sequence) {
    return sequence < sendSequence
        && (withheld == null || !withheld.containsEntry(sequence))
        && (blocked == null || !blocked.sequences().contains(sequence));
  }

  /** Returns the first sequence that must not be sent or skipped before a further commit. */
  long getSendLimit() {
    return heldSequences == null
        ? committedSequence
        : Math.min(committedSequence, heldSequences.getFirst());
  }

  GatewayChannel getChannel() {
    return attachment.channel;
  }

  long getConnectionId() {
    return attachment.connectionId;
  }

  /** Returns whether the connection would take a QoS 1 or 2 message now. */
  boolean canSend() {
    return writable && hasRoomFor(2) && getChannel().hasWindow();
  }

  /** Returns whether the device's limits allow another message with {@code qos}. */
  boolean hasRoomFor(int qos) {
    int reservedCount = qos == 2 ? countReservedSlots() : 0;
    return qos == 0
        || (inFlightCount + reservedCount < limits.receiveMaximum()
            && qos2InFlightCount + reservedCount < limits.qos2Maximum());
  }

  /** Returns whether the unfinished messages have reached half of one of the device's limits. */
  boolean isHalfFull() {
    int reservedCount = countReservedSlots();
    return 2 * (inFlightCount + reservedCount) >= limits.receiveMaximum()
        || 2 * (qos2InFlightCount + reservedCount) >= limits.qos2Maximum();
  }

  /**
   * Returns the slots that QoS 2 messages leave free for withheld entries. A device keeps its QoS 2
   * exchanges across a reconnect, after which those entries are sent first. A denial may never end,
   * so it permits one exchange at a time. See journal/3990-overtaking-exceeds-qos2-window.md.
   */
  private int countReservedSlots() {
    return (blocked == null ? 0 : blocked.sequences().size())
        + (withheld == null || inFlightCount == 0 ? 0 : withheld.getDeniedCount());
  }

  /** Adds {@code delta} to the count of unfinished messages with {@code qos}. */
  void addInFlightCount(int qos, int delta) {
    inFlightCount += qos > 0 ? delta : 0;
    qos2InFlightCount += qos == 2 ? delta : 0;
  }
}
