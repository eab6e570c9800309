package io.onelog.stream.server.producer;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last sequence of each producer whose batches a {@link ProducerTable} no longer lists. Rows
 * are sorted by producer id in small immutable pages. They need no spare capacity and no rehashing,
 * and a snapshot copies only the references to the pages.
 */
final class IdleProducers {
  /** The heap cost of a row, with its part of a half-full page's overhead. */
  static final int ROW_BYTES = 34;

  private static final int MAX_PAGE_ROW_COUNT = 128;
  private static final int PRODUCER_ID = 0;
  private static final int EPOCH_AND_SEQUENCE = 1;
  private static final int END_OFFSET = 2;
  private static final int LOGGED_TIME = 3;
  private static final int ROW_LENGTH = 4;
  private static final int HOLDER_SHIFT = Integer.SIZE + Short.SIZE;

  /**
   * One producer.
   *
   * @param endOffset the offset after its last record
   * @param loggedTimeMs the {@link ProducerTable#getLoggedTimeMs} of its last batch
   * @param holderId see {@link ProducerHolders}; it shares a cell with the 16 bits of the epoch
   */
  record Row(
      long producerId,
      int epoch,
      int nextSequence,
      long endOffset,
      long loggedTimeMs,
      char holderId) {
    Row(long producerId, int epoch, int nextSequence, long endOffset, long loggedTimeMs) {
      this(producerId, epoch, nextSequence, endOffset, loggedTimeMs, ProducerHolders.NO_HOLDER);
    }

    Row withHolder(char newHolderId) {
      return new Row(producerId, epoch, nextSequence, endOffset, loggedTimeMs, newHolderId);
    }
  }

  /** At least one row. */
  static final class Page {
    private final long[] cells;
    private final long oldestProducerId;
    private final long oldestTimeMs;

    private Page(long[] cells) {
      this.cells = cells;
      int oldest = 0;
      for (int start = ROW_LENGTH; start < cells.length; start += ROW_LENGTH) {
        oldest = cells[start + LOGGED_TIME] < cells[oldest + LOGGED_TIME] ? start : oldest;
      }
      oldestProducerId = cells[oldest + PRODUCER_ID];
      oldestTimeMs = cells[oldest + LOGGED_TIME];
    }

    void forEachRow(Consumer<Row> action) {
      for (int start = 0; start < cells.length; start += ROW_LENGTH) {
        action.accept(readRow(start));
      }
    }

    private Row readRow(int start) {
      long epochAndSequence = cells[start + EPOCH_AND_SEQUENCE];
      return new Row(
          cells[start + PRODUCER_ID],
          (short) (epochAndSequence >> Integer.SIZE),
          (int) epochAndSequence,
          cells[start + END_OFFSET],
          cells[start + LOGGED_TIME],
          (char) (epochAndSequence >>> HOLDER_SHIFT));
    }
  }

  private final NavigableMap<Long, Page> pagesByFirstId = new TreeMap<>();
  private final NavigableSet<Page> pagesByOldestRow =
      new TreeSet<>(
          Comparator.<Page>comparingLong(page -> page.oldestTimeMs)
              .thenComparingLong(page -> page.oldestProducerId));
  private int rowCount;

  int getRowCount() {
    return rowCount;
  }

  @Nullable Row findRow(long producerId) {
    Page page = findPage(producerId);
    if (page == null) {
      return null;
    }
    int start = findStart(page.cells, producerId);
    return hasRowAt(page.cells, start, producerId) ? page.readRow(start) : null;
  }

  /** Returns the least recently active producer, if there is any. */
  @Nullable Row findOldestRow() {
    return pagesByOldestRow.isEmpty() ? null : findRow(pagesByOldestRow.first().oldestProducerId);
  }

  List<Page> listPages() {
    return List.copyOf(pagesByFirstId.values());
  }

  void putRow(Row row) {
    long epochAndSequence =
        ((long) row.holderId() << HOLDER_SHIFT)
            | (Short.toUnsignedLong((short) row.epoch()) << Integer.SIZE)
            | Integer.toUnsignedLong(row.nextSequence());
    replaceRow(
        row.producerId(),
        new long[] {row.producerId(), epochAndSequence, row.endOffset(), row.loggedTimeMs()});
  }

  void removeRow(long producerId) {
    if (findRow(producerId) != null) {
      replaceRow(producerId, new long[0]);
    }
  }

  /**
   * Puts {@code rowCells}, which may be empty, in place of the row of {@code producerId}, if any.
   */
  private void replaceRow(long producerId, long[] rowCells) {
    Page page = findPage(producerId);
    long[] previous = page == null ? new long[0] : page.cells;
    if (page != null) {
      pagesByFirstId.remove(previous[PRODUCER_ID]);
      pagesByOldestRow.remove(page);
    }
    int start = findStart(previous, producerId);
    int end = hasRowAt(previous, start, producerId) ? start + ROW_LENGTH : start;
    long[] cells = Arrays.copyOf(previous, previous.length - (end - start) + rowCells.length);
    System.arraycopy(rowCells, 0, cells, start, rowCells.length);
    System.arraycopy(previous, end, cells, start + rowCells.length, previous.length - end);
    rowCount += (cells.length - previous.length) / ROW_LENGTH;
    if (cells.length > MAX_PAGE_ROW_COUNT * ROW_LENGTH) {
      int middle = MAX_PAGE_ROW_COUNT / 2 * ROW_LENGTH;
      addPage(Arrays.copyOfRange(cells, 0, middle));
      addPage(Arrays.copyOfRange(cells, middle, cells.length));
    } else if (cells.length > 0) {
      addPage(cells);
    }
  }

  private void addPage(long[] cells) {
    Page page = new Page(cells);
    pagesByFirstId.put(cells[PRODUCER_ID], page);
    pagesByOldestRow.add(page);
  }

  /** Returns the page that has or would get {@code producerId}, or null if there is no page. */
  private @Nullable Page findPage(long producerId) {
    if (pagesByFirstId.isEmpty()) {
      return null;
    }
    Map.Entry<Long, Page> floor = pagesByFirstId.floorEntry(producerId);
    return (floor == null ? pagesByFirstId.firstEntry() : floor).getValue();
  }

  /** Returns the first cell of the first row that is not below {@code producerId}. */
  private static int findStart(long[] cells, long producerId) {
    int start = 0;
    while (start < cells.length && cells[start + PRODUCER_ID] < producerId) {
      start += ROW_LENGTH;
    }
    return start;
  }

  private static boolean hasRowAt(long[] cells, int start, long producerId) {
    return start < cells.length && cells[start + PRODUCER_ID] == producerId;
  }
}
