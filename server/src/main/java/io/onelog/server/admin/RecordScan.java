package io.onelog.server.admin;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Query.ReadRecords}, shard after shard, until a budget is spent. It starts at a
 * random shard, so that repeated queries starve none. It moves to the loop of each shard in turn,
 * and calls its callback on any of them. The result omits a shard that it can neither read nor
 * report the end of.
 */
final class RecordScan implements ReadListener, IndexedScan.Page {
  /** Bounds both the bytes read and the bytes returned, each but for its last item. */
  private static final int MAX_BYTES = 512 << 10;

  /** Bounds the time on the loop when batches are compressed and a filter matches little. */
  private static final int MAX_SCANNED_BYTES = 8 * MAX_BYTES;

  /**
   * Bounds the reads of the searches for start offsets. Further searches wait for the next page.
   */
  private static final int MAX_SEARCH_READ_COUNT = 256;

  /** A search by key or time continues in the next page after this time. */
  private static final Duration MAX_SEARCH_TIME = Duration.ofSeconds(2);

  // A compressed record may be far larger than any request, so it is truncated.
  private static final int MAX_RECORD_BYTES = 2 << 20;
  private static final int MAX_HEADER_COUNT = 1024;

  private final StorageAccess storage;
  private final StreamInfo stream;
  private final Query.ReadRecords query;
  private final Consumer<QueryResult> callback;
  private final RecordSelector selector;
  private final long deadlineNanos;
  private final Iterator<Integer> remainingShards;
  private final Map<Integer, ReadPosition> nextOffsets = new TreeMap<>();
  private final List<QueryResult.StoredRecord> records = new ArrayList<>();
  private long readBytes;
  private long scannedBytes;
  private long returnedBytes;
  private long searchedBytes;
  private int searchReadCount;
  private boolean isAtEnd = true;

  /** Each failed confirmation takes a timeout, so a scan attempts no further one. */
  private boolean hasFailedConfirmation;

  // The shard that is being read.
  private int shardIndex;
  private @Nullable RecordReader loopReader;
  private long nextOffset;
  private long commitOffset;
  private boolean isStoppedEarly;

  RecordScan(
      StorageAccess storage,
      StreamInfo stream,
      Query.ReadRecords query,
      Consumer<QueryResult> callback) {

    this.storage = storage;
    this.stream = stream;
    this.query = query;
    this.callback = callback;
    selector = new RecordSelector(query, stream.config().template());
    deadlineNanos = storage.mainLoop().getMonotonicNanos() + MAX_SEARCH_TIME.toNanos();
    List<Integer> shardIndexes = new ArrayList<>(query.offsets().keySet());
    Collections.shuffle(shardIndexes, storage.mainLoop().getRandom());
    remainingShards = shardIndexes.iterator();
  }

  void readNextShard() {
    if (remainingShards.hasNext()) {
      shardIndex = remainingShards.next();
      storage.executeOnOwner(new ShardId(stream.id(), shardIndex), this::readShard);
    } else {
      callback.accept(new QueryResult.Records(records, nextOffsets, isAtEnd));
    }
  }

  private void readShard(ShardLoopAccess owner) {
    loopReader = owner.reader();
    Replica replica = owner.replicas().getReplica(new ShardId(stream.id(), shardIndex));
    if (replica != null && replica.isLeader() && !hasFailedConfirmation) {
      replica.confirmLeadership(
          isConfirmed -> {
            hasFailedConfirmation = !isConfirmed;
            readReplica(owner, isConfirmed);
          });
    } else {
      readReplica(owner, false);
    }
  }

  /** Only a leader that {@code isConfirmed} knows the end of the log. */
  private void readReplica(ShardLoopAccess owner, boolean isConfirmed) {
    Replica replica = owner.replicas().getReplica(new ShardId(stream.id(), shardIndex));
    ReadPosition position = requireNonNull(query.offsets().get(shardIndex));
    long requested = position.offset();
    boolean needsSearch = position.search() != null || requested < -1;
    isAtEnd &= isConfirmed;
    if (replica == null
        || !replica.canServeReads()
        || !replica.isStateCurrent()
        || !(isConfirmed
            || (!needsSearch
                && requested >= 0
                && requested < VisibleRecords.ofCommitted(replica).getEndOffset()))) {
      readNextShard();
      return;
    }

    VisibleRecords source = VisibleRecords.ofCommitted(replica);
    commitOffset = source.getEndOffset();
    RecordQuery indexQuery = selector.createIndexQuery();
    if (needsSearch) {
      searchStartOffset(source, position);
    } else if (indexQuery != null && requested >= 0 && !isOverdue()) {
      new IndexedScan(owner, replica, selector, indexQuery, owner.reader(), commitOffset, this)
          .startScan(requested);
    } else if (indexQuery != null && requested >= 0) {
      finishShard(requested, false);
    } else {
      readFromOffset(source, requested == -1 ? commitOffset : requested);
    }
  }

