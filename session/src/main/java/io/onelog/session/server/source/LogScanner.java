package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.shard.AppendTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Picks the records of a {@link Selection} out of a replica's log. Only those are decoded. */
final class LogScanner {
  /** The bytes of messages that one reply may still take, shared by all of its scans. */
  static class Budget {
    private long remainingBytes;

    Budget(long remainingBytes) {
      this.remainingBytes = remainingBytes;
    }

    void chargeMessage(MqttMessage message) {
      chargeBytes(MessageSizes.estimateBytes(message));
    }

    void chargeBytes(long sizeBytes) {
      remainingBytes -= sizeBytes;
    }

    /** Charges {@code message}, and returns it as the reply is to carry it. */
    SourceMessage admitMessage(SourceMessage message) {
      chargeMessage(message.message());
      return message;
    }

    boolean isSpent() {
      return remainingBytes <= 0;
    }
  }

  private final int maxReplyBytes;
  private final MetadataView metadataView;
  private final RecordReader records;
  private final Counter skippedRecords;
  private final Counter unmappableRecords;

  LogScanner(
      MeterRegistry metrics,
      SessionConfig.Routing config,
      MetadataView metadataView,
      Decompressor decompressor) {
    this.maxReplyBytes = config.maxReplyBytes();
    this.metadataView = metadataView;
    records = new RecordReader(decompressor);
    skippedRecords = metrics.counter("onelog.session.records.skipped", "reason", "deleted");
    unmappableRecords = metrics.counter("onelog.session.records.skipped", "reason", "no-topic");
  }

  Budget createBudget() {
    return new Budget(maxReplyBytes);
  }

  /**
   * Scans from memory if it can, and then calls {@code callback} during this call. The page is null
   * if the log cannot be read at present. Records that retention has deleted are passed over.
   */
  void scanLog(
      Replica replica,
      Selection selection,
      Budget budget,
      Consumer<@Nullable MessagePage> callback) {
    StreamInfo stream = metadataView.getMetadata().getStream(replica.getShardId().streamId());
    if (stream == null) {
      callback.accept(null);
      return;
    }
    long startOffset =
        Math.clamp(replica.getLogStartOffset(), selection.fromOffset(), selection.endOffset());
    skippedRecords.increment((double) (startOffset - selection.fromOffset()));
    Scan scan =
        new Scan(
            replica.getShardId().index(),
            stream.config(),
            selection,
            budget,
            startOffset,
            callback);
    if (startOffset == selection.endOffset()) {
      scan.onReadCompleted(startOffset);
      return;
    }
    // A limit of one byte reads exactly one entry.
    int maxBytes = selection.offsets().length == 1 ? 1 : maxReplyBytes;
    long nextOffset = replica.readCachedRecords(startOffset, maxBytes, scan);
    if (nextOffset != Replica.CACHE_MISS) {
      scan.onReadCompleted(nextOffset);
    } else {
      // A search for a session's backlog can cover a long log, and must not delay redelivery.
      boolean isSearch =
          selection.maxMessages() < Integer.MAX_VALUE && selection.offsets().length == 0;
      replica.readRecords(
          startOffset, maxBytes, isSearch ? IoClass.HISTORICAL : IoClass.REDELIVERY, scan);
    }
  }

  private final class Scan implements ReadListener {
    private final int shardIndex;
    private final StreamConfig config;
    private final Selection selection;
    private final Budget budget;
    private final long startOffset;
    private final Consumer<@Nullable MessagePage> callback;
    private final List<SourceMessage> messages = new ArrayList<>();

    /** The offset at which a limit ends the scan. */
    private long stopOffset;

    Scan(
        int shardIndex,
        StreamConfig config,
        Selection selection,
        Budget budget,
        long startOffset,
        Consumer<@Nullable MessagePage> callback) {
      this.shardIndex = shardIndex;
      this.config = config;
      this.selection = selection;
      this.budget = budget;
      this.startOffset = startOffset;
      this.callback = callback;
      stopOffset = selection.endOffset();
    }

    @Override
    public boolean visitEntry(Entry entry) {
      long appendTimeMillis = AppendTimes.readAppendTime(entry);
      records.wrap(entry.sliceRecords(), startOffset);
      while (records.next() && records.getOffset() < stopOffset) {
        if (budget.isSpent() || messages.size() >= selection.maxMessages()) {
          stopOffset = records.getOffset();
        } else if (isSelected()) {
          addMessage(
              appendTimeMillis == AppendTimes.NO_APPEND_TIME
                  ? records.getTimestamp()
                  : appendTimeMillis);
        }
      }
      return entry.getEndOffset() < stopOffset;
    }

    @Override
    public void onReadCompleted(long nextOffset) {
      callback.accept(
          new MessagePage(
              shardIndex, selection.fromOffset(), Math.min(nextOffset, stopOffset), messages));
    }

    @Override
    public void onReadFailed() {
      callback.accept(null);
    }

    private boolean isSelected() {
      if (selection.offsets().length > 0) {
        return Arrays.binarySearch(selection.offsets(), records.getOffset()) >= 0;
      }
      KeyFilter filter = selection.filter();
      return filter.acceptsAllKeys() || filter.acceptsKey(KeyHashes.hashKey(records.getKey()));
    }

    private void addMessage(long timestampMs) {
      MqttMessage message = RecordDecoder.decodeMessage(config.template(), records);
      if (message == null) {
        unmappableRecords.increment();
        return;
      }
      messages.add(
          budget.admitMessage(SourceMessage.of(config, records.getOffset(), timestampMs, message)));
    }
  }
}
