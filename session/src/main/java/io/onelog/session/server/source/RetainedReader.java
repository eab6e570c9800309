package io.onelog.session.server.source;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.OriginalPosition;
import io.onelog.session.server.protocol.ScanPosition;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.storage.Entry;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.LoggedReplacements;
import io.onelog.stream.server.retained.Replacement;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.DeletionOffsetSource;
import io.onelog.stream.server.shard.ShardTransactions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads that need a shard's retained messages: scans for new subscriptions, and
 * payloads whose records retention may have deleted. Only a ready leader's table is known to be
 * complete.
 */
final class RetainedReader {
  /** About a millisecond of the loop's time. */
  private static final int MAX_TOPICS_PER_SCAN = 8192;

  private final MetadataView metadataView;
  private final int maxReadBytes;
  private final RecordReader recordReader;

  RetainedReader(MetadataView metadataView, int maxReadBytes, Decompressor decompressor) {
    recordReader = new RecordReader(decompressor);
    this.maxReadBytes = maxReadBytes;
    this.metadataView = metadataView;
  }

  static RetainedTable getTable(Replica replica) {
    return getSource(replica).getRetainedTable();
  }

  /** Returns whether the table has a message, or may have had one at some offset of the log. */
  static boolean mayHaveMessages(Replica replica) {
    return getSource(replica).isRemovingMessages()
        || getTable(replica).getCount() > 0
        || getSource(replica).getReplacementEndOffset() > replica.getLogStartOffset();
  }

  private static RetainedSource getSource(Replica replica) {
    return (RetainedSource) replica.getStateMachine();
  }

  /** Returns whether {@code selection} is read here and not from the log. */
  boolean isResponsible(Replica replica, Selection selection) {
    long offset = selection.fromOffset();
    return selection.retained() != null
        || (selection.offsets().length > 0
            && (offset < replica.getLogStartOffset()
                || (replica.isLeader()
                    && (getSource(replica).isRemovingMessages()
                        || getTable(replica).findMessage(offset) != null))));
  }

  /** Gives {@code callback} the page, or null if another replica must be asked. */
  void readMessages(
      Replica replica,
      Selection selection,
      LogScanner.Budget budget,
      Consumer<@Nullable MessagePage> callback) {
    StreamInfo stream = metadataView.getMetadata().getStream(replica.getShardId().streamId());
    if (stream == null
        || !replica.isLeader()
        || getSource(replica).isRemovingMessages()
        || replica.getCommitOffset() < selection.endOffset()) {
      callback.accept(null);
      return;
    }
    Read read = new Read(replica, selection, stream, budget, callback);
    Selection.Retained scan = selection.retained();
    if (scan == null) {
      read.readPayloads();
    } else if (selection.offsets().length > 0) {
      read.readCopies();
    } else if (scan.probedTopics().isEmpty()) {
      read.continueScan(scan.topicFilter(), ScanPosition.parseToken(scan.afterTopic()));
    } else {
      read.probeTopics(scan.probedTopics());
    }
  }

  private final class Read {
    private final Replica replica;
    private final Selection selection;
    private final StreamInfo stream;
    private final TopicTemplate template;
    private final LogScanner.Budget budget;
    private final Consumer<@Nullable MessagePage> callback;
    private final int shardIndex;
    private final List<SourceMessage> messages = new ArrayList<>();

    /** The entry that {@link #recordReader} is in. */
    private long readEntryIndex;

    /** The one entry that has the copies of the inherited messages to which this page refers. */
    private long originCopyIndex = Replacement.NO_COPY;

    Read(
        Replica replica,
        Selection selection,
        StreamInfo stream,
        LogScanner.Budget budget,
        Consumer<@Nullable MessagePage> callback) {
      this.replica = replica;
      this.selection = selection;
      this.stream = stream;
      template = stream.config().template();
      this.budget = budget;
      this.callback = callback;
      shardIndex = replica.getShardId().index();
    }

    void readPayloads() {
      ShardTransactions transactions = ShardTransactions.fromReplica(replica);
      RetainedTable table = getTable(replica);
      long nextOffset = selection.fromOffset();
      for (long offset : selection.offsets()) {
        RetainedMessage retained = table.findMessage(offset);
        if (retained == null && offset >= replica.getLogStartOffset()) {
          break;
        }
        nextOffset = offset + 1;
        if (retained == null && transactions != null && transactions.mayBeUncommitted(offset)) {
          messages.add(SourceMessage.ofUnknownOutcome(offset));
        }
        if (retained != null
            && !addMessage(retained, table.getClientKey(retained.message().topic()))) {
          break;
        }
      }
      callback.accept(new MessagePage(shardIndex, selection.fromOffset(), nextOffset, messages));
    }

