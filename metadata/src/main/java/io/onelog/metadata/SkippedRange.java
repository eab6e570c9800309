package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.List;

/**
 * The offsets of one shard that an {@link OffsetGap} or {@link LostOffsets} cover. {@code
 * endOffset} is exclusive.
 */
@Since(ClusterVersion.V4)
public record SkippedRange(long startOffset, long endOffset) {
  /** Returns the offsets of the disjoint {@code ranges} from {@code from} to below {@code end}. */
  public static long countOffsets(List<SkippedRange> ranges, long from, long end) {
    long count = 0;
    for (SkippedRange range : ranges) {
      count += Math.max(0, Math.min(end, range.endOffset()) - Math.max(from, range.startOffset()));
    }
    return count;
  }
}
