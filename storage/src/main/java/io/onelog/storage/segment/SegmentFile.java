package io.onelog.storage.segment;

import static java.util.Objects.requireNonNull;
import static org.agrona.BitUtil.align;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.ShardLog;
import io.onelog.storage.wal.TailCache;
import io.onelog.storage.wal.WalBuffer;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping of one file of consecutive entries. The file is a series of runs. Each run starts
 * on a block boundary, holds entries with {@link EntryTags} back to back and is padded with zeros,
 * so no block is written twice. The file is never truncated, and never appended to by a later boot:
 * which of its entries belong to the log is up to the {@link Segment}s that refer to it.
 *
 * <p>An entry gets its file position when it is added. It is written later, as part of a run.
 *
 * <p>An active file keeps only its recent spans in memory, in its live index. The earlier ones are
 * loaded from disk when a read needs them, like all spans of an inactive file.
 */
public final class SegmentFile {
  /** Spans are evicted in batches, because each eviction outdates the loaded index. */
  private static final int MIN_EVICTED_SPANS = 32;

  /** Where a file's entries come from. A file takes them from one source only. */
  public enum Source {
    WAL,
    BULK
  }

  private final ShardId shardId;
  private final long id;
  private final CachedEntries cachedEntries = new CachedEntries();
  private @Nullable Source source;
  private @Nullable SpanIndex liveIndex;
  private @Nullable SpanIndex loadedIndex;
  private long lastEvictedIndex;

  private final AtomicInteger referenceCount = new AtomicInteger();
  private boolean isUnverifiedRepair;
  private boolean isMissing;
  private long runStart;
  private int runEntryCount;
  private int pendingBulkRunCount;
  private long endPosition;
  private int writtenSpanCount;

  /** Span 0 of the live index has this record number in the index file. */
  private int firstLiveSpan;

  /** Describes a new file that takes entries from {@code source}, or with null an existing one. */
  SegmentFile(ShardId shardId, long id, @Nullable Source source) {
    this.shardId = shardId;
    this.id = id;
    this.source = source;
    this.liveIndex = source == null ? null : new SpanIndex();
  }

  ShardId getShardId() {
    return shardId;
  }

  public long getId() {
    return id;
  }

  public String getPath() {
    return DataPaths.getSegmentPath(shardId, id);
  }

  public String getIndexPath() {
    return DataPaths.getIndexPath(shardId, id);
  }

  /**
   * Returns the spans of an active file, or null. One span stands for all entries up to {@link
   * #getLastEvictedIndex}; it can be searched, but not read.
   */
  public @Nullable SpanIndex getLiveIndex() {
    return liveIndex;
  }

  /**
   * Returns the spans of all intact entries up to {@link #getLastEvictedIndex} at least, or null if
   * they must first be loaded.
   */
  public @Nullable SpanIndex getLoadedIndex() {
    return loadedIndex;
  }

  /** Returns the last entry whose span has left the live index, or 0. */
  public long getLastEvictedIndex() {
    return lastEvictedIndex;
  }

  /** Points {@code target} at entry {@code entryIndex} and returns true if it is in the cache. */
  public boolean readCached(long entryIndex, TailCache cache, Entry target) {
    if (!isCached(entryIndex, cache)) {
      return false;
    }
    cache.wrapEntry(cachedEntries.getPosition(entryIndex), target);
    return true;
  }

  public boolean isCached(long entryIndex, TailCache cache) {
    long position = cachedEntries.getPosition(entryIndex);
    return position != CachedEntries.NO_POSITION && cache.pinRecord(position);
  }

  /** Returns the cached entry that holds {@code offset}, which must lie in this file. */
  public long findCachedIndex(long offset, TailCache cache) {
    long entryIndex = cachedEntries.findIndex(offset);
    return isCached(entryIndex, cache) ? entryIndex : ShardLog.NO_INDEX;
  }

