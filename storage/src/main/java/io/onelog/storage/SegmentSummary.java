package io.onelog.storage;

/**
 * The entries {@code firstIndex} to {@code lastIndex} of a log, which one file holds.
 *
 * @param endOffset the offset that follows the segment's last record
 * @param maxTimestamp no record's timestamp is greater; {@link Entry#NO_TIMESTAMP} if none has one
 * @param sizeBytes the entries' length, estimated if a truncation has cut the segment. If a repair
 *     has split it, its first part counts the bytes of all parts.
 */
public record SegmentSummary(
    long firstIndex,
    long lastIndex,
    long baseOffset,
    long endOffset,
    long maxTimestamp,
    long sizeBytes) {
  public SegmentSummary withSizeBytes(long newSizeBytes) {
    return new SegmentSummary(
        firstIndex, lastIndex, baseOffset, endOffset, maxTimestamp, newSizeBytes);
  }
}
