package io.onelog.session.server.shard.delivery;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.Attachment;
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
  private final Consumer<Attachment> onRead;

  PayloadReader(
      SessionShardContext context,
      OperationLog log,
      MessageCache cache,
      Consumer<Attachment> onRead) {
    this.context = context;
    this.log = log;
    this.cache = cache;
    this.onRead = onRead;
  }

  /**
   * Reads the message of the next entry to send, which is in {@code source}, together with those of
   * the later entries from there.
   */
  void readPayloads(Attachment attachment, ShardId source) {
    if (attachment.readingPayloads) {
      return;
    }
    attachment.readingPayloads = true;
    long firstSequence = EntryWithholder.findDueSequence(attachment, 0);
    long endSequence = cache.hasFreeCapacity() ? attachment.committedSequence : firstSequence + 1;
    LongArrayList sequences = new LongArrayList();
    LongArrayList offsets = new LongArrayList();
    for (long sequence = firstSequence;
        sequence < endSequence;
        sequence = EntryWithholder.findDueSequence(attachment, sequence + 1)) {
      InboxEntry entry = attachment.session.getInbox().getEntry(sequence);
      if (entry != null
          && !entry.received()
          && entry.source().equals(source)
          && cache.findMessage(attachment, sequence) == null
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
            attachment::isActive,
            page -> storePayloads(attachment, sequences.toLongArray(), page));
  }

  private void storePayloads(Attachment attachment, long[] sequences, MessagePage page) {
    attachment.readingPayloads = false;
    List<SourceMessage> messages = page.messages();
    int messageIndex = 0;
    for (long sequence : sequences) {
      // Dispatch has been waiting at the first of these entries, so all of them still exist.
      InboxEntry entry = Objects.requireNonNull(attachment.session.getInbox().getEntry(sequence));
      if (entry.offset() >= page.nextOffset()) {
        break;
      }
      if (messageIndex == messages.size()
          || messages.get(messageIndex).offset() != entry.offset()) {
        dropEntry(log, attachment.session, sequence, context.metrics().deletedMessages);
      } else if (sequence == EntryWithholder.findDueSequence(attachment, 0)
          && attachment.writable
          && attachment.channel.hasWindow()) {
        cache.putMessage(attachment, sequence, messages.get(messageIndex++));
      } else {
        cache.offerMessage(attachment, sequence, messages.get(messageIndex++));
      }
    }
    onRead.accept(attachment);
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
