package io.onelog.session.server.shard.delivery;

import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.SessionOperation;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * After a loss or a restore, an inbox repeats sequences. A device that still holds the packet id of
 * a lost one, which can be any, would discard the new message as a resend (MQTT-4.3.3-10). So a QoS
 * 2 entry is sent only once the log says that the device has answered a PUBREL of its id.
 */
final class PacketIdConfirmer {
  /** The sequences that share one round trip to the device and one commit. */
  private static final int BATCH_SIZE = 32;

  private final OperationLog log;
  private final Consumer<Receiver> onConfirmed;

  PacketIdConfirmer(OperationLog log, Consumer<Receiver> onConfirmed) {
    this.log = log;
    this.onConfirmed = onConfirmed;
  }

  /** Returns whether the QoS 2 entry at {@code sequence} may be sent now. */
  boolean checkOrConfirmPacketId(Receiver receiver, long sequence) {
    if (!receiver.isConfirmingPacketIds && sequence >= receiver.session.getUnconfirmedSequence()) {
      receiver.isConfirmingPacketIds = true;
      Inbox inbox = receiver.session.getInbox();
      long endSequence =
          Math.min(
              sequence + BATCH_SIZE,
              inbox.getEndSequence() + Math.max(0, inbox.countFreePacketIds()));
      long[] sequences =
          LongStream.range(sequence, endSequence)
              .filter(each -> mayBePublished(inbox, each))
              .toArray();
      receiver
          .getChannel()
          .sendEvent(
              new SessionEvent.ReleasePacketIds(
                  receiver.getConnectionId(), sequences, endSequence));
    }
    return !receiver.isConfirmingPacketIds;
  }

  void handleConfirmation(Receiver receiver, long endSequence) {
    log.appendOperation(
        new SessionOperation.ConfirmPacketIds(receiver.session.getSessionId(), endSequence));
    log.runAfterCommit(
        () -> {
          receiver.isConfirmingPacketIds = false;
          onConfirmed.accept(receiver);
        });
  }

  /** A skipped sequence has no entry, and shares its packet id with an open exchange. */
  private static boolean mayBePublished(Inbox inbox, long sequence) {
    InboxEntry entry = inbox.getEntry(sequence);
    return entry == null
        ? sequence >= inbox.getEndSequence()
        : entry.options().qos() == 2 && !entry.received();
  }
}
