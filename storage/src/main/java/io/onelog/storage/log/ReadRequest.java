package io.onelog.storage.log;

import static io.onelog.storage.segment.EntryQuery.UNBOUNDED;

import io.onelog.storage.ReadCallback;
import io.onelog.storage.segment.EntryQuery;

/**
 * A read that starts at the first match of {@code query}.
 *
 * @param exact whether the query names one entry, for which no later one may stand in
 */
record ReadRequest(
    LogState log, EntryQuery query, boolean exact, int maxBytes, ReadCallback callback) {
  /** Returns whether the one entry that was asked for lies before the log's start. */
  boolean isTargetDeleted() {
    return exact
        && (query.minIndex() == UNBOUNDED
            ? query.minOffset() < log.getStartOffset()
            : query.minIndex() < log.getFirstIndex());
  }

  ReadRequest skipTo(long index) {
    return new ReadRequest(log, query.skipTo(index), exact, maxBytes, callback);
  }
}
