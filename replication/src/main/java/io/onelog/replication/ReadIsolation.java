package io.onelog.replication;

import java.util.function.Consumer;

/** What a reader sees of the records of transactions. */
public sealed interface ReadIsolation {
  /** The entries below the last stable offset, in which aborted batches are empty. */
  ReadIsolation COMMITTED = new Committed();

  /** See {@link #COMMITTED}. */
  record Committed() implements ReadIsolation {}

  /**
   * The unchanged entries below the last stable offset, as a Kafka consumer filters them itself.
   *
   * @param abortListener gets the transaction of each aborted batch that ends after the offset of a
   *     read, before the batch's entry is visited
   */
  record Stable(Consumer<TransactionRange> abortListener) implements ReadIsolation {}
}
