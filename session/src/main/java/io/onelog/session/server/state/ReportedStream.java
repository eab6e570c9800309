package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * A stream whose outcomes a session shard reports, and its records that matched there for other
 * home shards.
 */
public final class ReportedStream {
  /** Beyond this, the two oldest ranges of a stream shard become one. */
  private static final int MAX_RANGE_COUNT = 512;

  /** A stream in a snapshot. */
  public record Image(EventChange.StartOutcomes start, List<long[]> matchedRanges) {}

  private final EventChange.StartOutcomes start;

  /**
   * By shard index, the ascending starts and ends of the ranges that may have matched. The first
   * one includes the records before the start.
   */
  private final List<LongArrayList> matchedRanges = new ArrayList<>();

  ReportedStream(EventChange.StartOutcomes start) {
    this(
        new Image(
            start,
            Arrays.stream(start.startOffsets())
                .mapToObj(offset -> new long[] {0, offset})
                .toList()));
  }

  ReportedStream(Image image) {
    start = image.start();
    for (long[] bounds : image.matchedRanges()) {
      matchedRanges.add(
          new LongArrayList(bounds.clone(), bounds.length, LongArrayList.DEFAULT_NULL_VALUE));
    }
  }

  public String getName() {
    return start.streamName();
  }

  /** Returns the first offset of {@code source} that has outcomes. */
  public long getStartOffset(ShardId source) {
    return start.startOffsets()[source.index()];
  }

  /** Returns false only if no {@link EventChange.MarkMatched} can have named the record. */
  public boolean mayHaveMatched(ShardId source, long offset) {
    LongArrayList bounds = matchedRanges.get(source.index());
    int index = bounds.size() - 2;
    while (bounds.getLong(index) > offset) {
      index -= 2;
    }
    return offset < bounds.getLong(index + 1);
  }

  void markMatched(ShardId source, long offset) {
    LongArrayList bounds = matchedRanges.get(source.index());
    long endOffset = bounds.getLong(bounds.size() - 1);
    if (offset == endOffset) {
      bounds.setLong(bounds.size() - 1, offset + 1);
    } else if (offset > endOffset) {
      bounds.addLong(offset);
      bounds.addLong(offset + 1);
    }
    if (bounds.size() > 2 * MAX_RANGE_COUNT) {
      bounds.removeAt(2);
      bounds.removeAt(1);
    }
  }

  Image takeImage() {
    return new Image(start, matchedRanges.stream().map(LongArrayList::toLongArray).toList());
  }
}