  /** Returns whether a repair has written the file, and no read of it has ended since. */
  public boolean isUnverifiedRepair() {
    return isUnverifiedRepair;
  }

  public void setUnverifiedRepair(boolean isUnverified) {
    isUnverifiedRepair = isUnverified;
  }

  /** Returns whether the file did not exist when the store was opened. */
  public boolean isMissing() {
    return isMissing;
  }

  public void markMissing() {
    isMissing = true;
  }

  /** Returns whether the caller's reference is not the only one. Any thread may call it. */
  public boolean hasOtherReferences() {
    return referenceCount.get() > 1;
  }

  /** Makes the file refuse further entries. */
  public void close() {
    source = null;
  }

  /** Returns the added entries as a run whose contents are {@code entries}. */
  public SegmentRun takeBulkRun(ByteBuffer entries, int blockSize) {
    pendingBulkRunCount++;
    return takeRun(1, chunk -> entries.duplicate(), blockSize);
  }

  /** Declares that the write of a run from {@link #takeBulkRun} has ended. */
  public void completeBulkRun() {
    pendingBulkRunCount--;
  }

  SegmentRun takeWalRun(WalBuffer buffer, int blockSize) {
    long[] positions = cachedEntries.copyLastPositions(runEntryCount);
    Entry entry = new Entry();
    return takeRun(
        positions.length,
        chunk ->
            buffer
                .wrapEntry(positions[chunk], entry)
                .getBuffer()
                .slice(entry.getPosition(), entry.getLength()),
        blockSize);
  }

  boolean canAppend(Source entrySource, long entryIndex, long maxBytes) {
    return source == entrySource
        && endPosition < maxBytes
        && requireNonNull(liveIndex).getLastIndex() == entryIndex - 1;
  }

  void addEntry(Entry entry, int indexIntervalBytes) {
    requireNonNull(liveIndex).addEntry(endPosition, entry, indexIntervalBytes);
    endPosition += entry.getLength();
    runEntryCount++;
  }

  CachedEntries getCachedEntries() {
    return cachedEntries;
  }

  boolean hasUnwrittenEntries() {
    return runEntryCount > 0;
  }

  /** Returns whether the live index is the only record of something, and so must stay in memory. */
  boolean isActive() {
    return source != null || !cachedEntries.isEmpty() || pendingBulkRunCount > 0;
  }

  void setLoadedIndex(@Nullable SpanIndex index) {
    loadedIndex = index;
  }

  /**
   * Evicts the spans that the index file holds, up to {@code lastStoredIndex}, which must be on
   * disk.
   */
  void evictSpans(long lastStoredIndex) {
    SpanIndex spans = requireNonNull(liveIndex);
    int count =
        Bisection.findFirst(
            writtenSpanCount - firstLiveSpan, span -> spans.getLastIndex(span) > lastStoredIndex);
    if (count >= MIN_EVICTED_SPANS) {
      spans.mergeFirstSpans(count);
      firstLiveSpan += count - 1;
      lastEvictedIndex = spans.getLastIndex(0);
    }
  }

  void evictAllSpans() {
    lastEvictedIndex = requireNonNull(liveIndex).getLastIndex();
    liveIndex = null;
  }

  int addReferences(int count) {
    return referenceCount.addAndGet(count);
  }

  private SegmentRun takeRun(int chunkCount, IntFunction<ByteBuffer> chunks, int blockSize) {
    SpanIndex spans = requireNonNull(liveIndex);
    spans.closeSpan();
    int firstSpan = writtenSpanCount;

    writtenSpanCount = firstLiveSpan + spans.getSpanCount();
    SegmentRun run =
        new SegmentRun(
            this,
            runStart,
            endPosition - runStart,
            chunkCount,
            chunks,
            firstSpan,
            spans.copySpans(firstSpan - firstLiveSpan, writtenSpanCount - firstLiveSpan));
    endPosition = align(endPosition, blockSize);
    runStart = endPosition;
    runEntryCount = 0;
    return run;
  }
}
