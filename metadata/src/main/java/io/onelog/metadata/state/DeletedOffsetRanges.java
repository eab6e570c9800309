package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maintains {@link StreamDeletion#offsetRanges}. */
final class DeletedOffsetRanges {
  /** Bounds the ranges in the metadata image, apart from those of the latest deletion. */
  @Since(ClusterVersion.V6)
  @ProtocolConstant
  static final int MAX_RANGE_COUNT = 4096;

  private DeletedOffsetRanges() {}

  /** Returns the ranges for the deletion of {@code stream}, or null if it has no outcomes. */
  static @Nullable List<OffsetRange> createRanges(ControllerState state, StreamInfo stream) {
    StreamInfo deliveries = state.getStream(StreamKind.DELIVERY_EVENTS_ID);
    if (!state.getClusterVersion().isAtLeast(ClusterVersion.V6)
        || !stream.requestsOutcomes()
        || deliveries == null
        || !deliveries.areEventsEnabled()) {
      return null;
    }
    return IntStream.range(0, stream.getShardCount())
        .mapToObj(stream::getBaseOffset)
        .map(DeletedOffsetRanges::createRange)
        .toList();
  }

  /** Returns {@code deletions} without the oldest ranges beyond {@link #MAX_RANGE_COUNT}. */
  static List<StreamDeletion> trimRanges(List<StreamDeletion> deletions) {
    List<StreamDeletion> trimmed = new ArrayList<>();
    int rangeCount = 0;
    for (StreamDeletion deletion : deletions.reversed()) {
      List<OffsetRange> ranges = deletion.offsetRanges();
      rangeCount += ranges == null ? 0 : ranges.size();
      boolean isKept = ranges == null || rangeCount <= MAX_RANGE_COUNT;
      trimmed.add(isKept ? deletion : deletion.withOffsetRanges(List.of()));
    }
    return trimmed.reversed();
  }

  /** Replaces the pending ends of {@code streamId} by {@code endOffsetsByIndex}. */
  static void recordEndOffsets(
      ControllerState state, int streamId, Map<Integer, Long> endOffsetsByIndex) {
    state.updateDeletion(
        streamId,
        deletion -> {
          if (deletion.offsetRanges() == null) {
            return deletion;
          }
          List<OffsetRange> ranges = new ArrayList<>();
          for (OffsetRange range : deletion.offsetRanges()) {
            Long endOffset = endOffsetsByIndex.get(ranges.size());
            ranges.add(
                endOffset != null && range.endOffset() == OffsetRange.PENDING
                    ? new OffsetRange(range.baseOffset(), endOffset)
                    : range);
          }
          return deletion.withOffsetRanges(List.copyOf(ranges));
        });
  }

  /** A shard whose base is pending has no record, and reports no end. */
  private static OffsetRange createRange(BaseOffset base) {
    return new OffsetRange(base.offset(), base.isPending() ? base.offset() : OffsetRange.PENDING);
  }
}
