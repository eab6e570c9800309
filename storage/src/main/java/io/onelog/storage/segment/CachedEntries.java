package io.onelog.storage.segment;

import io.onelog.storage.ShardLog;
import io.onelog.storage.wal.TailCache;
import java.util.Arrays;

/**
 * The write-ahead log positions of a segment file's last entries. Nobody is told when the ring
 * overwrites an entry, so a position counts only while {@link TailCache#pinRecord} accepts it.
 */
final class CachedEntries {
  static final long NO_POSITION = -1;

  private static final long[] EMPTY = new long[0];
  private static final int INITIAL_CAPACITY = 8;

  /** Most readers are this near the end, so their search touches one or two cache lines. */
  private static final int TAIL_SLOT_COUNT = 8;

  private static final int SHRINK_DIVISOR = 4;

  private long[] positions = EMPTY;
  private long[] baseOffsets = EMPTY;
  private long firstIndex;
  private int count;

  boolean isEmpty() {
    return count == 0;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  void add(long index, long baseOffset, long position) {
    if (count == positions.length) {
      positions = Arrays.copyOf(positions, Math.max(INITIAL_CAPACITY, 2 * count));
      baseOffsets = Arrays.copyOf(baseOffsets, positions.length);
    }
    firstIndex = index - count;
    positions[count] = position;
    baseOffsets[count++] = baseOffset;
  }

  long getPosition(long index) {
    long slot = index - firstIndex;
    return slot >= 0 && slot < count ? positions[(int) slot] : NO_POSITION;
  }

  /** Returns the last entry whose base offset is at most {@code offset}. */
  long findIndex(long offset) {
    int tailSlot = count - TAIL_SLOT_COUNT;
    int firstSlot = tailSlot > 0 && baseOffsets[tailSlot] <= offset ? tailSlot : 0;
    int next =
        firstSlot
            + Bisection.findFirst(
                count - firstSlot, slot -> baseOffsets[firstSlot + slot] > offset);
    return next == 0 ? ShardLog.NO_INDEX : firstIndex + next - 1;
  }

  long[] copyLastPositions(int entryCount) {
    return Arrays.copyOfRange(positions, count - entryCount, count);
  }

  void removeBefore(long position) {
    int removed = Bisection.findFirst(count, slot -> positions[slot] >= position);
    firstIndex += removed;
    count -= removed;
    if (count < positions.length / SHRINK_DIVISOR) {
      positions = Arrays.copyOfRange(positions, removed, removed + 2 * count);
      baseOffsets = Arrays.copyOfRange(baseOffsets, removed, removed + 2 * count);
    } else if (removed > 0) {
      System.arraycopy(positions, removed, positions, 0, count);
      System.arraycopy(baseOffsets, removed, baseOffsets, 0, count);
    }
  }
}