    void probeTopics(List<String> topics) {
      RetainedTable table = getTable(replica);
      Predicate<String> isChanged =
          template.isCatchAll()
              ? table::hasMessage
              : topic -> table.hasChangedTopicBelow(topic, selection.endOffset());
      callback.accept(
          new MessagePage(
              shardIndex,
              0,
              selection.endOffset(),
              List.of(),
              null,
              topics.stream().filter(isChanged).toList(),
              List.of(),
              MessagePage.ALL_DELETIONS,
              0));
    }

    /**
     * Takes from the log the messages that were replaced since the subscription's start, and then
     * the rest.
     */
    void continueScan(String filter, ScanPosition position) {
      long fromOffset = Math.max(selection.endOffset(), position.offset());
      if (!hasReplacementFrom(fromOffset)) {
        scanTable(filter, position);
        return;
      }
      searchLog(
          fromOffset,
          (replacement, entry) -> addReference(replacement, entry, filter, position.afterTopic()),
          nextOffset -> {
            recordReader.releaseBuffer();
            if (messages.isEmpty() && !hasReplacementFrom(nextOffset)) {
              scanTable(filter, new ScanPosition(position.afterTopic(), nextOffset));
            } else {
              readOrigins(() -> finishScanPage(nextOffset, position.afterTopic()));
            }
          });
    }

    /** Gives the references to inherited messages their origins, which only their copies have. */
    private void readOrigins(Runnable onCompleted) {
      if (originCopyIndex == Replacement.NO_COPY) {
        onCompleted.run();
        return;
      }
      readCopyEntry(
          originCopyIndex,
          copiesByOffset -> {
            messages.replaceAll(
                reference -> {
                  RetainedMessage copy = copiesByOffset.get(reference.offset());
                  return copy == null
                      ? reference
                      : createSourceMessage(
                          new RetainedMessage(
                              reference.offset(), 0, reference.message(), copy.origin()),
                          Publication.NO_CLIENT);
                });
            onCompleted.run();
          });
    }

    /**
     * Gives {@code consumer} the copies by offset, which are none if the entry is deleted. The read
     * fails if the entry is unavailable at present.
     */
    private void readCopyEntry(long copyIndex, Consumer<Map<Long, RetainedMessage>> consumer) {
      replica.readState(
          copyIndex,
          changes -> {
            if (!replica.isLeader() || (changes == null && !replica.isEntryDeleted(copyIndex))) {
              callback.accept(null);
              return;
            }
            Map<Long, RetainedMessage> copiesByOffset = new HashMap<>();
            if (changes != null) {
              LoggedReplacements.readCopies(changes)
                  .forEach(copy -> copiesByOffset.put(copy.offset(), copy));
            }
            consumer.accept(copiesByOffset);
          });
    }

    /** Serves {@link Selection#ofCopies} from one entry of copies. */
    void readCopies() {
      if (!hasReplacementFrom(selection.fromOffset())) {
        finishCopyPage(Long.MAX_VALUE);
        return;
      }
      List<Replacement> matches = new ArrayList<>();
      searchLog(
          selection.fromOffset(),
          (replacement, _) ->
              replacement.copyIndex() == Replacement.NO_COPY
                  || Arrays.binarySearch(selection.offsets(), replacement.previousOffset()) < 0
                  || ((matches.isEmpty()
                          || matches.getFirst().copyIndex() == replacement.copyIndex())
                      && matches.add(replacement)),
          nextOffset -> {
            if (matches.isEmpty()) {
              finishCopyPage(hasReplacementFrom(nextOffset) ? nextOffset : Long.MAX_VALUE);
            } else {
              readCopyEntry(
                  matches.getFirst().copyIndex(),
                  copiesByOffset -> addCopies(matches, copiesByOffset, nextOffset));
            }
          });
    }

    private void addCopies(
        List<Replacement> matches, Map<Long, RetainedMessage> copiesByOffset, long nextOffset) {
      for (Replacement match : matches) {
        RetainedMessage copy = copiesByOffset.get(match.previousOffset());
        if (copy != null && !copy.isReference() && !addMessage(copy, match.clientKey())) {
          finishCopyPage(match.offset() + 1);
          return;
        }
      }
      finishCopyPage(nextOffset);
    }

    private void finishCopyPage(long nextOffset) {
      callback.accept(new MessagePage(shardIndex, selection.fromOffset(), nextOffset, messages));
    }

    private void searchLog(
        long fromOffset, ReplacementSearch.Visitor visitor, LongConsumer onCompleted) {
      Runnable onFailed = () -> callback.accept(null);
      LongConsumer checkLeadership =
          nextOffset -> {
            if (replica.isLeader()) {
              onCompleted.accept(nextOffset);
            } else {
              onFailed.run();
            }
          };
      new ReplacementSearch(
              Math.max(fromOffset, replica.getLogStartOffset()), visitor, checkLeadership, onFailed)
          .startSearch(replica, maxReadBytes);
    }

