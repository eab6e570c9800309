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
import org.jspecify.annotations.Nullable;

/**
 * A stream whose outcomes a session shard reports, and its records that matched there for other
 * home shards.
 */
public final class ReportedStream {
  /** A stream in a snapshot. */
  public record Image(
      EventChange.StartOutcomes start,
      List<long[]> matchedRanges,
      @Since(V4) Map<Integer, Long> transactionalOffsets,
      @Since(V4) List<Pause> pauses) {}

  /**
   * The records that were routed while outcomes were switched off, by shard index. {@code
   * endOffsets} is empty while they still are.
   */
  @Since(V4)
  @SuppressWarnings("ArrayRecordComponent") // Pauses are never compared.
  public record Pause(long[] startOffsets, long[] endOffsets) {
    long getStartOffset(int shardIndex) {
      return getOffset(startOffsets, shardIndex);
    }

    long getEndOffset(int shardIndex) {
      return endOffsets.length == 0 ? Long.MAX_VALUE : getOffset(endOffsets, shardIndex);
    }
  }

  /** Receives the records from {@code offset} up to {@code endOffset}. */
  public interface RangeConsumer {
    void acceptRange(long offset, long endOffset);
  }

  /** Beyond it, the records of the oldest pause have outcomes if they are still pending. */
  private static final int MAX_PAUSE_COUNT = 64;

  private final EventChange.StartOutcomes start;

  /** By shard index, the first record that was seen in an open transaction. */
  private final Map<Integer, Long> transactionalOffsets;

  /** In ascending order. */
  private final List<Pause> pauses;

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
            Map.of(),
            List.of()));
  }

  ReportedStream(Image image) {
    start = image.start();
    pauses = new ArrayList<>(image.pauses());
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

  /** Returns whether the record was, or will be, routed while outcomes were switched on. */
  public boolean isReported(ShardId source, long offset) {
    for (int index = 0; index < pauses.size(); index++) {
      Pause pause = pauses.get(index);
      if (offset >= pause.getStartOffset(source.index())
          && offset < pause.getEndOffset(source.index())) {
        return false;
      }
    }
    return offset >= getOffset(start.startOffsets(), source.index());
  }

  /** Returns false if no record of {@code source} from {@code offset} on is reported. */
  public boolean mayReportFrom(ShardId source, long offset) {
    long[] pauseOffsets = getPauseOffsets();
    return pauseOffsets == null || offset < getOffset(pauseOffsets, source.index());
  }

  /** Visits the reported parts of the records from {@code offset} up to {@code endOffset}. */
  public void forEachReportedRange(
      ShardId source, long offset, long endOffset, RangeConsumer consumer) {
    long nextOffset = Math.max(offset, getOffset(start.startOffsets(), source.index()));
    for (Pause pause : pauses) {
      long partEndOffset = Math.min(endOffset, pause.getStartOffset(source.index()));
      if (nextOffset < partEndOffset) {
        consumer.acceptRange(nextOffset, partEndOffset);
      }
      nextOffset = Math.max(nextOffset, pause.getEndOffset(source.index()));
    }
    if (nextOffset < endOffset) {
      consumer.acceptRange(nextOffset, endOffset);
    }
  }

  /** Returns where outcomes were switched off, by shard index, or null while they are on. */
  public long @Nullable [] getPauseOffsets() {
    return pauses.isEmpty() || pauses.getLast().endOffsets().length > 0
        ? null
        : pauses.getLast().startOffsets();
  }

  void pauseOutcomes(long[] offsets) {
    pauses.add(new Pause(offsets, new long[0]));
  }

  void resumeOutcomes(long[] offsets) {
    Pause ended = new Pause(pauses.removeLast().startOffsets(), offsets);
    pauses.add(ended);
    if (pauses.size() > MAX_PAUSE_COUNT) {
      pauses.removeFirst();
    }
    // No match was logged meanwhile, so none of these records may count as unmatched.
    for (int index = 0; index < offsets.length; index++) {
      addMatchedRange(index, ended.getStartOffset(index), offsets[index]);
    }
  }

  /** A shard beyond {@code offsets} was added later, so all of its records follow them. */
  private static long getOffset(long[] offsets, int shardIndex) {
    return shardIndex < offsets.length ? offsets[shardIndex] : 0;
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
    addMatchedRange(source.index(), offset, offset + 1);
  }

  private void addMatchedRange(int shardIndex, long offset, long rangeEndOffset) {
    while (matchedRanges.size() <= shardIndex) {
      // The stream has grown.
      matchedRanges.add(new LongArrayList(new long[] {0, 0}, 2, LongArrayList.DEFAULT_NULL_VALUE));
    }
    LongArrayList bounds = matchedRanges.get(shardIndex);
    long endOffset = bounds.getLong(bounds.size() - 1);
    if (rangeEndOffset <= Math.max(offset, endOffset)) {
      return;
    }
    if (offset <= endOffset && bounds.size() > 2) {
      bounds.setLong(bounds.size() - 1, rangeEndOffset);
    } else {
      bounds.addLong(Math.max(offset, endOffset));
      bounds.addLong(rangeEndOffset);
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
        new TreeMap<>(transactionalOffsets),
        List.copyOf(pauses));
  }
}
