package io.onelog.storage.log;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.storage.segment.EntryQuery.UNBOUNDED;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.EpochStart;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.WriteCallback;
import io.onelog.storage.log.LogChange.ClearLogDamage;
import io.onelog.storage.log.LogChange.DeleteThrough;
import io.onelog.storage.log.LogChange.Reset;
import io.onelog.storage.log.LogChange.TruncateAfter;
import io.onelog.storage.segment.EntryQuery;
import io.onelog.storage.segment.Segment;
import io.onelog.storage.wal.TailCache;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the arguments of one log's operations and passes them to the store's shared services. */
final class DiskShardLog implements ShardLog {
  /** The last segment is closed for retention only once it has this fraction of the full size. */
  private static final int MIN_SEGMENT_DIVISOR = 16;

  private static final long MAX_BUFFERS_PER_READ = 4;

  private final LogState state;
  private final StoreServices services;
  private final Journal journal;
  private final TailCache cache;

  DiskShardLog(LogState state, StoreServices services) {
    this.state = state;
    this.services = services;
    journal = services.journal();
    cache = journal.getCache();
  }

  @Override
  public ShardId getShardId() {
    return state.getShardId().withoutLogGeneration();
  }

  @Override
  public long getFirstIndex() {
    return state.getFirstIndex();
  }

  @Override
  public long getLastIndex() {
    return state.getLastIndex();
  }

  @Override
  public long getDurableIndex() {
    return state.getDurability().getDurableIndex();
  }

  @Override
  public long getStartOffset() {
    return state.getStartOffset();
  }

  @Override
  public long getEndOffset() {
    return state.getEndOffset();
  }

  @Override
  public long getSizeBytes() {
    return state.getSegments().getSizeBytes();
  }

  @Override
  public int getLastEpoch() {
    return state.getEpochs().getLastEpoch();
  }

  @Override
  public int getEpochAt(long index) {
    checkInvariant(
        index <= getLastIndex(),
        "index=%d exceeds lastIndex=%d, shardId=%s",
        index,
        getLastIndex(),
        getShardId());
    return state.getEpochs().getEpochAt(index);
  }

  @Override
  public List<EpochStart> getEpochHistory() {
    return state.getEpochs().getStarts();
  }

  @Override
  public void append(Entry entry) {
    state.checkContinuation(entry.getIndex(), entry.getBaseOffset(), entry.getEpoch());
    journal.appendEntry(state, entry);
  }

  @Override
  public void appendBulk(ByteBuffer entries, WriteCallback callback) {
    services.bulkWriter().append(state, entries, callback);
  }

  @Override
  public void repair(ByteBuffer entries, WriteCallback callback) {
    services.bulkWriter().repair(state, entries, callback);
  }

  @Override
  public @Nullable SegmentSummary findUntaggedSegment(long index) {
    Segment segment =
        index < getFirstIndex() || index > getLastIndex()
            ? null
            : state.getSegments().getByIndex(index);
    return segment == null
            || services.journal().getLoop().getDisk().getSegmentKey().isTagged(segment.getFile())
        ? null
        : segment.getSummary();
  }

  @Override
  public void truncateAfter(long index, long endOffset) {
    if (index >= getLastIndex()) {
      return;
    }
    checkInvariant(
        index >= getFirstIndex() - 1 && isPlausibleBaseOffset(index + 1, endOffset),
        "cannot truncate after index=%d with endOffset=%d, shardId=%s",
        index,
        endOffset,
        getShardId());
    applyChange(new TruncateAfter(index, endOffset));
    if (index >= getFirstIndex()) {
      // The read loads the index of the cut segment, which gives its size.
      readByIndex(index, 1, IoClass.HISTORICAL, new DiscardingCallback());
    }
  }

  @Override
  public void reset(long firstIndex, long startOffset, List<EpochStart> epochHistory) {
    checkInvariant(
        firstIndex >= 1 && startOffset >= 0,
        "cannot reset to firstIndex=%d, startOffset=%d, shardId=%s",
        firstIndex,
        startOffset,
        getShardId());
    applyChange(new Reset(firstIndex, startOffset, epochHistory));
  }

  @Override
  public List<SegmentSummary> getSegments() {
    return state.getSegments().getAll().stream().map(Segment::getSummary).toList();
  }

  @Override
  public @Nullable SegmentSummary findMissingSegment(long minIndex) {
    return state.getSegments().getAll().stream()
        .filter(segment -> segment.getLastIndex() >= minIndex && segment.getFile().isMissing())
        .findFirst()
        .map(Segment::getSummary)
        .orElse(null);
  }

  @Override
  public void setSegmentBytes(long segmentBytes) {
    state
        .getSegments()
        .setSegmentBytes(segmentBytes < 0 ? services.config().segmentBytes() : segmentBytes);
  }