  private void searchStartOffset(VisibleRecords source, ReadPosition requested) {
    nextOffset = commitOffset;
    Consumer<TailOffsetSearch.Result> onResult =
        result -> {
          searchedBytes += result.scannedBytes();
          searchReadCount += result.readCount();
          if (result.position().search() == null) {
            readFromOffset(source, result.position().offset());
          } else {
            nextOffsets.put(shardIndex, result.position());
            isAtEnd = false;
            readNextShard();
          }
        };
    boolean mayRead =
        searchedBytes < TailOffsetSearch.MAX_SCANNED_BYTES
            && searchReadCount < MAX_SEARCH_READ_COUNT;
    new TailOffsetSearch(source, requireNonNull(loopReader), onResult, this::onReadFailed)
        .startSearch(requested, mayRead);
  }

  private void readFromOffset(VisibleRecords source, long offset) {
    nextOffset = Math.max(source.getStartOffset(), offset);
    isStoppedEarly = false;
    if (nextOffset < commitOffset && readBytes < MAX_BYTES && !isResultFull()) {
      source.readPreferringCache(
          nextOffset, (int) (MAX_BYTES - readBytes), IoClass.HISTORICAL, this);
    } else {
      onReadCompleted(nextOffset);
    }
  }

  @Override
  public boolean visitEntry(Entry entry) {
    readBytes += entry.getLength();
    RecordReader reader = requireNonNull(loopReader).wrap(entry.sliceRecords(), nextOffset);
    while (reader.next()) {
      isStoppedEarly = isResultFull();
      if (isStoppedEarly) {
        reader.releaseBuffer();
        return false;
      }
      nextOffset = reader.getOffset() + 1;
      scannedBytes += reader.getBody().getLength();
      QueryResult.StoredRecord record = selector.selectRecord(reader, shardIndex);
      if (record != null) {
        addRecord(record, reader.getBody().getLength());
      }
    }
    return true;
  }

  /** In a compacted shard {@code endOffset} may lie beyond the last visited record. */
  @Override
  public void onReadCompleted(long endOffset) {
    finishShard(isStoppedEarly ? nextOffset : Math.max(nextOffset, endOffset), false);
  }

  @Override
  public void onReadFailed() {
    callback.accept(
        new QueryResult.Unavailable(
            "cannot read offset %d of shard %d at present".formatted(nextOffset, shardIndex)));
  }

  private boolean isResultFull() {
    return records.size() >= query.maxRecordCount()
        || returnedBytes >= MAX_BYTES
        || scannedBytes >= MAX_SCANNED_BYTES;
  }

  @Override
  public boolean hasRoom() {
    return !isResultFull();
  }

  @Override
  public boolean isOverdue() {
    return storage.mainLoop().getMonotonicNanos() >= deadlineNanos;
  }

  @Override
  public void addRecord(QueryResult.StoredRecord record, int sizeBytes) {
    returnedBytes += sizeBytes;
    records.add(record);
  }

  /** A shard that fails without a record is omitted, so that another replica is asked. */
  @Override
  public void finishShard(long resumeOffset, boolean hasFailed) {
    if (!hasFailed || (!records.isEmpty() && records.getLast().shardIndex() == shardIndex)) {
      nextOffsets.put(shardIndex, ReadPosition.ofOffset(resumeOffset));
    }
    isAtEnd &= resumeOffset >= commitOffset;
    readNextShard();
  }

  /** Copies the current record of {@code reader}, up to the limits on size and header count. */
  static QueryResult.StoredRecord copyRecord(
      RecordReader reader, int shardIndex, @Nullable String topic) {
    boolean isTruncated = reader.getBody().getLength() > MAX_RECORD_BYTES;
    List<QueryResult.StoredHeader> headers = new ArrayList<>();
    reader.rewindHeaders();
    while (!isTruncated && reader.nextHeader()) {
      isTruncated = headers.size() == MAX_HEADER_COUNT;
      if (!isTruncated) {
        headers.add(
            new QueryResult.StoredHeader(
                reader.getHeaderName().toString(), copyField(reader.getHeaderValue())));
      }
    }
    return new QueryResult.StoredRecord(
        shardIndex,
        reader.getOffset(),
        reader.getTimestamp(),
        topic,
        copyField(reader.getKey()),
        copyField(reader.getValue()),
        headers,
        isTruncated);
  }

  private static byte @Nullable [] copyField(Slice field) {
    return field.isNull()
        ? null
        : new Slice().wrap(field, 0, Math.min(field.getLength(), MAX_RECORD_BYTES)).toByteArray();
  }
}
