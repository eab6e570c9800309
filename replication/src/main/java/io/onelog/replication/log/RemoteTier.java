package io.onelog.replication.log;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TieringConfig;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.protocol.SnapshotChunk.LogOrigin;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteLogReader;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.EpochStart;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its uploaded entries, and the choice of the local copies that it can spare.
 * Entries leave the disk only if the stored snapshot lists their objects, so a restart or a new
 * replica that has a snapshot knows where all earlier entries are.
 */
public final class RemoteTier {
  /** A follower skips the uploaded entries if it lacks more than this many snapshot intervals. */
  private static final int MAX_COPIED_SNAPSHOT_INTERVALS = 4;

  private final ReplicationContext context;
  private final ShardLog log;
  private final UploadVerifier verifier;
  private RemoteIndex appliedIndex = RemoteIndex.EMPTY;

  /** That of the stored snapshot, or an earlier one. */
  private RemoteIndex storedIndex = RemoteIndex.EMPTY;

  private long evictionBlockedIndex;
  private long nextHistoricalReadNanos = Long.MIN_VALUE;

  RemoteTier(ReplicationContext context, ShardLog log) {
    this.context = context;
    this.log = log;
    verifier = new UploadVerifier(context, log);
  }

  /**
   * Returns the last applied index. Even if that is uncommitted, its objects have been verified.
   */
  public RemoteIndex getIndex() {
    return appliedIndex;
  }

  void setAppliedIndex(RemoteIndex index) {
    appliedIndex = index;
  }

  void setStoredIndex(RemoteIndex index) {
    storedIndex = index;
  }

  /** Returns the first offset that the disk or the store holds. */
  long getFirstOffset() {
    return appliedIndex.findFirstOffset(log.getStartOffset());
  }

  /**
   * Returns whether entries are uploaded. Compaction rewrites its chunks, so they are uploaded only
   * once it is off: they follow the log start, and are read by their indexes.
   */
  public boolean isTiered() {
    StreamInfo stream = context.getMetadata().getStoredStream(log.getShardId().streamId());
    return context.getRemoteStore() != null
        && stream != null
        && !stream.isInternal()
        && stream.config().getTiering().isEnabled()
        && !stream.config().cleanup().isCompacted();
  }

  /**
   * Returns the last entry of the segments that {@code config} and the free space can spare, or 0.
   */
  long findLastEvictableIndex(StreamConfig config, long logStartOffset) {
    evictionBlockedIndex = 0;
    if (appliedIndex.getLastIndex() < log.getFirstIndex() || !isTiered()) {
      return 0;
    }
    List<SegmentSummary> segments = log.getSegments();
    long evictableOffset =
        SegmentExpiry.findExpiredOffset(
            segments, _ -> false, context.getStore().getWritableBytes());
    long expiredOffset = isStoreAvailable() ? findLocallyExpiredOffset(segments, config) : 0;
    if (expiredOffset > Math.max(evictableOffset, log.getStartOffset())
        && verifier.verifyUploads(appliedIndex, logStartOffset)) {
      evictableOffset = expiredOffset;
    }
    long lastIndex = 0;
    for (SegmentSummary segment : segments) {
      if (segment.endOffset() > evictableOffset
          || segment.lastIndex() > appliedIndex.getLastIndex()) {
        if (segment.baseOffset() < segment.endOffset()
            && segment.endOffset() <= Math.min(evictableOffset, appliedIndex.getEndOffset())) {
          evictionBlockedIndex = appliedIndex.getLastIndex() + 1;
        }
        break;
      }
      lastIndex = segment.lastIndex();
    }
    return lastIndex;
  }

  /**
   * Returns whether uploaded records stay on the disk only for the entries without records that
   * follow them in their segment, as the entry with the last index does in an idle shard.
   */
  public boolean needsUploadWithoutRecords() {
    return evictionBlockedIndex > appliedIndex.getLastIndex()
        && context.getVersionGate().isActive(ClusterVersion.V4);
  }

