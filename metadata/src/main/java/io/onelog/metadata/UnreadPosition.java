package io.onelog.metadata;

/**
 * What one reader has yet to read in a shard, at the start of a deletion.
 *
 * @param holder as in {@link UnreadRecords}
 * @param offset its first unread offset in the log, plus the later offsets of the deletion that a
 *     restore has skipped
 * @param compactedCount its unread records below the log start that the deletion removes too
 */
public record UnreadPosition(String holder, long offset, long compactedCount) {
  /**
   * Returns its unread records that a deletion from {@code startOffset} to {@code endOffset}
   * removes.
   */
  public long countDeletedRecords(long startOffset, long endOffset) {
    return Math.max(0, endOffset - Math.max(startOffset, offset) + compactedCount);
  }
}
