package io.onelog.tiering.upload;

import static java.util.Objects.requireNonNull;

import io.onelog.replication.log.EntryCursor;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decides where a range ends, and summarizes its entries. Segments play no part in that. */
final class RangeBuilder {
  private final long commitIndex;
  private final long uploadOffset;
  private final long targetBytes;
  private @Nullable SegmentSummary summary;
  private int lastEpoch;

  /** The range includes the record at {@code uploadOffset}, if that is committed. */
  RangeBuilder(long commitIndex, long uploadOffset, long targetBytes) {
    this.commitIndex = commitIndex;
    this.uploadOffset = uploadOffset;
    this.targetBytes = targetBytes;
  }

  static SegmentSummary joinSummaries(SegmentSummary first, SegmentSummary second) {
    return new SegmentSummary(
        first.firstIndex(),
        second.lastIndex(),
        first.baseOffset(),
        second.endOffset(),
        Math.max(first.maxTimestamp(), second.maxTimestamp()),
        Math.max(first.maxElapsedMillis(), second.maxElapsedMillis()),
        first.sizeBytes() + second.sizeBytes());
  }

  /** Takes entries from the start of {@code entries}, and returns their length. */
  int addEntries(ByteBuffer entries) {
    int length = 0;
    for (EntryCursor cursor = new EntryCursor(entries); !isComplete() && cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      SegmentSummary added =
          new SegmentSummary(
              entry.getIndex(),
              entry.getIndex(),
              entry.getBaseOffset(),
              entry.getEndOffset(),
              entry.getMaxTimestamp(),
              entry.getMaxElapsedMillis(),
              entry.getLength());
      summary = summary == null ? added : joinSummaries(summary, added);
      lastEpoch = entry.getEpoch();
      length += entry.getLength();
    }
    return length;
  }

  boolean isComplete() {
    return summary != null
        && (summary.lastIndex() >= commitIndex
            || (summary.sizeBytes() >= targetBytes && summary.endOffset() > uploadOffset));
  }

  SegmentSummary getSummary() {
    return requireNonNull(summary);
  }

  int getLastEpoch() {
    return lastEpoch;
  }
}
