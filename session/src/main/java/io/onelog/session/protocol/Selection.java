package io.onelog.session.protocol;

/**
 * Which records of a stream shard a read returns. A read may stop before {@code endOffset}.
 *
 * @param offsets if not empty, the only offsets to return, in ascending order
 */
public record Selection(
    long fromOffset, long endOffset, long[] offsets, KeyFilter filter, int maxMessages) {
  private static final long[] ANY_OFFSET = {};

  /** Selects the records at the ascending {@code offsets}. */
  public static Selection ofOffsets(long[] offsets) {
    long endOffset = offsets[offsets.length - 1] + 1;
    return new Selection(offsets[0], endOffset, offsets, KeyFilter.ALL_KEYS, offsets.length);
  }

  /** Selects the first {@code maxMessages} records of a range that pass {@code filter}. */
  public static Selection ofRange(
      long fromOffset, long endOffset, KeyFilter filter, int maxMessages) {
    return new Selection(fromOffset, endOffset, ANY_OFFSET, filter, maxMessages);
  }
}
