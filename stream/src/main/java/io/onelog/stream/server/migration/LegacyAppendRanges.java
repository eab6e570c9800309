package io.onelog.stream.server.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.RecordTimes;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.ArrayList;
import java.util.List;

/**
 * Upper bounds of the times at which earlier releases appended the records whose timestamps do not
 * show it. Retention honors them until those records are deleted. Newer entries have an append
 * time.
 *
 * <pre>
 * 50 APPEND_TIME      timeMillis (the first change of its entry; changes nothing)
 * 51 APPEND_RANGE     firstKeptOffset, then a Range
 * 52 RETENTION_RANGE  as APPEND_RANGE, for records that expire by their timestamps
 * </pre>
 */
public final class LegacyAppendRanges implements StatePart {
  private static final byte APPEND_TIME = RecordTimes.LEGACY_APPEND_TIME;
  private static final byte APPEND_RANGE = 51;
  private static final byte RETENTION_RANGE = 52;
  private static final RecordCodec<Range> RANGE_CODEC = RecordCodec.of(Range.class);

  static final int MAX_RANGE_COUNT = 32;

  /** Disjoint, in ascending order of offsets. */
  private final List<Range> ranges = new ArrayList<>();

  /** The records from {@code startOffset} to {@code endOffset}, exclusive. */
  record Range(long startOffset, long endOffset, long minTimeMillis, long maxTimeMillis) {
    Range mergeWith(Range next) {
      return new Range(
          startOffset,
          next.endOffset,
          Math.min(minTimeMillis, next.minTimeMillis),
          Math.max(maxTimeMillis, next.maxTimeMillis));
    }

    long getDurationMillis() {
      return maxTimeMillis - minTimeMillis;
    }
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {APPEND_TIME, APPEND_RANGE, RETENTION_RANGE};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case APPEND_TIME -> {}
      case APPEND_RANGE, RETENTION_RANGE -> addRange(RANGE_CODEC.read(input), id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return false;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    ranges.forEach(range -> StateChanges.writeRecord(RETENTION_RANGE, 0, RANGE_CODEC, range, log));
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  /** Adds the newest range, and removes those that end at or below {@code firstKeptOffset}. */
  void addRange(Range added, long firstKeptOffset) {
    while (!ranges.isEmpty() && ranges.getFirst().endOffset() <= firstKeptOffset) {
      ranges.removeFirst();
    }
    ranges.add(added);
    if (ranges.size() > MAX_RANGE_COUNT) {
      mergeShortestPair();
    }
  }

  /**
   * Returns the first offset that may have been appended at or after {@code timeMillis}, or {@link
   * Long#MAX_VALUE}. Records below {@code firstKeptOffset} are deleted, and do not count.
   */
  public long findOffsetAppendedSince(long timeMillis, long firstKeptOffset) {
    for (Range range : ranges) {
      if (range.endOffset() > firstKeptOffset && range.maxTimeMillis() >= timeMillis) {
        return range.startOffset();
      }
    }
    return Long.MAX_VALUE;
  }

  List<Range> listRanges() {
    return List.copyOf(ranges);
  }

  private void mergeShortestPair() {
    int shortestIndex = 0;
    long shortestMillis = Long.MAX_VALUE;
    for (int index = 0; index + 1 < ranges.size(); index++) {
      long durationMillis = ranges.get(index).mergeWith(ranges.get(index + 1)).getDurationMillis();
      if (durationMillis < shortestMillis) {
        shortestIndex = index;
        shortestMillis = durationMillis;
      }
    }
    Range next = ranges.remove(shortestIndex + 1);
    ranges.set(shortestIndex, ranges.get(shortestIndex).mergeWith(next));
  }
}
