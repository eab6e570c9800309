package io.onelog.stream.server.shard;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.storage.Entry;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.ArrayList;
import java.util.List;

/**
 * When a shard appended the records whose timestamps do not show it. Message expiry reads the exact
 * time from entries that were appended in holdover. Retention uses this table, which keeps an upper
 * bound in constant space.
 *
 * <pre>
 * 50 APPEND_TIME      timeMillis (the first change of its entry; changes nothing)
 * 51 APPEND_RANGE     firstKeptOffset, then a Range
 * 52 RETENTION_RANGE  as APPEND_RANGE, for records that expire by their timestamps
 * </pre>
 */
public final class AppendTimes implements StatePart {
  static final byte APPEND_TIME = 50;
  private static final byte APPEND_RANGE = 51;
  private static final byte RETENTION_RANGE = 52;
  private static final RecordCodec<Range> RANGE_CODEC = RecordCodec.of(Range.class);

  /** The entry's records expire by their own timestamps. */
  public static final long NO_APPEND_TIME = -1;

  /** A timestamp within this distance of the append time is used in its place. */
  static final long TOLERANCE_MILLIS = 1000;

  static final int MAX_RANGE_COUNT = 32;

  /** Disjoint, in ascending order of offsets. */
  private final List<Range> ranges = new ArrayList<>();

  private final ChangeDispatcher changes;

  /**
   * The last {@link #APPEND_RANGE}, which gives the append time of its entry's retained records.
   */
  private Range lastAppendRange = new Range(0, 0, 0, 0);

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

  AppendTimes(ChangeDispatcher changes) {
    this.changes = changes;
  }

  /** {@code log} must be empty, so that a reader need not decode other changes. */
  static WireWriter writeAppendTime(long timeMillis, WireWriter log) {
    return StateChanges.startChange(APPEND_TIME, timeMillis, log);
  }

  /**
   * Returns the time from which the records of {@code entry} expire, or {@link #NO_APPEND_TIME}.
   */
  public static long readAppendTime(Entry entry) {

    if (entry.getRecordCount() == 0
        || entry.getStateLength() < 2
        || entry.getBuffer().get(entry.getStatePosition() + 1) != APPEND_TIME) {
      return NO_APPEND_TIME;
    }
    WireReader input = StateChanges.openChanges(entry.sliceState());
    input.skip(1);
    return input.readUnsignedVarint();
  }

  /**
   * Returns the timestamp of {@code record}. If it has none, returns the maximum timestamp of its
   * entry, which is then at least the time of the append.
   */
  public static long getRecordTime(RecordReader record, long entryMaxTimestamp) {
    return record.getTimestamp() == RecordBatch.NO_TIMESTAMP
        ? entryMaxTimestamp
        : record.getTimestamp();
  }

  /** Returns the time from which {@code record}, of the last applied entry, expires. */
  long getPublishTime(RecordReader record, long entryMaxTimestamp) {
    return record.getOffset() < lastAppendRange.endOffset()
        ? lastAppendRange.maxTimeMillis()
        : getRecordTime(record, entryMaxTimestamp);
  }

  void addAppendRange(Range range, long firstKeptOffset, WireWriter log) {
    changes.logAndApply(
        writeRange(APPEND_RANGE, range, firstKeptOffset, changes.clearScratch()), log);
  }

  void addRetentionRange(Range range, long firstKeptOffset, WireWriter log) {
    changes.logAndApply(
        writeRange(RETENTION_RANGE, range, firstKeptOffset, changes.clearScratch()), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {APPEND_TIME, APPEND_RANGE, RETENTION_RANGE};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case APPEND_TIME -> {}
      case APPEND_RANGE -> {
        lastAppendRange = RANGE_CODEC.read(input);
        addRange(lastAppendRange, id);
      }
      case RETENTION_RANGE -> addRange(RANGE_CODEC.read(input), id);
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return false;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    ranges.forEach(range -> writeRange(APPEND_RANGE, range, 0, log));
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  private static WireWriter writeRange(
      byte type, Range range, long firstKeptOffset, WireWriter log) {
    return StateChanges.writeRecord(type, firstKeptOffset, RANGE_CODEC, range, log);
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
  long findOffsetAppendedSince(long timeMillis, long firstKeptOffset) {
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