  /** The index after such an upload starts a new segment, so that it blocks no eviction again. */
  void prepareAppend(Entry entry) {
    if (entry.getType() == EntryType.REMOTE_INDEX) {
      RemoteIndex index = RemoteIndex.decode(entry.sliceState());
      if (appliedIndex.isContinuedWithoutRecordsBy(index)) {
        log.closeLastSegment();
      }
    }
  }

  /** A timestamp in the future does not keep the segments that follow it on the disk. */
  private long findLocallyExpiredOffset(List<SegmentSummary> segments, StreamConfig config) {
    TieringConfig tiering = config.getTiering();
    long oldestKeptMillis =
        SegmentExpiry.computeOldestKeptMillis(
            context.getLoop().getClock(),
            TieringConfig.resolveLimit(tiering.localRetentionMs(), config.retentionMs()));
    long oldEndOffset =
        segments.stream()
            .filter(segment -> segment.maxElapsedMillis() != Entry.NO_TIMESTAMP)
            .filter(segment -> segment.maxElapsedMillis() < oldestKeptMillis)
            .mapToLong(SegmentSummary::endOffset)
            .max()
            .orElse(0);
    return SegmentExpiry.findExpiredOffset(
        segments,
        segment -> segment.endOffset() <= oldEndOffset,
        TieringConfig.resolveLimit(tiering.localRetentionBytes(), config.retentionBytes()));
  }

  /** Returns the last entry whose object the stored snapshot lists, or 0. */
  long getLastStoredIndex() {
    return storedIndex.getLastIndex();
  }

  /** Returns where the log of a follower starts once it has installed the stored snapshot. */
  public LogOrigin getSnapshotOrigin() {
    List<EpochStart> epochs = List.copyOf(log.getEpochHistory());
    return canSkipUploadedEntries()
        ? new LogOrigin(storedIndex.getLastIndex() + 1, storedIndex.getEndOffset(), epochs)
        : new LogOrigin(log.getFirstIndex(), log.getStartOffset(), epochs);
  }

  /**
   * Returns whether a follower that needs entry {@code nextIndex} does better with the snapshot.
   */
  public boolean isFarBehindUploads(long nextIndex) {
    long lastIndex = storedIndex.getLastIndex();
    if (nextIndex > lastIndex || !canSkipUploadedEntries()) {
      return false;
    }
    long skippedBytes =
        log.getSegments().stream()
            .filter(
                segment -> segment.firstIndex() >= nextIndex && segment.lastIndex() <= lastIndex)
            .mapToLong(SegmentSummary::sizeBytes)
            .sum();
    return nextIndex <= log.getFirstIndex()
        || skippedBytes
            > (long) MAX_COPIED_SNAPSHOT_INTERVALS * context.getLimits().snapshotIntervalBytes();
  }

  /**
   * Returns whether a follower that installs the stored snapshot continues after {@code index}, and
   * reaches the snapshot's index within about one snapshot interval.
   */
  public boolean canSkipEntryWithShortTail(long index) {
    long lastIndex = storedIndex.getLastIndex();
    return index <= lastIndex
        && lastIndex + 1 >= log.getFirstIndex()
        && areUploadsReadable()
        && estimateBytes(lastIndex + 1, log.getSnapshotIndex())
            <= context.getLimits().snapshotIntervalBytes();
  }

  /** Assumes that the entries of a segment have equal sizes. */
  private long estimateBytes(long firstIndex, long lastIndex) {
    long sizeBytes = 0;
    for (SegmentSummary segment : log.getSegments()) {
      long entryCount =
          Math.min(lastIndex, segment.lastIndex()) + 1 - Math.max(firstIndex, segment.firstIndex());
      if (entryCount > 0) {
        sizeBytes +=
            segment.sizeBytes() / (segment.lastIndex() + 1 - segment.firstIndex()) * entryCount;
      }
    }
    return sizeBytes;
  }

