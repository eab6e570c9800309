package io.onelog.storage.log;

import io.onelog.storage.Entry;
import io.onelog.storage.segment.EntryQuery;
import io.onelog.storage.segment.Segment;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SpanIndex;
import io.onelog.storage.wal.TailCache;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decides a read's next step from what is in memory. A plan holds until the log changes. */
final class ReadPlanner {
  sealed interface Plan {}

  record NotFound() implements Plan {}

  record Damaged(long firstIndex, long lastIndex) implements Plan {}

  /** The answer is in the tail cache, from entry {@code index} on. */
  record CopyCached(Segment segment, long index) implements Plan {}

  record LoadIndex(Segment segment) implements Plan {}

  record ReadSpans(Segment segment, SpanIndex spans, EntryQuery query) implements Plan {}

  private final TailCache cache;
  private final Entry entry = new Entry();
  private ByteBuffer copyBuffer = ByteBuffer.allocate(0);

  ReadPlanner(TailCache cache) {
    this.cache = cache;
  }

  Plan createPlan(ReadRequest request) {
    if (request.isTargetDeleted()) {
      return new NotFound();
    }
    while (true) {
      EntryQuery query = request.getQuery();
      Segment segment = request.getLog().getSegments().find(query);
      if (segment == null) {
        return new NotFound();
      }
      Plan plan =
          searchSegment(segment, query.skipTo(segment.getFirstIndex()), request.getMaxBytes());
      if (plan != null) {
        return plan;
      }
      // The greatest timestamp of a segment that has been cut is only an upper bound. The request
      // records its progress, because loading the next index may unload this one.
      request.markSearched(segment.getLastIndex());
    }
  }

  /** Returns the cached entries of {@code plan} in a buffer that the next call reuses. */
  ByteBuffer copyCached(CopyCached plan, int maxBytes) {
    Segment segment = plan.segment;
    copyBuffer.clear();
    for (long index = plan.index; index <= segment.getLastIndex(); index++) {
      segment.getFile().readCached(index, cache, entry);
      int length = copyBuffer.position() + entry.getLength();
      if (index > plan.index && length > maxBytes) {
        break;
      }
      if (length > copyBuffer.capacity()) {
        copyBuffer = ByteBuffer.allocate(2 * length).put(copyBuffer.flip());
      }
      entry.copyTo(copyBuffer);
    }
    return copyBuffer.flip();
  }

  /**
   * Returns a copy of the cached entries that follow the spans of {@code plan} within {@code
   * maxBytes}. Without them a reader would stop at the start of the cache, which has moved on by
   * its next read, and so never reach the tail. See journal/2863-readers-stuck-behind-the-cache.md.
   */
  ByteBuffer copyCachedSuccessors(ReadSpans plan, int maxBytes) {
    int lastSpan = plan.spans.getSpanCount() - 1;
    long nextIndex = plan.spans.getLastIndex(lastSpan) + 1;
    long remainingBytes = maxBytes - (plan.spans.getEnd(lastSpan) - plan.spans.getStart(0));
    if (nextIndex > plan.segment.getLastIndex()
        || !plan.segment.getFile().readCached(nextIndex, cache, entry)
        || entry.getLength() > remainingBytes) {
      return ByteBuffer.allocate(0);
    }
    ByteBuffer entries = copyCached(new CopyCached(plan.segment, nextIndex), (int) remainingBytes);
    return ByteBuffer.allocate(entries.remaining()).put(entries).flip();
  }

  /** Returns null if nothing in {@code segment} matches. */
  private @Nullable Plan searchSegment(Segment segment, EntryQuery query, int maxBytes) {
    SegmentFile file = segment.getFile();
    SpanIndex live = file.getLiveIndex();
    if (live == null) {
      return searchLoadedIndex(segment, segment.getLastIndex(), query, maxBytes);
    }
    int span = live.findSpan(query);
    if (span == live.getSpanCount()) {
      return null;
    }
    return live.getLastIndex(span) > file.getLastEvictedIndex()
        ? searchSpan(segment, live, span, query, maxBytes)
        : searchLoadedIndex(
            segment, Math.min(segment.getLastIndex(), file.getLastEvictedIndex()), query, maxBytes);
  }

  /** Searches the entries up to {@code lastIndex} in the loaded index, and then the later ones. */
  private @Nullable Plan searchLoadedIndex(
      Segment segment, long lastIndex, EntryQuery query, int maxBytes) {
    SpanIndex index = segment.getFile().getLoadedIndex();
    if (index == null) {
      return new LoadIndex(segment);
    }
    int span = index.findSpan(query);
    if (span < index.getSpanCount()) {
      return searchSpan(segment, index, span, query, maxBytes);
    }
    long firstUnindexed = Math.max(query.minIndex(), index.getLastIndex() + 1);
    if (firstUnindexed <= lastIndex) {
      return new Damaged(firstUnindexed, lastIndex);
    }
    return firstUnindexed > segment.getLastIndex()
        ? null
        : searchSegment(segment, query.skipTo(firstUnindexed), maxBytes);
  }

  private @Nullable Plan searchSpan(
      Segment segment, SpanIndex index, int span, EntryQuery query, int maxBytes) {
    long firstCandidate = Math.max(query.minIndex(), index.getFirstIndex(span));
    if (firstCandidate > segment.getLastIndex()) {
      return null;
    }
    if (segment.getFile().isCached(firstCandidate, cache)) {
      return searchCache(segment, query, firstCandidate);
    }
    return new ReadSpans(segment, selectSpans(segment, index, span, maxBytes), query);
  }

  private @Nullable Plan searchCache(Segment segment, EntryQuery query, long firstCandidate) {
    for (long index = firstCandidate; index <= segment.getLastIndex(); index++) {
      segment.getFile().readCached(index, cache, entry);
      if (query.matches(entry)) {
        return new CopyCached(segment, index);
      }
    }
    return null;
  }

  /** A span whose first entry has left the cache is on disk in full; later ones may not be. */
  private SpanIndex selectSpans(Segment segment, SpanIndex index, int firstSpan, int maxBytes) {
    SegmentFile file = segment.getFile();
    int endSpan = firstSpan + 1;
    while (endSpan < index.getSpanCount()
        && index.getEnd(endSpan) - index.getStart(firstSpan) <= maxBytes
        && index.getFirstIndex(endSpan) <= segment.getLastIndex()
        && !file.isCached(index.getFirstIndex(endSpan), cache)) {
      endSpan++;
    }
    return index.copySpans(firstSpan, endSpan);
  }
}
