package io.onelog.stream.server.transaction;

import io.onelog.replication.TransactionRange;

/** The transactions whose markers a {@link MarkerSearch} has read. */
record FoundMarkers(TransactionRanges committed, TransactionRanges aborted) {
  FoundMarkers() {
    this(new TransactionRanges(), new TransactionRanges());
  }

  int getRangeCount() {
    return committed.getRangeCount() + aborted.getRangeCount();
  }

  BatchOutcome findOutcome(long producerId, long offset) {
    TransactionRange range = aborted.findRange(producerId, offset);
    if (range != null) {
      return new BatchOutcome.Aborted(range);
    }
    return committed.findRange(producerId, offset) != null
        ? BatchOutcome.Plain.COMMITTED
        : BatchOutcome.Plain.UNLISTED;
  }
}
