package io.onelog.session.server.shard.delivery;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** Reads the messages of inbox entries that are not in the {@link MessageCache}. */
public final class PayloadReader {
  private final SessionShardContext context;
  private final OperationLog log;
  private final MessageCache cache;
  private final Consumer<Receiver> onRead;

  PayloadReader(
      SessionShardContext context,
      OperationLog log,
      MessageCache cache,
      Consumer<Receiver> onRead) {
    this.context = context;
    this.log = log;
    this.cache = cache;
    this.onRead = onRead;
  }

  /**
   * Reads the message of the next entry to send, which is in {@code source}, together with those of
   * the later entries from there.
   */
  void readPayloads(Receiver receiver, ShardId source) {
    if (receiver.readingPayloads) {
      return;
    }
    receiver.readingPayloads = true;
    long firstSequence = EntryWithholder.findDueSequence(receiver, 0);
    long endSequence = cache.hasFreeCapacity() ? receiver.committedSequence : firstSequence + 1;
    LongArrayList sequences = new LongArrayList();
    LongArrayList offsets = new LongArrayList();
    for (long sequence = firstSequence;
        sequence < endSequence;
        sequence = EntryWithholder.findDueSequence(receiver, sequence + 1)) {
      InboxEntry entry = receiver.session.getInbox().getEntry(sequence);
      if (entry != null
          && !entry.received()
          && entry.source().equals(source)
          && cache.findMessage(receiver, sequence) == null
          // Retained messages and shared subscriptions put offsets out of order.
          && (offsets.isEmpty() || entry.offset() > offsets.getLong(offsets.size() - 1))) {
        sequences.addLong(sequence);
        offsets.addLong(entry.offset());
      }
    }
    context
        .logReader()
        .readRecords(
            source,
            Selection.ofOffsets(offsets.toLongArray()),
            receiver::isActive,
            page -> storePayloads(receiver, sequences.toLongArray(), page));
  }

  private void storePayloads(Receiver receiver, long[] sequences, MessagePage page) {
    receiver.readingPayloads = false;
    List<SourceMessage> messages = page.messages();
    int messageIndex = 0;
    for (long sequence : sequences) {
      // Dispatch has been waiting at the first of these entries, so all of them still exist.
      InboxEntry entry = Objects.requireNonNull(receiver.session.getInbox().getEntry(sequence));
      if (entry.offset() >= page.nextOffset()) {
        break;
      }
      if (messageIndex == messages.size()
          || messages.get(messageIndex).offset() != entry.offset()) {
        dropEntry(log, receiver.session, sequence, context.metrics().deletedMessages);
      } else if (sequence == EntryWithholder.findDueSequence(receiver, 0)
          && receiver.writable
          && receiver.getChannel().hasWindow()) {
        cache.putMessage(receiver, sequence, messages.get(messageIndex++));
      } else {
        cache.offerMessage(receiver, sequence, messages.get(messageIndex++));
      }
    }
    onRead.accept(receiver);
  }

  /** A started QoS 2 exchange continues with PUBREL, which frees the packet id in the device. */
  public static void dropEntry(
      OperationLog log, Session session, long sequence, Counter droppedMessages) {
    droppedMessages.increment();
    log.appendOperation(
        session.isStartedExchange(sequence)
            ? new SessionOperation.MarkReceived(session.getSessionId(), sequence)
            : new SessionOperation.CompleteDelivery(session.getSessionId(), sequence));
  }
}
