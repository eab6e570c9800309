package io.onelog.session.server.source;

import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.ScanPosition;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.server.retained.ReplacedMessages;
import io.onelog.stream.server.retained.Replacement;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.DeletionOffsetSource;
import java.util.ArrayList;
import java.util.List;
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

  RetainedReader(MetadataView metadataView, int maxReadBytes) {
    this.maxReadBytes = maxReadBytes;
    this.metadataView = metadataView;
  }

  static RetainedTable getTable(Replica replica) {
    return ((RetainedSource) replica.getStateMachine()).getRetainedTable();
  }

  /** Returns whether {@code selection} is read here and not from the log. */
  boolean isResponsible(Replica replica, Selection selection) {
    long offset = selection.fromOffset();
    return selection.retained() != null
        || (selection.offsets().length > 0
            && (offset < replica.getLogStartOffset()
                || (replica.isLeader() && getTable(replica).findMessage(offset) != null)));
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
        || replica.getCommitOffset() < selection.endOffset()) {
      callback.accept(null);
      return;
    }
    Read read =
        new Read(replica, selection, stream.config().template().isCatchAll(), budget, callback);
    Selection.Retained scan = selection.retained();
    if (scan == null) {
      read.readPayloads();
    } else if (scan.probedTopics().isEmpty()) {
      read.continueScan(scan.topicFilter(), ScanPosition.parseToken(scan.afterTopic()));
    } else {
      read.probeTopics(scan.probedTopics());
    }
  }

  private final class Read {
    private final Replica replica;
    private final Selection selection;
    private final boolean isCatchAll;
    private final LogScanner.Budget budget;
    private final Consumer<@Nullable MessagePage> callback;
    private final int shardIndex;
    private final List<SourceMessage> messages = new ArrayList<>();

    Read(
        Replica replica,
        Selection selection,
        boolean isCatchAll,
        LogScanner.Budget budget,
        Consumer<@Nullable MessagePage> callback) {
      this.replica = replica;
      this.selection = selection;
      this.isCatchAll = isCatchAll;
      this.budget = budget;
      this.callback = callback;
      shardIndex = replica.getShardId().index();
    }

    void readPayloads() {
      RetainedTable table = getTable(replica);
      long nextOffset = selection.fromOffset();
      for (long offset : selection.offsets()) {
        RetainedMessage retained = table.findMessage(offset);
        if (retained == null && offset >= replica.getLogStartOffset()) {
          break;
        }
        nextOffset = offset + 1;
        if (retained != null && !addMessage(retained, table.getClientKey(retained))) {
          break;
        }
      }
      callback.accept(new MessagePage(shardIndex, selection.fromOffset(), nextOffset, messages));
    }

    void probeTopics(List<String> topics) {
      RetainedTable table = getTable(replica);
      Predicate<String> isChanged =
          isCatchAll
              ? table::hasInheritableMessage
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
              MessagePage.ALL_DELETIONS));
    }

    /** Takes from the log the replaced messages that the table no longer has, and then the rest. */
    void continueScan(String filter, ScanPosition position) {
      long fromOffset =
          Math.max(replica.getLogStartOffset(), Math.max(selection.endOffset(), position.offset()));
      if (isHistoryComplete(Math.max(selection.endOffset(), position.offset()))) {
        scanTable(filter, position);
        return;
      }
      ReplacedMessages history = getTable(replica).getReplacedMessages();
      Predicate<Replacement> visitor =
          replaced ->
              replaced.previousOffset() >= selection.endOffset()
                  || replaced.topic().compareTo(position.afterTopic()) <= 0
                  || !TopicFilter.matches(filter, replaced.topic())
                  || addMessage(history.getPreviousMessage(replaced), replaced.clientKey());
      LongConsumer onCompleted =
          nextOffset -> {
            ScanPosition next = new ScanPosition(position.afterTopic(), nextOffset);
            if (!replica.isLeader()) {
              callback.accept(null);
            } else if (messages.isEmpty() && isHistoryComplete(nextOffset)) {
              scanTable(filter, next);
            } else {
              finishScanPage(nextOffset, next.afterTopic());
            }
          };
      new ReplacementSearch(fromOffset, visitor, onCompleted, () -> callback.accept(null))
          .startSearch(replica, maxReadBytes);
    }

    private boolean isHistoryComplete(long offset) {
      return offset >= replica.getCommitOffset()
          || offset >= getTable(replica).getReplacedMessages().getFirstCompleteOffset();
    }

    private void scanTable(String filter, ScanPosition position) {
      RetainedTable table = getTable(replica);
      String afterTopic =
          table.scanMessages(
              filter,
              position.afterTopic(),
              Math.max(selection.endOffset(), position.offset()),
              MAX_TOPICS_PER_SCAN,
              retained ->
                  retained.offset() >= selection.endOffset()
                      || addMessage(retained, table.getClientKey(retained)));
      finishScanPage(position.offset(), afterTopic);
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
              isCatchAll
                  ? ((DeletionOffsetSource) replica.getStateMachine()).getDeletionNumber()
                  : MessagePage.ALL_DELETIONS));
    }

    /** Returns whether the page has room for another message. */
    private boolean addMessage(RetainedMessage retained, long clientKey) {
      if (retained.isReference() && retained.offset() < replica.getLogStartOffset()) {
        return true;
      }
      budget.chargeMessage(retained.message());
      messages.add(
          new SourceMessage(
              retained.offset(),
              retained.expiryStartMs(),
              markPublisher(retained.message(), clientKey),
              true));
      return !budget.isSpent() && messages.size() < selection.maxMessages();
    }
  }

  private static List<RetainedTable.Transfer> listTransfers(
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
