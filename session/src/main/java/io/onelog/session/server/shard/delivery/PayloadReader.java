package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.EntryReservationTable;
import io.onelog.session.server.state.InboxEntry;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** Reads the messages of inbox entries that are not in the {@link MessageCache}. */
final class PayloadReader {
  private final SessionShardContext context;
  private final DeliveryCompleter completer;
  private final MessageCache cache;
  private final EntryReservationTable reservations;
  private final SourceBlocker blocker;

  PayloadReader(
      SessionShardContext context,
      DeliveryCompleter completer,
      MessageCache cache,
      EntryReservationTable reservations,
      SourceBlocker blocker) {
    this.context = context;
    this.completer = completer;
    this.cache = cache;
    this.reservations = reservations;
    this.blocker = blocker;
  }

  /**
   * Reads the message of the next entry to send, which is in {@code source}, together with those of
   * the later entries from there.
   */
  void readPayloads(Receiver receiver, ShardId source) {
    if (receiver.payloadRead != null) {
      return;
    }
    long firstSequence = EntryWithholder.findDueSequence(receiver, 0);
    SourceWait read = blocker.startRead(receiver, source, firstSequence);
    long firstOffset =
        Objects.requireNonNull(receiver.session.getInbox().getEntry(firstSequence)).offset();
    if (context
        .logReader()
        .getTransactions()
        .tryAwaitOutcome(
            source, firstOffset, receiver::isActive, () -> blocker.finishRead(receiver, read))) {
      read.isUndecided = true;
      completer.markUndecided(source, firstOffset);
      return;
    }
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
          && reservations.findByEntry(receiver.session, sequence) == null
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
            page -> storePayloads(receiver, read, sequences.toLongArray(), page));
  }

  private void storePayloads(
      Receiver receiver, SourceWait read, long[] sequences, MessagePage page) {
    if (finishIfBlocking(receiver, read)) {
      return;
    }
    NavigableMap<Long, InboxEntry> replacedEntries = new TreeMap<>();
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
        if (entry.scanOffset() == InboxEntry.NOT_SCANNED) {
          completer.dropEntry(receiver, sequence, DeliveryResult.DELETED);
        } else {
          replacedEntries.put(sequence, entry);
        }
        continue;
      }
      SourceMessage message = messages.get(messageIndex++);
      if (message.isAborted()) {
        completer.dropEntry(receiver, sequence, DeliveryResult.ABORTED);
      } else if (!message.isUndecided()) {
        storeMessage(receiver, sequence, message);
      } else if (sequence == sequences[0]) {
        completer.markUndecided(entry.source(), entry.offset());
        read.isUndecided = true;
        context
            .logReader()
            .getTransactions()
            .awaitOutcome(
                entry.source(),
                message,
                receiver::isActive,
                () -> blocker.finishRead(receiver, read));
        return;
      }
    }
    readCopies(
        receiver,
        read,
        replacedEntries,
        replacedEntries.values().stream().mapToLong(InboxEntry::scanOffset).min().orElse(0));
  }

  /**
   * Searches the log for the retained messages of {@code entriesBySequence}, which have been
   * replaced after retention had deleted their records.
   */
  private void readCopies(
      Receiver receiver,
      SourceWait read,
      NavigableMap<Long, InboxEntry> entriesBySequence,
      long searchOffset) {
    entriesBySequence
        .keySet()
        .removeIf(sequence -> receiver.session.getInbox().getEntry(sequence) == null);
    if (searchOffset == Long.MAX_VALUE) {
      entriesBySequence
          .keySet()
          .forEach(sequence -> completer.dropEntry(receiver, sequence, DeliveryResult.DELETED));
      entriesBySequence.clear();
    }
    if (entriesBySequence.isEmpty()
        || !(cache.hasFreeCapacity()
            || entriesBySequence.containsKey(EntryWithholder.findDueSequence(receiver, 0)))) {
      blocker.finishRead(receiver, read);
      return;
    }
    long[] sequences = entriesBySequence.keySet().stream().mapToLong(Long::longValue).toArray();
    long[] offsets = entriesBySequence.values().stream().mapToLong(InboxEntry::offset).toArray();
    Consumer<MessagePage> onPage =
        page -> {
          if (finishIfBlocking(receiver, read)) {
            return;
          }
          for (SourceMessage message : page.messages()) {
            long sequence = sequences[Arrays.binarySearch(offsets, message.offset())];
            entriesBySequence.remove(sequence);
            storeMessage(receiver, sequence, message);
          }
          readCopies(receiver, read, entriesBySequence, page.nextOffset());
        };
    context
        .logReader()
        .readRecords(
            entriesBySequence.firstEntry().getValue().source(),
            Selection.ofCopies(offsets, searchOffset),
            receiver::isActive,
            onPage);
  }

  /** The entries of a read that has blocked its source are withheld, and then read again. */
  private boolean finishIfBlocking(Receiver receiver, SourceWait read) {
    boolean isBlocking = !read.equals(receiver.payloadRead);
    if (isBlocking) {
      blocker.finishRead(receiver, read);
    }
    return isBlocking;
  }

  private void storeMessage(Receiver receiver, long sequence, SourceMessage message) {
    if (sequence == EntryWithholder.findDueSequence(receiver, 0)
        && receiver.writable
        && receiver.getChannel().hasWindow()) {
      cache.putMessage(receiver, sequence, message);
    } else {
      cache.offerMessage(receiver, sequence, message);
    }
  }
}
