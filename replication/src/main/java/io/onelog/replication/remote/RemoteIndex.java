package io.onelog.replication.remote;

import java.util.List;

/**
 * The uploaded part of a log. It is replicated state.
 *
 * @param ranges oldest first, with consecutive offsets. The first may start below the log start.
 */
public record RemoteIndex(List<RemoteRange> ranges) {
  public static final RemoteIndex EMPTY = new RemoteIndex(List.of());

  public RemoteIndex {
    ranges = List.copyOf(ranges);
  }

  /** Returns the last uploaded entry, or 0. */
  public long getLastIndex() {
    return ranges.isEmpty() ? 0 : ranges.getLast().entries().lastIndex();
  }

  /** Returns the offset after the last uploaded record, or 0. */
  public long getEndOffset() {
    return ranges.isEmpty() ? 0 : ranges.getLast().entries().endOffset();
  }
}
