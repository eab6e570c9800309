package io.onelog.replication.log;

import io.onelog.replication.EntrySpan;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Entry indexes, as maximal spans. */
final class EntrySpanSet {
  /** The highest spans beyond this count are dropped, and found again by a later read. */
  private static final int MAX_SPAN_COUNT = 64;

  private final TreeMap<Long, EntrySpan> spansByLastIndex = new TreeMap<>();

  boolean isEmpty() {
    return spansByLastIndex.isEmpty();
  }

  List<EntrySpan> listSpans() {
    return List.copyOf(spansByLastIndex.values());
  }

  /** Returns the first span that ends at or after {@code index}. */
  @Nullable EntrySpan findNextSpan(long index) {
    var entry = spansByLastIndex.ceilingEntry(index);
    return entry == null ? null : entry.getValue();
  }

  @Nullable EntrySpan findOverlappingSpan(long firstIndex, long lastIndex) {
    EntrySpan span = findNextSpan(firstIndex);
    return span != null && span.firstIndex() <= lastIndex ? span : null;
  }

  void addSpan(long firstIndex, long lastIndex) {
    EntrySpan before = findOverlappingSpan(firstIndex - 1, firstIndex - 1);
    EntrySpan after = findOverlappingSpan(lastIndex + 1, lastIndex + 1);
    long mergedFirstIndex = before == null ? firstIndex : before.firstIndex();
    long mergedLastIndex = after == null ? lastIndex : after.lastIndex();
    removeSpan(mergedFirstIndex, mergedLastIndex);
    putSpan(mergedFirstIndex, mergedLastIndex);
  }

  void removeSpan(long firstIndex, long lastIndex) {
    for (EntrySpan span = findOverlappingSpan(firstIndex, lastIndex);
        span != null;
        span = findOverlappingSpan(firstIndex, lastIndex)) {
      spansByLastIndex.remove(span.lastIndex());
      putSpan(span.firstIndex(), firstIndex - 1);
      putSpan(lastIndex + 1, span.lastIndex());
    }
  }

  private void putSpan(long firstIndex, long lastIndex) {
    if (firstIndex <= lastIndex) {
      spansByLastIndex.put(lastIndex, new EntrySpan(firstIndex, lastIndex));
    }
    if (spansByLastIndex.size() > MAX_SPAN_COUNT) {
      spansByLastIndex.pollLastEntry();
    }
  }
}
