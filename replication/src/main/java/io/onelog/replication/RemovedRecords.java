package io.onelog.replication;

/**
 * Records below {@code endOffset}, with gaps between their offsets, that compaction removes. It is
 * part of a stored format.
 */
public record RemovedRecords(long recordCount, long endOffset) {
  public static final RemovedRecords NONE = new RemovedRecords(0, 0);

  public RemovedRecords mergeWith(RemovedRecords other) {
    return new RemovedRecords(
        recordCount + other.recordCount, Math.max(endOffset, other.endOffset));
  }

  /** Returns an upper bound of the count of those at or after {@code offset}. */
  public long countFrom(long offset) {
    return Math.clamp(endOffset - offset, 0, recordCount);
  }
}