  private boolean canSkipUploadedEntries() {
    return storedIndex.getLastIndex() >= log.getFirstIndex() && areUploadsReadable();
  }

  private boolean areUploadsReadable() {
    RemoteStore store = context.getRemoteStore();
    return isTiered() && store != null && store.isReadable().getAsBoolean();
  }

  private boolean isStoreAvailable() {
    RemoteStore store = context.getRemoteStore();
    return store != null && store.isAvailable().getAsBoolean();
  }

  /**
   * As {@link RemoteLogReader#readByOffset}. Historical reads share the disk reads' rate limit,
   * because they take the same network and loops from live traffic.
   */
  void readByOffset(long offset, int maxBytes, IoClass ioClass, ReadCallback callback) {
    Runnable read =
        () ->
            startRead(
                callback,
                reader ->
                    reader.readByOffset(
                        log.getShardId(), appliedIndex, offset, maxBytes, ioClass, callback));
    long nowNanos = context.getLoop().getMonotonicNanos();
    if (ioClass == IoClass.HISTORICAL && nextHistoricalReadNanos > nowNanos) {
      context.getLoop().schedule(Duration.ofNanos(nextHistoricalReadNanos - nowNanos), read);
    } else {
      read.run();
    }
  }

  /** Counts the {@code byteCount} bytes of entries that a read of {@code ioClass} has returned. */
  void chargeRead(IoClass ioClass, int byteCount) {
    Duration pause = log.chargeExternalRead(ioClass, byteCount);
    if (pause.isPositive()) {
      nextHistoricalReadNanos = context.getLoop().getMonotonicNanos() + pause.toNanos();
    }
  }

  /** As {@link RemoteLogReader#readByIndex}. */
  void readByIndex(long index, int maxBytes, ReadCallback callback) {
    startRead(
        callback,
        reader -> reader.readByIndex(log.getShardId(), appliedIndex, index, maxBytes, callback));
  }

  /**
   * As {@link RemoteLogReader#findByTimestamp}, in the ranges that the disk does not hold whole.
   */
  void findByTimestamp(long timestamp, long minOffset, ReadCallback callback) {
    RemoteIndex evicted = getEvictedIndex();
    startRead(
        callback,
        reader ->
            reader.findByTimestamp(log.getShardId(), evicted, timestamp, minOffset, callback));
  }

  /** As {@link RemoteLogReader#prefetch}. */
  PrefetchStatus prefetch(long offset, int maxBytes, Runnable onChange) {
    RemoteStore store = context.getRemoteStore();
    return store == null
        ? PrefetchStatus.FAILED
        : store.reader().prefetch(log.getShardId(), appliedIndex, offset, maxBytes, onChange);
  }

  /** As {@link RemoteLogReader#findSpans}, in the ranges that the disk does not hold whole. */
  public void findSpans(
      RecordQuery query, long fromOffset, Consumer<@Nullable CandidateSpans> callback) {
    RemoteStore store = context.getRemoteStore();
    RemoteIndex evicted = getEvictedIndex();
    if (store == null || fromOffset >= evicted.getEndOffset()) {
      context.getLoop().execute(() -> callback.accept(null));
    } else {
      store.reader().findSpans(log.getShardId(), evicted, query, fromOffset, callback);
    }
  }

  private RemoteIndex getEvictedIndex() {
    return new RemoteIndex(
        appliedIndex.startOffset(),
        appliedIndex.ranges().stream()
            .filter(range -> range.entries().baseOffset() < log.getStartOffset())
            .toList());
  }

  private void startRead(ReadCallback callback, Consumer<RemoteLogReader> read) {
    RemoteStore store = context.getRemoteStore();
    if (store == null) {
      context.getLoop().execute(() -> callback.onDamaged(0, 0));
    } else {
      read.accept(store.reader());
    }
  }
}
