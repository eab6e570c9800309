package io.onelog.stream.server.state;

import static io.onelog.core.Invariants.checkInvariant;

import java.util.Arrays;
import org.agrona.collections.Hashing;

/**
 * A hash table whose rows of {@code long} columns lie in one array beside their keys, so that a
 * lookup costs one cache miss. It uses linear probing. A row index is valid until the next {@link
 * #addRow} or {@link #removeRow}.
 */
public final class LongRowTable {
  public static final int NO_ROW = -1;

  private static final int INITIAL_CAPACITY = 4;

  /** A key is stored as its complement, so that a new array is empty and 0 is a valid key. */
  private static final long EMPTY = 0;

  private final int rowLength;
  private long[] cells;
  private int indexMask = INITIAL_CAPACITY - 1;
  private int rowCount;

  public LongRowTable(int columnCount) {
    rowLength = 1 + columnCount;
    cells = new long[INITIAL_CAPACITY * rowLength];
  }

  /** Returns the row of {@code key}, or {@link #NO_ROW}. */
  public int findRow(long key) {
    int row = probeRows(key);
    return isEmpty(row) ? NO_ROW : row;
  }

  /** Returns the row of {@code key}. The columns of a new row are 0. */
  public int addRow(long key) {
    int row = probeRows(key);
    if (isEmpty(row)) {
      checkInvariant(~key != EMPTY, "key=%d is reserved", key);
      if (++rowCount > (indexMask + 1) * 2L / 3) {
        doubleCapacity();
        row = probeRows(key);
      }
      cells[row * rowLength] = ~key;
    }
    return row;
  }

  /** Removes {@code row}, and moves back the later rows whose probes would end at the gap. */
  public void removeRow(int row) {
    rowCount--;
    int gap = row;
    for (int next = (gap + 1) & indexMask; !isEmpty(next); next = (next + 1) & indexMask) {
      int probeLength = (next - Hashing.hash(getKey(next), indexMask)) & indexMask;
      if (probeLength >= ((next - gap) & indexMask)) {
        System.arraycopy(cells, next * rowLength, cells, gap * rowLength, rowLength);
        gap = next;
      }
    }
    Arrays.fill(cells, gap * rowLength, (gap + 1) * rowLength, EMPTY);
  }

  public long getKey(int row) {
    return ~cells[row * rowLength];
  }

  public long getValue(int row, int column) {
    return cells[row * rowLength + 1 + column];
  }

  public void setValue(int row, int column, long value) {
    cells[row * rowLength + 1 + column] = value;
  }

  /** Returns the keys, in the order of {@link #copyColumn}. */
  public long[] copyKeys() {
    long[] keys = copyCells(0);
    Arrays.setAll(keys, index -> ~keys[index]);
    return keys;
  }

  public long[] copyColumn(int column) {
    return copyCells(1 + column);
  }

  private long[] copyCells(int cellIndex) {
    long[] copy = new long[rowCount];
    for (int row = 0, count = 0; count < rowCount; row++) {
      if (!isEmpty(row)) {
        copy[count++] = cells[row * rowLength + cellIndex];
      }
    }
    return copy;
  }

  private boolean isEmpty(int row) {
    return cells[row * rowLength] == EMPTY;
  }

  /** Returns the row of {@code key}, or the empty row that it would take. */
  private int probeRows(long key) {
    int row = Hashing.hash(key, indexMask);
    while (!isEmpty(row) && cells[row * rowLength] != ~key) {
      row = (row + 1) & indexMask;
    }
    return row;
  }

  private void doubleCapacity() {
    long[] previous = cells;
    cells = new long[2 * previous.length];
    indexMask = 2 * indexMask + 1;
    for (int start = 0; start < previous.length; start += rowLength) {
      if (previous[start] != EMPTY) {
        System.arraycopy(
            previous, start, cells, probeRows(~previous[start]) * rowLength, rowLength);
      }
    }
  }
}
