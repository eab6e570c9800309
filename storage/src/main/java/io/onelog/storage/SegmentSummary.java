package io.onelog.storage;

/**
 * The entries {@code firstIndex} to {@code lastIndex} of a log, which one file holds.
 *
 * @param endOffset the offset that follows the segment's last record
 * @param maxTimestamp no record's timestamp is greater; {@link Entry#NO_TIMESTAMP} if none has one
 * @param maxElapsedMillis no entry's {@link Entry#getMaxElapsedMillis} is greater
 * @param sizeBytes the entries' length, estimated if a truncation has cut the segment. If a repair
 *     has split it, its first part counts the bytes of all parts.
 */
public record SegmentSummary(
    long firstIndex,
    long lastIndex,
    long baseOffset,
    long endOffset,
    long maxTimestamp,
    long maxElapsedMillis,
    long sizeBytes) {
  /** Returns the summary of a range without timestamps or bytes. */
  public static SegmentSummary ofRange(
      long firstIndex, long lastIndex, long baseOffset, long endOffset) {
    return new SegmentSummary(
        firstIndex, lastIndex, baseOffset, endOffset, Entry.NO_TIMESTAMP, Entry.NO_TIMESTAMP, 0);
  }

  public SegmentSummary withSizeBytes(long newSizeBytes) {
    return new SegmentSummary(
        firstIndex, lastIndex, baseOffset, endOffset, maxTimestamp, maxElapsedMillis, newSizeBytes);
  }
}
