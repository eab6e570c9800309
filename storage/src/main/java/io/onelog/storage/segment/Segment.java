package io.onelog.storage.segment;

import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import org.jspecify.annotations.Nullable;

/** A range of a log's entries, all of which one file holds. The file may hold others too. */
public final class Segment {
  private final SegmentFile file;
  private final long firstIndex;
  private final long baseOffset;
  private long lastIndex;
  private long endOffset;
  private long maxTimestamp;
  private long maxElapsedMillis;
  private long sizeBytes;
  private boolean isSizeLowerBound;

  Segment(SegmentFile file, SegmentSummary summary) {
    this.file = file;
    firstIndex = summary.firstIndex();
    baseOffset = summary.baseOffset();
    lastIndex = summary.lastIndex();
    endOffset = summary.endOffset();
    maxTimestamp = summary.maxTimestamp();
    maxElapsedMillis = summary.maxElapsedMillis();
    sizeBytes = summary.sizeBytes();
  }

  public SegmentFile getFile() {
    return file;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public SegmentSummary getSummary() {
    return new SegmentSummary(
        firstIndex, lastIndex, baseOffset, endOffset, maxTimestamp, maxElapsedMillis, sizeBytes);
  }

  long getBaseOffset() {
    return baseOffset;
  }

  long getMaxTimestamp() {
    return maxTimestamp;
  }

  void extend(
      long newLastIndex, long newEndOffset, long timestamp, long elapsedMillis, long addedBytes) {
    lastIndex = newLastIndex;
    endOffset = newEndOffset;
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    maxElapsedMillis = Math.max(maxElapsedMillis, elapsedMillis);
    sizeBytes += addedBytes;
  }

  /** Returns the entries before {@code index}, whose base offset is {@code offset}. */
  SegmentSummary summarizeBefore(long index, long offset) {
    return summarizePart(firstIndex, index - 1, baseOffset, offset);
  }

  /** Returns the entries after {@code index}, whose end offset is {@code offset}. */
  SegmentSummary summarizeAfter(long index, long offset) {
    return summarizePart(index + 1, lastIndex, offset, endOffset);
  }

  private SegmentSummary summarizePart(long first, long last, long base, long end) {
    return new SegmentSummary(first, last, base, end, maxTimestamp, maxElapsedMillis, 0);
  }

  /**
   * Replaces the size with a lower bound, so that retention never deletes early. Returns the
   * change.
   */
  long resetSize() {
    long previousBytes = sizeBytes;
    isSizeLowerBound = true;
    sizeBytes = (lastIndex - firstIndex + 1) * Entry.HEADER_BYTES;
    refineSize();
    return sizeBytes - previousBytes;
  }

  /** Raises a lower bound by the spans that are in memory, and returns the change. */
  long refineSize() {
    long previousBytes = sizeBytes;
    if (isSizeLowerBound) {
      raiseSize(file.getLiveIndex());
      raiseSize(file.getLoadedIndex());
    }
    return sizeBytes - previousBytes;
  }

  private void raiseSize(@Nullable SpanIndex spans) {
    if (spans != null) {
      sizeBytes = Math.max(sizeBytes, spans.computeMinBytes(firstIndex, lastIndex));
    }
  }
}
