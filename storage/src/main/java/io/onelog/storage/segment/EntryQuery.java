package io.onelog.storage.segment;

import io.onelog.storage.Entry;

/**
 * Selects the first entry with an index of at least {@code minIndex}, an end offset above {@code
 * minOffset} and a greatest timestamp of at least {@code minTimestamp}. The same test applies to
 * the bounds of a segment or a span, so one search serves reads by index, offset and time.
 */
public record EntryQuery(long minIndex, long minOffset, long minTimestamp) {
  /** A bound that excludes nothing. */
  public static final long UNBOUNDED = Long.MIN_VALUE;

  /** Returns this query without the entries before {@code index}. */
  public EntryQuery skipTo(long index) {
    return new EntryQuery(Math.max(minIndex, index), minOffset, minTimestamp);
  }

  public boolean matches(Entry entry) {
    return isReachedBy(entry.getIndex(), entry.getEndOffset())
        && entry.getMaxTimestamp() >= minTimestamp;
  }

  /** Tests the two bounds that rise with the log, and so can be searched by bisection. */
  boolean isReachedBy(long lastIndex, long endOffset) {
    return lastIndex >= minIndex && endOffset > minOffset;
  }
}
