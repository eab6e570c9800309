package io.onelog.replication;

import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.SkippedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The offsets of one shard that its stream's {@link OffsetGap}s and {@link
 * io.onelog.metadata.LostOffsets} cover. They are not records, so every count of records that is
 * derived from offsets uses {@link #countRecords}. Immutable.
 */
public final class SkippedOffsets {
  public static final SkippedOffsets NONE = new SkippedOffsets(List.of());

  /** Ascending and disjoint. */
  private final List<SkippedRange> ranges;

  private SkippedOffsets(List<SkippedRange> ranges) {
    this.ranges = ranges;
  }

  /** {@code findEpochEndOffset} returns the offset at which an epoch ends in the shard's log. */
  public static SkippedOffsets fromGaps(
      List<OffsetGap> gaps, IntToLongFunction findEpochEndOffset) {
    if (gaps.isEmpty()) {
      return NONE;
    }
    List<SkippedRange> ranges = new ArrayList<>();
    long previousEndOffset = 0;
    for (OffsetGap gap : gaps) {
      long startOffset =
          Math.max(previousEndOffset, findEpochEndOffset.applyAsLong(gap.lastLostEpoch()));
      if (startOffset < gap.endOffset()) {
        ranges.add(new SkippedRange(startOffset, gap.endOffset()));
        previousEndOffset = gap.endOffset();
      }
    }
    return new SkippedOffsets(List.copyOf(ranges));
  }

  /** Returns the records from {@code fromOffset} to below {@code endOffset}, at least 0. */
  public long countRecords(long fromOffset, long endOffset) {
    return Math.max(0, endOffset - excludeFromStart(fromOffset, endOffset));
  }

  /**
   * Returns {@code fromOffset} plus the skipped offsets between it and {@code endOffset}, for a
   * message whose receiver counts records by subtraction.
   */
  public long excludeFromStart(long fromOffset, long endOffset) {
    return fromOffset + SkippedRange.countOffsets(ranges, fromOffset, endOffset);
  }

  public List<SkippedRange> listRanges() {
    return ranges;
  }

  /** Returns {@code endOffset} without the skipped offsets that directly precede it. */
  public long trimEnd(long endOffset) {
    long offset = endOffset;
    for (SkippedRange range : ranges.reversed()) {
      if (offset > range.startOffset() && offset <= range.endOffset()) {
        offset = range.startOffset();
      }
    }
    return offset;
  }
}