    /** Returns false, and adds nothing, if the page is full. */
    private boolean addReference(
        Replacement replacement, Entry entry, String filter, String afterTopic) {
      if (replacement.previousOffset() >= selection.endOffset()) {
        return true;
      }
      if (!messages.isEmpty() && !hasRoom()) {
        return false;
      }
      String topic = readTopic(entry, replacement.offset());
      if (topic.compareTo(afterTopic) > 0 && TopicFilter.matches(filter, topic)) {
        if (stream.isInheritedOffset(shardIndex, replacement.previousOffset())) {
          if (originCopyIndex != Replacement.NO_COPY
              && originCopyIndex != replacement.copyIndex()) {
            return false;
          }
          originCopyIndex = replacement.copyIndex();
        }
        addMessage(replacement.toReference(topic), replacement.clientKey());
      }
      return true;
    }

    /** The calls for one entry must have ascending offsets. */
    private String readTopic(Entry entry, long offset) {
      if (entry.getIndex() != readEntryIndex) {
        readEntryIndex = entry.getIndex();
        recordReader.wrap(entry.sliceRecords(), offset);
      }
      do {
        checkInvariant(recordReader.next(), "a replacement names the absent offset=%d", offset);
      } while (recordReader.getOffset() < offset);
      return Objects.requireNonNullElse(RecordDecoder.decodeTopic(template, recordReader), "");
    }

    /** Returns whether a committed record from {@code offset} on may have replaced a message. */
    private boolean hasReplacementFrom(long offset) {
      return Math.max(offset, replica.getLogStartOffset())
          < Math.min(replica.getCommitOffset(), getSource(replica).getReplacementEndOffset());
    }

    private void scanTable(String filter, ScanPosition position) {
      RetainedTable table = getTable(replica);
      Predicate<String> isMoved = createMovedTopicTest();
      String afterTopic =
          table.scanMessages(
              filter,
              position.afterTopic(),
              selection.endOffset(),
              MAX_TOPICS_PER_SCAN,
              retained ->
                  (retained.isReference() && retained.offset() < replica.getLogStartOffset())
                      || isMoved.test(retained.message().topic())
                      || addMessage(retained, table.getClientKey(retained.message().topic())));
      finishScanPage(position.offset(), afterTopic);
    }

    /** Finds the topics that a child of this shard had when the subscription started. */
    private Predicate<String> createMovedTopicTest() {
      int shardCount = Objects.requireNonNull(selection.retained()).shardCount();
      KeyRouter router = new KeyRouter(stream);
      return shardCount == 0 || !router.getRouting().mayHaveLostKeys(shardIndex)
          ? _ -> false
          : topic -> router.hashTopic(topic) % shardCount != shardIndex;
    }

    private void finishScanPage(long scanOffset, @Nullable String afterTopic) {
      callback.accept(
          new MessagePage(
              shardIndex,
              scanOffset,
              selection.endOffset(),
              messages,
              afterTopic == null ? null : new ScanPosition(afterTopic, scanOffset).formatToken(),
              List.of(),
              listTransfers(getTable(replica), messages),
              template.isCatchAll()
                  ? ((DeletionOffsetSource) replica.getStateMachine()).getDeletionNumber()
                  : MessagePage.ALL_DELETIONS,
              0));
    }

    /** Returns whether the page has room for another message. */
    private boolean addMessage(RetainedMessage retained, long clientKey) {
      budget.chargeMessage(retained.message());
      messages.add(createSourceMessage(retained, clientKey));
      return hasRoom();
    }

    private SourceMessage createSourceMessage(RetainedMessage retained, long clientKey) {
      RetainedMessage.Origin origin =
          replica.getVersionGate().isActive(ClusterVersion.V4) ? retained.origin() : null;
      return new SourceMessage(
          retained.offset(),
          retained.expiryStartMs(),
          markPublisher(retained.message(), clientKey),
          true,
          origin == null ? 0 : origin.timestampMs(),
          null,
          origin == null || origin.shardIndex() == RetainedMessage.Origin.OWN_SHARD
              ? null
              : new OriginalPosition(origin.shardIndex(), origin.offset()),
          0);
    }

    private boolean hasRoom() {
      return !budget.isSpent() && messages.size() < selection.maxMessages();
    }
  }

  private static List<RetainedChange.Transfer> listTransfers(
      RetainedTable table, List<SourceMessage> messages) {
    return table.listTransfers().stream()
        .filter(
            transfer ->
                messages.stream()
                    .anyMatch(
                        each -> transfer.includesMessage(each.message().topic(), each.offset())))
        .toList();
  }

  /** A retained message outlasts its session, and may precede the no-local subscription. */
  private static MqttMessage markPublisher(MqttMessage message, long clientKey) {
    return clientKey == Publication.NO_CLIENT
        ? message
        : message.withProperties(message.properties().withPublisherId(clientKey));
  }
}
