package io.onelog.replication;

import java.util.function.Consumer;

/** What a reader sees of the records of transactions. */
public sealed interface ReadIsolation {
  /** The entries below the last stable offset, in which aborted batches are empty. */
  ReadIsolation COMMITTED = new Committed();

  /**
   * The unchanged entries up to the commit offset, for a reader that itself withholds the batches
   * of open and aborted transactions. {@code listener} gets those before their entry is visited.
   */
  record Annotated(BatchListener listener) implements ReadIsolation {}

  /** Receives a batch that is not committed. */
  @FunctionalInterface
  interface BatchListener {
    /** Unless {@code isAborted}, the transaction from {@code transactionOffset} on is undecided. */
    void onUncommittedBatch(long batchOffset, long transactionOffset, boolean isAborted);
  }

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
