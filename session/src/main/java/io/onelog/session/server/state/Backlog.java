package io.onelog.session.server.state;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backlog cursors of one session, in source order. A cursor that is only an offset, as all
 * those of routing are, takes one {@code long}: the shard index above {@link #OFFSET_BITS} bits of
 * offset. See journal/39-memory-budget.md.
 */
public final class Backlog extends AbstractCollection<BacklogCursor> {
  /** The heap cost of a packed cursor. */
  public static final int PACKED_CURSOR_BYTES = Long.BYTES;

  /** The heap cost of each stream in which a session has a cursor. */
  public static final int STREAM_BYTES = 28;

  private static final int EMPTY_BYTES = 48;
  private static final int OFFSET_BITS = 46;
  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  /** One array per stream, in id order: the stream id, and then at least one packed cursor. */
  private long[][] streams = new long[0][];

  /** The cursors that are not {@link #isPackable}. Each also has an element in {@link #streams}. */
  private @Nullable Map<ShardId, BacklogCursor> unpackedCursors;

  private int cursorCount;

  Backlog() {}

  static boolean isPackable(BacklogCursor cursor) {
    return (cursor.offset() & ~OFFSET_MASK) == 0
        && cursor.startOffsets().isEmpty()
        && cursor.retainedScans().isEmpty();
  }

  @Override
  public int size() {
    return cursorCount;
  }

  @Override
  public Iterator<BacklogCursor> iterator() {
    return isEmpty()
        ? Stream.<BacklogCursor>empty().iterator()
        : Stream.iterate(getCursor(0, 1), cursor -> getCursorAfter(cursor.source()))
            .limit(cursorCount)
            .iterator();
  }

  /** Returns the heap cost of everything but the cursors, or 0 without a cursor. */
  long getOverheadBytes() {
    return isEmpty() ? 0 : EMPTY_BYTES + (long) STREAM_BYTES * streams.length;
  }

  @Nullable BacklogCursor findCursor(ShardId source) {
    int streamIndex = searchStream(source.streamId());
    int cursorIndex = streamIndex < 0 ? -1 : searchCursor(streams[streamIndex], source.index());
    return cursorIndex < 0 ? null : getCursor(streamIndex, cursorIndex);
  }

  /** Returns the cursor that follows {@code source}, or else the first. One must exist. */
  BacklogCursor getCursorAfter(ShardId source) {
    int streamIndex = searchStream(source.streamId());
    if (streamIndex < 0) {
      return getCursor(~streamIndex % streams.length, 1);
    }
    int cursorIndex = searchCursor(streams[streamIndex], source.index());
    int nextIndex = cursorIndex < 0 ? ~cursorIndex : cursorIndex + 1;
    return nextIndex < streams[streamIndex].length
        ? getCursor(streamIndex, nextIndex)
        : getCursor((streamIndex + 1) % streams.length, 1);
  }

  void putCursor(BacklogCursor cursor) {
    ShardId source = cursor.source();
    checkInvariant(
        source.index() <= Long.MAX_VALUE >>> OFFSET_BITS,
        "shardIndex=%d does not fit a packed cursor",
        source.index());
    int streamIndex = searchStream(source.streamId());
    if (streamIndex < 0) {
      streamIndex = ~streamIndex;
      streams = copyWithGap(streams, new long[streams.length + 1][], streamIndex, streams.length);
      streams[streamIndex] = new long[] {source.streamId()};
    }
    long[] packed = streams[streamIndex];
    int cursorIndex = searchCursor(packed, source.index());
    if (cursorIndex < 0) {
      cursorIndex = ~cursorIndex;
      packed = copyWithGap(packed, new long[packed.length + 1], cursorIndex, packed.length);
      streams[streamIndex] = packed;
      cursorCount++;
    }
    packed[cursorIndex] = ((long) source.index() << OFFSET_BITS) | (cursor.offset() & OFFSET_MASK);
    if (isPackable(cursor)) {
      removeUnpackedCursor(source);
    } else {
      unpackedCursors = unpackedCursors == null ? HashMap.newHashMap(1) : unpackedCursors;
      unpackedCursors.put(source, cursor);
    }
  }

  void removeCursor(ShardId source) {
    int streamIndex = searchStream(source.streamId());
    int cursorIndex = streamIndex < 0 ? -1 : searchCursor(streams[streamIndex], source.index());
    if (cursorIndex < 0) {
      return;
    }
    long[] packed = streams[streamIndex];
    if (packed.length == 2) {
      streams = copyExcept(streams, new long[streams.length - 1][], streamIndex, streams.length);
    } else {
      streams[streamIndex] =
          copyExcept(packed, new long[packed.length - 1], cursorIndex, packed.length);
    }
    cursorCount--;
    removeUnpackedCursor(source);
  }

  private void removeUnpackedCursor(ShardId source) {
    if (unpackedCursors != null) {
      unpackedCursors.remove(source);
      unpackedCursors = unpackedCursors.isEmpty() ? null : unpackedCursors;
    }
  }

  private BacklogCursor getCursor(int streamIndex, int cursorIndex) {
    long[] packed = streams[streamIndex];
    ShardId source = new ShardId((int) packed[0], (int) (packed[cursorIndex] >>> OFFSET_BITS));
    BacklogCursor unpacked = unpackedCursors == null ? null : unpackedCursors.get(source);
    return unpacked == null
        ? BacklogCursor.of(source, packed[cursorIndex] & OFFSET_MASK)
        : unpacked;
  }

  /** Returns the index of {@code streamId}, or the complement of its insertion index. */
  private int searchStream(int streamId) {
    int low = 0;
    int high = streams.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (streams[middle][0] < streamId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < streams.length && streams[low][0] == streamId ? low : ~low;
  }

  /** Returns the index of {@code shardIndex}, or the complement of its insertion index. */
  private static int searchCursor(long[] packed, int shardIndex) {
    int index = Arrays.binarySearch(packed, 1, packed.length, (long) shardIndex << OFFSET_BITS);
    return index < 0 && ~index < packed.length && packed[~index] >>> OFFSET_BITS == shardIndex
        ? ~index
        : index;
  }

  private static <A> A copyWithGap(A source, A target, int gapIndex, int sourceLength) {
    System.arraycopy(source, 0, target, 0, gapIndex);
    System.arraycopy(source, gapIndex, target, gapIndex + 1, sourceLength - gapIndex);
    return target;
  }

  private static <A> A copyExcept(A source, A target, int omittedIndex, int sourceLength) {
    System.arraycopy(source, 0, target, 0, omittedIndex);
    System.arraycopy(
        source, omittedIndex + 1, target, omittedIndex, sourceLength - omittedIndex - 1);
    return target;
  }
}
