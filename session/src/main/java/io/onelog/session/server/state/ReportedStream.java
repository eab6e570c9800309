package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * A stream whose outcomes a session shard reports, and its records that matched there for other
 * home shards.
 */
public final class ReportedStream {
  /** A stream in a snapshot. */
  public record Image(
      EventChange.StartOutcomes start,
      List<long[]> matchedRanges,
      @Since(V4) Map<Integer, Long> transactionalOffsets) {}

  private final EventChange.StartOutcomes start;

  /** By shard index, the first record that was seen in an open transaction. */
  private final Map<Integer, Long> transactionalOffsets;

  private int rangeCount;

  /**
   * By shard index, the ascending starts and ends of the ranges that have matched. The first one
   * starts at 0, and stands for the records of which nothing is known.
   */
  private final List<LongArrayList> matchedRanges = new ArrayList<>();

  ReportedStream(EventChange.StartOutcomes start) {
    this(
        new Image(
            start,
            Arrays.stream(start.startOffsets()).mapToObj(offset -> new long[] {0, offset}).toList(),
            Map.of()));
  }

  ReportedStream(Image image) {
    start = image.start();
    transactionalOffsets = new TreeMap<>(image.transactionalOffsets());
    for (long[] bounds : image.matchedRanges()) {
      rangeCount += bounds.length / 2 - 1;
      matchedRanges.add(
          new LongArrayList(bounds.clone(), bounds.length, LongArrayList.DEFAULT_NULL_VALUE));
    }
  }

  public String getName() {
    return start.streamName();
  }

  /** Returns the first offset of {@code source} that has outcomes. */
  public long getStartOffset(ShardId source) {
    return source.index() < start.startOffsets().length ? start.startOffsets()[source.index()] : 0;
  }

  public int getShardCount() {
    return matchedRanges.size();
  }

  /** Returns the number of ranges that {@link EventChange.ForgetMatches} could remove. */
  public int getRangeCount() {
    return rangeCount;
  }

  /** Returns the lowest offset of {@code source} for which {@link #hasMatched} has an answer. */
  public long getKnownOffset(ShardId source) {
    return source.index() < matchedRanges.size() ? matchedRanges.get(source.index()).getLong(1) : 0;
  }

  /** Returns whether a {@link EventChange.MarkMatched} has named the record. */
  public boolean hasMatched(ShardId source, long offset) {
    if (source.index() >= matchedRanges.size()) {
      return false;
    }
    LongArrayList bounds = matchedRanges.get(source.index());
    int index = findRangeIndex(bounds, offset);
    return index > 0 && offset < bounds.getLong(index + 1);
  }

  /** Returns, by shard index, the offset below which the older half of the ranges lie. */
  public long[] listMedianOffsets() {
    return matchedRanges.stream()
        .mapToLong(bounds -> bounds.getLong(bounds.size() / 4 * 2 + 1))
        .toArray();
  }

  /** Returns whether the record may belong to a transaction that was open when it was routed. */
  public boolean mayBeTransactional(ShardId source, long offset) {
    return !transactionalOffsets.isEmpty()
        && offset >= transactionalOffsets.getOrDefault(source.index(), Long.MAX_VALUE);
  }

  void markTransactional(ShardId source, long offset) {
    transactionalOffsets.put(source.index(), offset);
  }

  void markMatched(ShardId source, long offset) {
    while (matchedRanges.size() <= source.index()) {
      // The stream has grown.
      matchedRanges.add(new LongArrayList(new long[] {0, 0}, 2, LongArrayList.DEFAULT_NULL_VALUE));
    }
    LongArrayList bounds = matchedRanges.get(source.index());
    long endOffset = bounds.getLong(bounds.size() - 1);
    if (offset == endOffset && bounds.size() > 2) {
      bounds.setLong(bounds.size() - 1, offset + 1);
    } else if (offset >= endOffset) {
      bounds.addLong(offset);
      bounds.addLong(offset + 1);
      rangeCount++;
    }
  }

  void forgetMatches(long[] endOffsets) {
    for (int shardIndex = 0;
        shardIndex < Math.min(endOffsets.length, matchedRanges.size());
        shardIndex++) {
      LongArrayList bounds = matchedRanges.get(shardIndex);
      int index = findRangeIndex(bounds, endOffsets[shardIndex]);
      int keptIndex =
          index > 0 && bounds.getLong(index + 1) > endOffsets[shardIndex] ? index : index + 2;
      LongArrayList kept = new LongArrayList();
      kept.addLong(0);
      kept.addLong(bounds.getLong(keptIndex - 1));
      for (int boundIndex = keptIndex; boundIndex < bounds.size(); boundIndex++) {
        kept.addLong(bounds.getLong(boundIndex));
      }
      rangeCount -= (bounds.size() - kept.size()) / 2;
      matchedRanges.set(shardIndex, kept);
    }
  }

  /** Returns the index in {@code bounds} of the last start that is at most {@code offset}. */
  private static int findRangeIndex(LongArrayList bounds, long offset) {
    int low = 0;
    int high = bounds.size() / 2 - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (bounds.getLong(2 * middle) <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return 2 * low;
  }

  Image takeImage() {
    return new Image(
        start,
        matchedRanges.stream().map(LongArrayList::toLongArray).toList(),
        new TreeMap<>(transactionalOffsets));
  }
}
