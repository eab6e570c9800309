package io.onelog.storage.migration;

import io.onelog.storage.SegmentSummary;

/** A {@link SegmentSummary} of entries without append times. */
public record SegmentSummaryV1(
    long firstIndex,
    long lastIndex,
    long baseOffset,
    long endOffset,
    long maxTimestamp,
    long sizeBytes) {

  /** Elapsed time starts equal to cluster time, so {@code maxTimestamp} serves as both. */
  public SegmentSummary toCurrent() {
    return new SegmentSummary(
        firstIndex, lastIndex, baseOffset, endOffset, maxTimestamp, maxTimestamp, sizeBytes);
  }
}
