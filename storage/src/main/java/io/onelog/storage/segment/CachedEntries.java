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

  private static final int POSITION = 0;
  private static final int BASE_OFFSET = 1;
  private static final int FIELD_COUNT = 2;
  private static final int INITIAL_CAPACITY = 8;
  private static final int SHRINK_DIVISOR = 4;

  private long[] fields = new long[0];
  private long firstIndex;
  private int count;

  boolean isEmpty() {
    return count == 0;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  void add(long index, long baseOffset, long position) {
    int base = count * FIELD_COUNT;
    if (base == fields.length) {
      fields = Arrays.copyOf(fields, Math.max(INITIAL_CAPACITY * FIELD_COUNT, 2 * base));
    }
    fields[base + POSITION] = position;
    fields[base + BASE_OFFSET] = baseOffset;
    firstIndex = index - count++;
  }

  long getPosition(long index) {
    long slot = index - firstIndex;
    return slot >= 0 && slot < count ? getField((int) slot, POSITION) : NO_POSITION;
  }

  /** Returns the last entry whose base offset is at most {@code offset}. */
  long findIndex(long offset) {
    int next = Bisection.findFirstNearEnd(count, slot -> getField(slot, BASE_OFFSET) > offset);
    return next == 0 ? ShardLog.NO_INDEX : firstIndex + next - 1;
  }

  long[] copyLastPositions(int entryCount) {
    long[] positions = new long[entryCount];
    Arrays.setAll(positions, slot -> getField(count - entryCount + slot, POSITION));
    return positions;
  }

  void removeBefore(long position) {
    int removedCount = Bisection.findFirst(count, slot -> getField(slot, POSITION) >= position);
    firstIndex += removedCount;
    count -= removedCount;
    int length = count * FIELD_COUNT;
    long[] target = length < fields.length / SHRINK_DIVISOR ? new long[2 * length] : fields;
    System.arraycopy(fields, removedCount * FIELD_COUNT, target, 0, length);
    fields = target;
  }

  private long getField(int slot, int field) {
    return fields[slot * FIELD_COUNT + field];
  }
}
