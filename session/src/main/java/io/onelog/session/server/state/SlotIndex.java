package io.onelog.session.server.state;

/**
 * A multimap from hashes to the slots of a {@link SlotArray}, with linear probing. It holds no
 * references: in a large table of references, each insertion makes the collector scan another card
 * of 128 of them. A large index consists of segments that grow separately, so no insertion rehashes
 * more than a small part. See journal/2800-collector-pauses.md.
 *
 * <pre>
 *  63          32 31           0
 * +--------------+--------------+
 * |     hash     |   slot + 1   |   a cell; 0 if it is empty
 * +--------------+--------------+
 * </pre>
 */
final class SlotIndex {
  private static final int SEGMENT_BITS = 8;
  private static final int MIN_CELL_COUNT = 4;
  private static final int MAX_UNSEGMENTED_CELL_COUNT = 1 << 14;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private long[][] segments = {new long[MIN_CELL_COUNT]};
  private int[] entryCounts = {0};

  /** Returns a hash of {@code key} in which every bit is well distributed. */
  static int hashLong(long key) {
    long hash = key * MULTIPLIER;
    return (int) (((hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER) >>> Integer.SIZE);
  }

  /** A client that does not know {@code seed} cannot choose texts with equal hashes. */
  static int hashText(String text, long seed) {
    long hash = seed;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ (hash >>> Integer.SIZE) ^ text.charAt(index)) * MULTIPLIER;
    }
    return hashLong(hash);
  }

  /**
   * Returns the slot that follows the first {@code skipCount} ones with {@code hash}, or {@link
   * SlotArray#NO_SLOT}.
   */
  int findSlot(int hash, int skipCount) {
    long[] cells = segments[getSegmentIndex(hash)];
    int mask = cells.length - 1;
    int remainingCount = skipCount;
    for (int index = hash & mask; cells[index] != 0; index = (index + 1) & mask) {
      if (getHash(cells[index]) == hash && remainingCount-- == 0) {
        return (int) cells[index] - 1;
      }
    }
    return SlotArray.NO_SLOT;
  }

  void addSlot(int hash, int slot) {
    addCell(createCell(hash, slot));
  }

  /** Requires that {@code slot} was added with {@code hash}. */
  void removeSlot(int hash, int slot) {
    int segmentIndex = getSegmentIndex(hash);
    long[] cells = segments[segmentIndex];
    int mask = cells.length - 1;
    int gap = hash & mask;
    for (; cells[gap] != createCell(hash, slot); gap = (gap + 1) & mask) {
      if (cells[gap] == 0) {
        throw new IllegalStateException("slot=" + slot + " is not indexed by hash=" + hash);
      }
    }
    // The later cells whose probes would end at the gap move back.
    for (int next = (gap + 1) & mask; cells[next] != 0; next = (next + 1) & mask) {
      if (((next - getHash(cells[next])) & mask) >= ((next - gap) & mask)) {
        cells[gap] = cells[next];
        gap = next;
      }
    }
    cells[gap] = 0;
    entryCounts[segmentIndex]--;
  }

  private void addCell(long cell) {
    int segmentIndex = getSegmentIndex(getHash(cell));
    long[] cells = segments[segmentIndex];
    if (entryCounts[segmentIndex] >= cells.length / 4 * 3) {
      growSegment(segmentIndex);
      addCell(cell);
      return;
    }
    int mask = cells.length - 1;
    int index = getHash(cell) & mask;
    while (cells[index] != 0) {
      index = (index + 1) & mask;
    }
    cells[index] = cell;
    entryCounts[segmentIndex]++;
  }

  private void growSegment(int segmentIndex) {
    long[] previous = segments[segmentIndex];
    if (segments.length == 1 && previous.length == MAX_UNSEGMENTED_CELL_COUNT) {
      segments = new long[1 << SEGMENT_BITS][(2 * previous.length) >>> SEGMENT_BITS];
      entryCounts = new int[segments.length];
    } else {
      segments[segmentIndex] = new long[2 * previous.length];
      entryCounts[segmentIndex] = 0;
    }
    for (long cell : previous) {
      if (cell != 0) {
        addCell(cell);
      }
    }
  }

  private int getSegmentIndex(int hash) {
    return (hash >>> (Integer.SIZE - SEGMENT_BITS)) & (segments.length - 1);
  }

  private static long createCell(int hash, int slot) {
    return ((long) hash << Integer.SIZE) | (slot + 1L);
  }

  private static int getHash(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }
}
