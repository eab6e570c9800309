package io.onelog.stream.server.transaction;

import io.onelog.replication.TransactionRange;

/** What a replica knows about the transaction of one batch. */
sealed interface BatchOutcome {
  /** The outcomes that need no further value. */
  enum Plain implements BatchOutcome {
    /** Also that of a marker, and of a batch outside any transaction. */
    COMMITTED,

    /** Only a {@link MarkerSearch} can tell. */
    UNLISTED,
    /** The replica's state does not reflect its log at present. */
    UNAVAILABLE
  }

  /**
   * The batch belongs to the transaction from {@code firstOffset} on, which has no committed
   * marker.
   */
  record Undecided(long firstOffset) implements BatchOutcome {}

  /** The batch belongs to the aborted transaction {@code range}. */
  record Aborted(TransactionRange range) implements BatchOutcome {}
}
