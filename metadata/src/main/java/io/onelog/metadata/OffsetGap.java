package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The offsets that each shard of a stream skips after a restore, because readers may hold any of
 * them. In each shard the gap begins where the epoch {@code lastLostEpoch} ends.
 *
 * @param lastLostEpoch no leader before the restore had a greater epoch, and every later one has
 * @param endOffset the offset of each shard's first new record
 * @param followsDeletion whether a deleted stream was restored, as opposed to a whole cluster
 */
@Since(ClusterVersion.V3)
public record OffsetGap(int lastLostEpoch, long endOffset, boolean followsDeletion) {
  /** Four million a second, which is more than one shard can append. */
  private static final long MAX_OFFSETS_PER_MILLI = 4096;

  /** How far the source's clocks may have been ahead, or the source may go on running. */
  private static final Duration TIME_MARGIN = Duration.ofHours(1);

  /**
   * Returns the first offset from {@code offset} on that is in none of {@code gaps}, up to {@code
   * maxOffset}.
   *
   * @param epochEnds gives the offset at which an epoch ends in the shard
   */
  public static long skipGaps(
      List<OffsetGap> gaps, long offset, long maxOffset, IntToLongFunction epochEnds) {
    long nextOffset = offset;
    for (OffsetGap gap : gaps) {
      long endOffset = Math.min(gap.endOffset(), maxOffset);
      if (nextOffset < endOffset && nextOffset >= epochEnds.applyAsLong(gap.lastLostEpoch())) {
        nextOffset = endOffset;
      }
    }
    return nextOffset;
  }

  /**
   * Returns an offset that no shard has reached, if none was beyond {@code knownOffset} {@code
   * ageMillis} ago.
   */
  public static long computeUnusedOffset(long knownOffset, long ageMillis) {
    return knownOffset + (Math.max(0, ageMillis) + TIME_MARGIN.toMillis()) * MAX_OFFSETS_PER_MILLI;
  }
}
