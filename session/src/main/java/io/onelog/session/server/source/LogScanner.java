package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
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

  /** Decides whether the current record of a reader is decoded. */
  interface RecordSelector {
    boolean selectRecord(RecordReader record, TopicTemplate template);
  }

  private static final int RECORDS_PER_WORK_UNIT = 16;

  /** A scan checks the work budget after this many records. */
  private static final int RECORDS_PER_SLICE = 2048;

  private final int maxReplyBytes;
  private final WorkBudget workBudget;
  private final MetadataView metadataView;
  private final Counter scannedRecords;
  private final Counter skippedRecords;
  private final Counter unmappableRecords;
  private final RecordReader smallEntryReader;

  /** Keeps a batch decompressed between its slices, while other shards' batches are scanned. */
  private final RecordReader largeEntryReader;

  LogScanner(
      Environment environment,
      SessionConfig.Routing config,
      MetadataView metadataView,
      Decompressor decompressor) {
    this.maxReplyBytes = config.maxReplyBytes();
    this.metadataView = metadataView;
    workBudget = environment.loop().getWorkBudget();
    smallEntryReader = new RecordReader(decompressor);
    largeEntryReader = new RecordReader(decompressor);
    MeterRegistry metrics = environment.metrics();
    scannedRecords = metrics.counter("onelog.session.records.scanned");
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
    startScan(replica, selection, (record, _) -> isSelected(selection, record), budget, callback);
  }

  /** As {@link #scanLog}, for the records of a range that {@code selector} accepts. */
  void scanRange(
      Replica replica,
      long fromOffset,
      long endOffset,
      RecordSelector selector,
      Budget budget,
      Consumer<@Nullable MessagePage> callback) {
    Selection range =
        Selection.ofRange(fromOffset, endOffset, KeyFilter.ALL_KEYS, Integer.MAX_VALUE);
    startScan(replica, range, selector, budget, callback);
  }

  private static boolean isSelected(Selection selection, RecordReader record) {
    if (selection.offsets().length > 0) {
      return Arrays.binarySearch(selection.offsets(), record.getOffset()) >= 0;
    }
    KeyFilter filter = selection.filter();
    return filter.acceptsAllKeys() || filter.acceptsKey(KeyHashes.hashKey(record.getKey()));
  }

  private void startScan(
      Replica replica,
      Selection selection,
      RecordSelector selector,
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
            selector,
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
    private final RecordSelector selector;
    private final Budget budget;
    private final long startOffset;
    private final Consumer<@Nullable MessagePage> callback;
    private final List<SourceMessage> messages = new ArrayList<>();

    /** The offset at which a limit ends the scan. */
    private long stopOffset;

    private int recordCount;

    Scan(
        int shardIndex,
        StreamConfig config,
        Selection selection,
        RecordSelector selector,
        Budget budget,
        long startOffset,
        Consumer<@Nullable MessagePage> callback) {
      this.shardIndex = shardIndex;
      this.config = config;
      this.selection = selection;
      this.selector = selector;
      this.budget = budget;
      this.startOffset = startOffset;
      this.callback = callback;
      stopOffset = selection.endOffset();
    }

    @Override
    public boolean visitEntry(Entry entry) {
      long appendTimeMillis = AppendTimes.readAppendTime(entry);
      RecordReader records =
          entry.getRecordCount() > RECORDS_PER_SLICE ? largeEntryReader : smallEntryReader;
      records.wrap(entry.sliceRecords(), startOffset);
      while (records.next() && records.getOffset() < stopOffset) {
        if (budget.isSpent() || messages.size() >= selection.maxMessages() || !admitRecord()) {
          stopOffset = records.getOffset();
        } else if (selector.selectRecord(records, config.template())) {
          addMessage(
              records,
              appendTimeMillis == AppendTimes.NO_APPEND_TIME
                  ? records.getTimestamp()
                  : appendTimeMillis);
        }
      }
      records.releaseBuffer();
      return entry.getEndOffset() < stopOffset;
    }

    @Override
    public void onReadCompleted(long nextOffset) {
      scannedRecords.increment(recordCount);
      callback.accept(
          new MessagePage(
              shardIndex, selection.fromOffset(), Math.min(nextOffset, stopOffset), messages));
    }

    @Override
    public void onReadFailed() {
      callback.accept(null);
    }

    /** Counts the next record, and returns false if the scan must yield the loop before it. */
    private boolean admitRecord() {
      if (++recordCount % RECORDS_PER_SLICE != 0) {
        return true;
      }
      workBudget.charge(RECORDS_PER_SLICE / RECORDS_PER_WORK_UNIT);
      return !workBudget.isExhausted();
    }

    private void addMessage(RecordReader records, long timestampMs) {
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
