package io.onelog.replication.remote;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The uploaded part of a log. Each {@link EntryType#REMOTE_INDEX} entry holds all of it, so the
 * last one, which follows the uploaded entries and is therefore on disk, outlasts the loss of a
 * snapshot.
 *
 * @param startOffset a committed log start. Objects that end at or below it may be deleted.
 * @param ranges oldest first, with consecutive offsets. The first may begin below {@code
 *     startOffset}.
 */
@Since(ClusterVersion.V3)
public record RemoteIndex(long startOffset, List<RemoteRange> ranges) {
  public static final RemoteIndex EMPTY = new RemoteIndex(0, List.of());

  private static final RecordCodec<RemoteIndex> CODEC = RecordCodec.of(RemoteIndex.class);

  public RemoteIndex {
    ranges = List.copyOf(ranges);
  }

  public RemoteIndex(List<RemoteRange> ranges) {
    this(0, ranges);
  }

  /** Reads an index from the position of {@code bytes}, or throws {@link DecodeException}. */
  public static RemoteIndex decode(ByteBuffer bytes) {
    return CODEC.read(new WireReader(bytes).setClusterVersion(ClusterVersion.V3));
  }

  public ByteBuffer encode() {
    WireWriter output = new WireWriter().setClusterVersion(ClusterVersion.V3);
    CODEC.write(output, this);
    return output.getView();
  }

  /** Returns the last uploaded entry, or 0. */
  public long getLastIndex() {
    return ranges.isEmpty() ? 0 : ranges.getLast().entries().lastIndex();
  }

  /** Returns the offset after the last uploaded record, or 0. */
  public long getEndOffset() {
    return ranges.isEmpty() ? 0 : ranges.getLast().entries().endOffset();
  }

  /** Returns the first offset of a log whose disk has the records from {@code localStartOffset}. */
  public long findFirstOffset(long localStartOffset) {
    return ranges.isEmpty() || getEndOffset() < localStartOffset
        ? localStartOffset
        : Math.min(
            localStartOffset, Math.max(startOffset, ranges.getFirst().entries().baseOffset()));
  }

  /** Returns this index without the ranges that end at or below {@code logStartOffset}. */
  public RemoteIndex withStartOffset(long logStartOffset) {
    return new RemoteIndex(
        Math.max(startOffset, logStartOffset),
        ranges.stream().filter(range -> range.entries().endOffset() > logStartOffset).toList());
  }

  /** Returns whether {@code later} adds only entries without records. */
  public boolean isContinuedWithoutRecordsBy(RemoteIndex later) {
    return later.getEndOffset() == getEndOffset() && later.getLastIndex() > getLastIndex();
  }
}
