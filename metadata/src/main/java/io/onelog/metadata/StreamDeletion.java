package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recently deleted stream, for the catch-all shards that have never seen it, and for the session
 * shards that have not routed all of it.
 *
 * @param number the value of {@link ClusterMetadata#getDeletedStreamCount} after the deletion
 * @param offsetRanges by shard index. It is null if the stream had no outcomes, and empty once
 *     later deletions have displaced the ranges.
 */
public record StreamDeletion(
    int number,
    int streamId,
    TopicTemplate template,
    @Since(ClusterVersion.V6) @Nullable List<OffsetRange> offsetRanges) {

  /** The offsets of one shard's records. */
  @Since(ClusterVersion.V6)
  public record OffsetRange(long baseOffset, long endOffset) {
    /** The {@code endOffset} until the shard's leader has reported it. */
    public static final long PENDING = -1;

    /** The {@code endOffset} of a shard that was lost before its report. */
    public static final long LOST = -2;
  }

  public StreamDeletion withOffsetRanges(List<OffsetRange> newRanges) {
    return new StreamDeletion(number, streamId, template, newRanges);
  }
}