  @Override
  public void closeLastSegment() {
    List<Segment> segments = state.getSegments().getAll();
    if (!segments.isEmpty()) {
      segments.getLast().getFile().close();
    }
  }

  @Override
  public void deleteSegmentsBefore(long index) {
    Segment lastDeleted = null;
    for (Segment segment : state.getSegments().getAll()) {
      if (segment.getLastIndex() >= index) {
        closeIfPartlyExpired(segment, index);
        break;
      }
      lastDeleted = segment;
    }
    if (lastDeleted != null) {
      applyChange(new DeleteThrough(lastDeleted.getLastIndex(), lastDeleted.getEndOffset()));
    }
  }

  @Override
  public boolean readCached(long index, Entry target) {
    return index >= getFirstIndex()
        && index <= getLastIndex()
        && state.getSegments().getByIndex(index).getFile().readCached(index, cache, target);
  }

  @Override
  public long findCachedIndex(long offset) {
    return offset >= getStartOffset() && offset < getEndOffset()
        ? state.getSegments().getByOffset(offset).getFile().findCachedIndex(offset, cache)
        : NO_INDEX;
  }

  @Override
  public void readByIndex(long index, int maxBytes, IoClass ioClass, ReadCallback callback) {
    EntryQuery query = new EntryQuery(index, UNBOUNDED, UNBOUNDED);
    submitExactRead(query, maxBytes, ioClass, callback);
  }

  @Override
  public void readByOffset(long offset, int maxBytes, IoClass ioClass, ReadCallback callback) {
    EntryQuery query = new EntryQuery(UNBOUNDED, offset, UNBOUNDED);
    submitExactRead(query, maxBytes, ioClass, callback);
  }

  @Override
  public void findByTimestamp(
      long timestamp, long minOffset, IoClass ioClass, ReadCallback callback) {
    EntryQuery query = new EntryQuery(UNBOUNDED, minOffset, timestamp);
    services.submitRead(ioClass, new ReadRequest(state, query, false, 0, callback));
  }

  @Override
  public Duration chargeExternalRead(IoClass ioClass, int byteCount) {
    return services.computeReadPause(ioClass, byteCount);
  }

  @Override
  public void setCommitPoint(long commitIndex, long commitOffset) {
    if (commitIndex > getCommitIndex()) {
      journal.setCommitPoint(state, commitIndex, commitOffset);
    }
  }

  @Override
  public long getCommitIndex() {
    return state.getCommitIndex();
  }

  @Override
  public long getCommitOffset() {
    return state.getCommitOffset();
  }

  @Override
  public void writeSnapshot(long index, List<byte[]> parts, Consumer<Boolean> callback) {
    services.snapshots().writeSnapshot(state, index, parts, callback);
  }

  @Override
  public long getSnapshotIndex() {
    return state.getSnapshot().index();
  }

  @Override
  public void readSnapshot(Consumer<@Nullable Snapshot> callback) {
    services.snapshots().readSnapshot(state, callback);
  }

  @Override
  public boolean isDamaged() {
    return state.isDamaged();
  }

  @Override
  public void clearDamaged() {
    if (isDamaged()) {
      applyChange(new ClearLogDamage());
    }
  }

  private void submitExactRead(
      EntryQuery query, int maxBytes, IoClass ioClass, ReadCallback callback) {
    int limit = (int) Math.min(maxBytes, MAX_BUFFERS_PER_READ * services.config().ioBufferBytes());
    services.submitRead(ioClass, new ReadRequest(state, query, true, limit, callback));
  }

  private void applyChange(LogChange change) {
    checkInvariant(!state.isDeleted(), "%s on the deleted log of shardId=%s", change, getShardId());
    journal.applyChange(state.getShardId(), change);
  }

  /** Lets a slow shard's expired entries be deleted before they have filled a whole segment. */
  private void closeIfPartlyExpired(Segment segment, long index) {
    if (segment.getFirstIndex() < index
        && segment.getSizeBytes() >= services.config().segmentBytes() / MIN_SEGMENT_DIVISOR) {
      segment.getFile().close();
    }
  }

  /** Tests {@code offset} against as much as is known without reading the disk. */
  private boolean isPlausibleBaseOffset(long index, long offset) {
    Entry entry = new Entry();
    if (readCached(index, entry)) {
      return entry.getBaseOffset() == offset;
    }
    SegmentSummary segment = state.getSegments().getByIndex(index).getSummary();
    return index == segment.firstIndex()
        ? offset == segment.baseOffset()
        : offset >= segment.baseOffset() && offset <= segment.endOffset();
  }

  private static final class DiscardingCallback implements ReadCallback {
    @Override
    public void onEntries(ByteBuffer entries) {}

    @Override
    public void onNotFound() {}

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {}
  }
}
