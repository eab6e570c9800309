package io.onelog.stream.server.transaction;

import io.onelog.replication.TransactionRange;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A set of ended transactions, in the order of their markers. */
final class TransactionRanges {
  private final ArrayDeque<TransactionRange> ranges = new ArrayDeque<>(0);
  private final NavigableSet<TransactionRange> rangesByProducer =
      new TreeSet<>(
          Comparator.comparingLong(TransactionRange::producerId)
              .thenComparingLong(TransactionRange::lastOffset));

  private long endOffset;

  int getRangeCount() {
    return ranges.size();
  }

  /** The marker of {@code range} must follow all others. */
  void addRange(TransactionRange range) {
    ranges.add(range);
    endOffset = Math.max(endOffset, range.lastOffset() + 1);
    rangesByProducer.add(range);
  }

  /** Returns the transaction that holds the batch of {@code producerId} at {@code offset}. */
  @Nullable TransactionRange findRange(long producerId, long offset) {
    TransactionRange next =
        ranges.isEmpty()
            ? null
            : rangesByProducer.ceiling(new TransactionRange(producerId, offset, offset));
    return next != null && next.producerId() == producerId && next.firstOffset() <= offset
        ? next
        : null;
  }

  /** Returns an offset above every marker that has been added. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns the offset after the markers of the oldest {@code rangeCount} transactions. */
  long computeEndOffset(int rangeCount) {
    return ranges.stream()
            .limit(rangeCount)
            .mapToLong(TransactionRange::lastOffset)
            .max()
            .orElseThrow()
        + 1;
  }

  /** Removes the transactions whose markers are below {@code offset}. */
  void removeRangesBelow(long offset) {
    while (!ranges.isEmpty() && ranges.element().lastOffset() < offset) {
      rangesByProducer.remove(ranges.remove());
    }
  }

  Collection<TransactionRange> getRanges() {
    return ranges;
  }
}
