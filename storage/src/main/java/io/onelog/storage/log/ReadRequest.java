package io.onelog.storage.log;

import static io.onelog.storage.segment.EntryQuery.UNBOUNDED;

import io.onelog.storage.ReadCallback;
import io.onelog.storage.segment.EntryQuery;

/** A read that starts at the first match of a query, and how far the search for it has got. */
final class ReadRequest {
  private final LogState log;
  private final EntryQuery query;
  private final boolean exact;
  private final int maxBytes;
  private final ReadCallback callback;
  private long firstUnsearchedIndex = UNBOUNDED;
  private int searchedRevision;

  /**
   * Creates a request.
   *
   * @param exact whether {@code query} names one entry, for which no later one may stand in
   */
  ReadRequest(LogState log, EntryQuery query, boolean exact, int maxBytes, ReadCallback callback) {
    this.log = log;
    this.query = query;
    this.exact = exact;
    this.maxBytes = maxBytes;
    this.callback = callback;
  }

  LogState getLog() {
    return log;
  }

  /** Returns the query without the entries that have been searched, unless they have changed. */
  EntryQuery getQuery() {
    return searchedRevision == log.getRevision() ? query.skipTo(firstUnsearchedIndex) : query;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  ReadCallback getCallback() {
    return callback;
  }

  /** Returns whether the one entry that was asked for lies before the log's start. */
  boolean isTargetDeleted() {
    return exact
        && (query.minIndex() == UNBOUNDED
            ? query.minOffset() < log.getStartOffset()
            : query.minIndex() < log.getFirstIndex());
  }

  /** Records that no entry up to {@code index} matches. */
  void markSearched(long index) {
    firstUnsearchedIndex = index + 1;
    searchedRevision = log.getRevision();
  }
}
