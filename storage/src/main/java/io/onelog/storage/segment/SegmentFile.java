package io.onelog.storage.segment;

import static java.util.Objects.requireNonNull;
import static org.agrona.BitUtil.align;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.ShardLog;
import io.onelog.storage.wal.TailCache;
import io.onelog.storage.wal.WalBuffer;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping of one file of consecutive entries. The file is a series of runs. Each run starts
 * on a block boundary, holds entries back to back and is padded with zeros, so no block is written
 * twice. The file is never truncated, and never appended to by a later boot: which of its entries
 * belong to the log is up to the {@link Segment}s that refer to it.
 *
 * <p>An entry gets its file position when it is added. It is written later, as part of a run.
 */
public final class SegmentFile {
  /** Index records are written in batches. Loading an index scans the entries that it lacks. */
  private static final int SPANS_PER_INDEX_WRITE = 32;

  /** Where a file's entries come from. A file takes them from one source only. */
  public enum Source {
    WAL,
    BULK
  }

  private final ShardId shardId;
  private final long id;
  private final CachedEntries cachedEntries = new CachedEntries();
  private @Nullable Source source;
  private @Nullable SpanIndex index;
  private int referenceCount;
  private long runStart;
  private int runEntryCount;
  private long endPosition;
  private int writtenSpanCount;

  /** Describes a new file that takes entries from {@code source}, or with null an existing one. */
  SegmentFile(ShardId shardId, long id, @Nullable Source source) {
    this.shardId = shardId;
    this.id = id;
    this.source = source;
    this.index = source == null ? null : new SpanIndex();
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

  /** Returns the index, or null if it must first be loaded. */
  public @Nullable SpanIndex getIndex() {
    return index;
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

  /** Makes the file refuse further entries. */
  public void close() {
    source = null;
  }

  /** Returns the added entries as a run whose contents are {@code entries}. */
  public SegmentRun takeBulkRun(ByteBuffer entries, int blockSize) {
    return takeRun(1, chunk -> entries.duplicate(), blockSize);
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
        && requireNonNull(index).getLastIndex() == entryIndex - 1;
  }

  void addEntry(Entry entry, int indexIntervalBytes) {
    requireNonNull(index).addEntry(endPosition, entry, indexIntervalBytes);
    endPosition += entry.getLength();
    runEntryCount++;
  }

  CachedEntries getCachedEntries() {
    return cachedEntries;
  }

  boolean hasUnwrittenEntries() {
    return runEntryCount > 0;
  }

  /** Returns whether the index is the only record of something, and so must stay in memory. */
  boolean isActive() {
    return source != null || !cachedEntries.isEmpty();
  }

  void setIndex(@Nullable SpanIndex index) {
    this.index = index;
  }

  int addReferences(int count) {
    referenceCount += count;
    return referenceCount;
  }

  private SegmentRun takeRun(int chunkCount, IntFunction<ByteBuffer> chunks, int blockSize) {
    SpanIndex spans = requireNonNull(index);
    spans.closeSpan();
    int firstSpan = writtenSpanCount;
    if (source == null || spans.getSpanCount() - firstSpan >= SPANS_PER_INDEX_WRITE) {
      writtenSpanCount = spans.getSpanCount();
    }
    SegmentRun run =
        new SegmentRun(
            this,
            runStart,
            endPosition - runStart,
            chunkCount,
            chunks,
            firstSpan,
            spans.copySpans(firstSpan, writtenSpanCount));
    endPosition = align(endPosition, blockSize);
    runStart = endPosition;
    runEntryCount = 0;
    return run;
  }
}
