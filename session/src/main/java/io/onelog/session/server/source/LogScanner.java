package io.onelog.session.server.source;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.ReadIsolation;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.protocol.TopicLevels;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.TimedMessage;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.MarkerBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.state.RecordTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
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

  /** Rules out offsets without reading their records. */
  private interface CandidateFinder {
    CandidateFinder ALL_OFFSETS = (fromOffset, _) -> fromOffset;

    /** Returns the first offset of a range that may be selected, or else {@code endOffset}. */
    long findCandidateOffset(long fromOffset, long endOffset);
  }

  private static final int RECORDS_PER_WORK_UNIT = 16;

  /** A scan checks the work budget after this many records. */
  private static final int RECORDS_PER_SLICE = 2048;

  /** The most cached key hashes that one search checks. */
  private static final int MAX_SKIPPED_RECORDS = 1 << 17;

  private static final int SKIPPED_RECORDS_PER_WORK_UNIT = 256;

  /** A read grows by this size as long as each further part has a record that it may select. */
  private static final int READ_STEP_BYTES = 32 << 10;

  private final KeyHashCache keyHashes;

  /** The mean size of the records in the entry that was last scanned. */
  private final Int2IntHashMap recordBytesByStreamId = new Int2IntHashMap(0);

  private final int maxReplyBytes;
  private final WorkBudget workBudget;
  private final VersionGate versionGate;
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
      Decompressor decompressor,
      KeyHashCache keyHashes) {
    this.keyHashes = keyHashes;
    metadataView.addListener(
        metadata -> recordBytesByStreamId.keySet().removeIfInt(metadata::isStreamDeleted));
    this.maxReplyBytes = config.maxReplyBytes();
    this.metadataView = metadataView;
    workBudget = environment.loop().getWorkBudget();
    versionGate = environment.getVersionGate();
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
    long[] offsets = selection.offsets();
    KeyFilter filter = selection.filter();
    RecordSelector selector;
    CandidateFinder candidates = CandidateFinder.ALL_OFFSETS;
    if (offsets.length > 0) {
      selector = (record, _) -> Arrays.binarySearch(offsets, record.getOffset()) >= 0;
      candidates = (fromOffset, endOffset) -> findListedOffset(offsets, fromOffset, endOffset);
    } else if (filter.acceptsAllKeys()) {
      selector = (_, _) -> true;
    } else if (replica.isLeader()) {
      KeyHashCache.ShardView hashes =
          keyHashes.openShard(
              replica.getShardId(), replica.getLeaderEpoch(), selection.levelMask());
      selector =
          (record, template) -> {
            int keyHash = hashRecord(record, template, selection.levelMask());
            hashes.putHash(record.getOffset(), keyHash);
            return filter.acceptsKey(keyHash);
          };
      candidates =
          (fromOffset, endOffset) -> hashes.findCandidateOffset(filter, fromOffset, endOffset);
    } else {
      selector =
          (record, template) ->
              filter.acceptsKey(hashRecord(record, template, selection.levelMask()));
    }
    StreamInfo stream = metadataView.getMetadata().getStream(replica.getShardId().streamId());
    startScan(replica, stream, selection, selector, candidates, budget, callback);
  }

  /**
   * As {@link #scanLog}, for the records of a range that {@code selector} accepts. It does not wait
   * for the object store: the page is then null, and {@code onLoaded} runs when to try again.
   */
  void scanRange(
      Replica replica,
      long fromOffset,
      long endOffset,
      RecordSelector selector,
      Budget budget,
      Runnable onLoaded,
      Consumer<@Nullable MessagePage> callback) {
    VisibleRecords records = VisibleRecords.ofOriginals(replica);
    long startOffset =
        Math.max(Math.max(fromOffset, findDeliveryStartOffset(replica)), records.getStartOffset());
    if (records.prefetchRecords(startOffset, maxReplyBytes, onLoaded) != PrefetchStatus.READY) {
      callback.accept(null);
      return;
    }
    Selection range =
        Selection.ofRange(fromOffset, endOffset, KeyFilter.ALL_KEYS, Integer.MAX_VALUE);
    startScan(
        replica,
        findPolledStream(replica),
        range,
        selector,
        CandidateFinder.ALL_OFFSETS,
        budget,
        callback);
  }

  /** A poll also gets the last records of a sealed stream with outcomes, which it must count. */
  private @Nullable StreamInfo findPolledStream(Replica replica) {
    ClusterMetadata metadata = metadataView.getMetadata();
    int streamId = replica.getShardId().streamId();
    return metadata.isDeletedWithOutcomes(streamId)
        ? metadata.getStoredStream(streamId)
        : metadata.getStream(streamId);
  }

  private long findDeliveryStartOffset(Replica replica) {
    StreamInfo stream = findPolledStream(replica);
    return stream == null ? 0 : stream.getDeliveryStartOffset(replica.getShardId().index());
  }

  private int hashRecord(RecordReader record, TopicTemplate template, int levelMask) {
    if (levelMask == 0) {
      return KeyHashes.hashKey(record.getKey());
    }
    workBudget.charge(1);
    String topic = RecordDecoder.decodeTopic(template, record);
    return topic == null ? 0 : TopicLevels.hashLevels(topic, levelMask);
  }

  private static long findListedOffset(long[] offsets, long fromOffset, long endOffset) {
    int match = Arrays.binarySearch(offsets, fromOffset);
    int index = match < 0 ? ~match : match;
    return index < offsets.length ? Math.min(offsets[index], endOffset) : endOffset;
  }

  /** Returns the size of a read from {@code startOffset}. One byte reads exactly one entry. */
  private int computeReadBytes(int streamId, CandidateFinder candidates, long startOffset) {
    int stepLength =
        Math.ceilDiv(READ_STEP_BYTES, Math.max(1, recordBytesByStreamId.get(streamId)));
    long readBytes = 0;
    long offset = startOffset + 1;
    while (readBytes < maxReplyBytes
        && candidates.findCandidateOffset(offset, offset + stepLength) < offset + stepLength) {
      offset += stepLength;
      readBytes += READ_STEP_BYTES;
    }
    return Math.clamp(readBytes, 1, maxReplyBytes);
  }

  private void startScan(
      Replica replica,
      @Nullable StreamInfo stream,
      Selection selection,
      RecordSelector selector,
      CandidateFinder candidates,
      Budget budget,
      Consumer<@Nullable MessagePage> callback) {
    if (stream == null) {
      callback.accept(null);
      return;
    }
    VisibleRecords records = VisibleRecords.ofOriginals(replica);
    long firstOffset =
        Math.clamp(findDeliveryStartOffset(replica), selection.fromOffset(), selection.endOffset());
    long startOffset = Math.clamp(records.getStartOffset(), firstOffset, selection.endOffset());
    if (startOffset > firstOffset) {
      skippedRecords.increment(
          (double) replica.getSkippedOffsets().countRecords(firstOffset, startOffset));
    }
    long skipEndOffset =
        Math.clamp(
            Math.min(records.getEndOffset(), startOffset + MAX_SKIPPED_RECORDS),
            startOffset,
            selection.endOffset());
    long readOffset = candidates.findCandidateOffset(startOffset, skipEndOffset);
    workBudget.charge((readOffset - startOffset) / SKIPPED_RECORDS_PER_WORK_UNIT);
    Scan scan =
        new Scan(
            replica.getShardId(),
            stream.config(),
            selection,
            selector,
            budget,
            startOffset,
            readOffset,
            callback);
    if (readOffset == selection.endOffset()
        || (readOffset > startOffset && readOffset == skipEndOffset)) {
      scan.onReadCompleted(readOffset);
      return;
    }
    int maxBytes = computeReadBytes(stream.id(), candidates, readOffset);
    // A search for a session's backlog can cover a long log, and must not delay redelivery.
    boolean isSearch =
        selection.maxMessages() < Integer.MAX_VALUE && selection.offsets().length == 0;
    VisibleRecords.ofOriginals(replica, new ReadIsolation.Annotated(scan.uncommitted))
        .readPreferringCache(
            readOffset, maxBytes, isSearch ? IoClass.HISTORICAL : IoClass.REDELIVERY, scan);
  }

  private final class Scan implements ReadListener {
    private final ShardId shardId;
    private final StreamConfig config;
    private final Selection selection;
    private final RecordSelector selector;
    private final Budget budget;
    private final long startOffset;
    private final Consumer<@Nullable MessagePage> callback;
    private final List<SourceMessage> messages = new ArrayList<>();
    private final UncommittedBatches uncommitted = new UncommittedBatches();

    /** The markers that {@link #expectedOffset} has yet to pass, which are no gaps. */
    private final Set<Long> markerOffsets;

    /** The offset at which a limit ends the scan. */
    private long stopOffset;

    /** Whether compaction may have removed records that a session has yet to read. */
    private final boolean detectsGaps;

    private long expectedOffset;
    private long deletedEndOffset;
    private int recordCount;

    Scan(
        ShardId shardId,
        StreamConfig config,
        Selection selection,
        RecordSelector selector,
        Budget budget,
        long deletedEndOffset,
        long startOffset,
        Consumer<@Nullable MessagePage> callback) {
      this.shardId = shardId;
      this.config = config;
      this.selection = selection;
      this.selector = selector;
      this.budget = budget;
      this.startOffset = startOffset;
      this.callback = callback;
      this.deletedEndOffset = deletedEndOffset;
      stopOffset = selection.endOffset();
      expectedOffset = startOffset;
      detectsGaps =
          config.deleteUnread()
              && config.cleanup().isCompacted()
              && selection.offsets().length == 0;
      markerOffsets = detectsGaps ? new HashSet<>() : Set.of();
    }

    @Override
    public boolean visitEntry(Entry entry) {
      recordBytesByStreamId.put(
          shardId.streamId(), 1 + entry.getLength() / Math.max(1, entry.getRecordCount()));
      if (detectsGaps) {
        MarkerBatch.collectOffsets(entry.sliceRecords(), markerOffsets);
      }
      RecordTimes times = null;
      RecordReader records =
          entry.getRecordCount() > RECORDS_PER_SLICE ? largeEntryReader : smallEntryReader;
      records.wrap(entry.sliceRecords(), findNextOffset(startOffset));
      while (records.next() && records.getOffset() < stopOffset) {
        if (!advanceToOffset(records.getOffset())) {
          break;
        }
        expectedOffset++;
        if (budget.isSpent() || messages.size() >= selection.maxMessages() || !admitRecord()) {
          stopOffset = records.getOffset();
        } else if (selector.selectRecord(records, config.template())) {
          times = times == null ? RecordTimes.fromEntry(entry) : times;
          addMessage(records, times.getAppendTime(records.getOffset()), entry.getEpoch());
          if (selection.offsets().length > 0) {
            long nextOffset = findNextOffset(records.getOffset() + 1);
            workBudget.charge(
                (Math.min(nextOffset, entry.getEndOffset()) - records.getOffset())
                    / SKIPPED_RECORDS_PER_WORK_UNIT);
            records.skipToOffset(nextOffset);
          }
        }
      }
      records.releaseBuffer();
      return entry.getEndOffset() < stopOffset;
    }

    @Override
    public void onReadCompleted(long nextOffset) {
      scannedRecords.increment(recordCount);
      advanceToOffset(Math.min(nextOffset, stopOffset));
      callback.accept(
          new MessagePage(
              shardId.index(),
              selection.fromOffset(),
              Math.min(nextOffset, stopOffset),
              messages,
              versionGate.isActive(V3) ? deletedEndOffset : 0));
    }

    @Override
    public void onReadFailed() {
      callback.accept(null);
    }

    /** Returns the first offset from {@code fromOffset} on that the scan has yet to examine. */
    private long findNextOffset(long fromOffset) {
      return selection.offsets().length == 0
          ? fromOffset
          : findListedOffset(
              selection.offsets(), Math.max(fromOffset, expectedOffset), selection.endOffset());
    }

    /**
     * Notes a gap before {@code offset}, and returns false if messages precede it and so end the
     * scan.
     */
    private boolean advanceToOffset(long offset) {
      while (detectsGaps && expectedOffset < offset && markerOffsets.remove(expectedOffset)) {
        expectedOffset++;
      }
      if (detectsGaps && offset > expectedOffset) {
        if (!messages.isEmpty()) {
          stopOffset = expectedOffset;
          return false;
        }
        deletedEndOffset = offset;
      }
      expectedOffset = offset;
      return true;
    }

    /** Counts the next record, and returns false if the scan must yield the loop before it. */
    private boolean admitRecord() {
      if (++recordCount % RECORDS_PER_SLICE != 0) {
        return true;
      }
      workBudget.charge(RECORDS_PER_SLICE / RECORDS_PER_WORK_UNIT);
      return !workBudget.isExhausted();
    }

    private void addMessage(RecordReader records, AppendTime appendTime, int leaderEpoch) {
      SourceMessage.Uncommitted transaction = uncommitted.findTransaction(records);
      // An inbox may refer to a record that was routed before its abort.
      if (transaction != null
          && transaction.status() == SourceMessage.Status.ABORTED
          && selection.offsets().length == 0) {
        return;
      }
      TimedMessage timed = RecordDecoder.decodeTimedMessage(config.template(), records, appendTime);
      if (timed == null) {
        unmappableRecords.increment();
        return;
      }
      SourceMessage message =
          new SourceMessage(
              records.getOffset(),
              timed.expiryStartMs(),
              timed.message(),
              true,
              versionGate.isActive(V3) ? records.getTimestamp() : 0,
              null,
              null,
              versionGate.isActive(V5) ? leaderEpoch : 0);
      messages.add(
          budget.admitMessage(transaction == null ? message : message.asUncommitted(transaction)));
    }
  }
}
