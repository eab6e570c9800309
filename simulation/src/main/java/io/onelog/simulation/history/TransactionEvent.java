package io.onelog.simulation.history;

import java.util.Map;

/**
 * What the clients of the stream {@link #TOPIC} saw. A transaction has a name that is unique in the
 * run, and each of its records has that name, a slash and a number as its value.
 */
public sealed interface TransactionEvent extends Event.Transactional {
  String TOPIC = "transactional";
  int PARTITION_COUNT = 2;

  /** The key whose records a device gets. */
  String SUBSCRIBED_KEY = "k0";

  /** What a producer has done with a transaction. */
  enum Stage {
    /** It is about to send EndTxn for a commit. All records are acknowledged. */
    COMMIT_SENT,
    COMMIT_ACKNOWLEDGED
  }

  /** {@code transaction} has reached {@code stage}. */
  record StageReached(String transaction, Stage stage) implements TransactionEvent {}

  /** A Produce response has given a record its offset. */
  record RecordStored(int partition, long offset, String key, String value)
      implements TransactionEvent {}

  /** A reader of committed records got exactly {@code valuesByOffset} in a range of offsets. */
  record RangeRead(
      String reader,
      int partition,
      long startOffset,
      long endOffset,
      Map<Long, String> valuesByOffset)
      implements TransactionEvent {}

  /** A Fetch response has reported the two ends of a partition. */
  record EndsReported(int partition, long stableOffset, long highWatermark)
      implements TransactionEvent {}

  /** A consumer has met a marker that no coordinator has sent. */
  record OrphanAborted(int partition, long offset) implements TransactionEvent {}

  /** The subscriber of {@link #SUBSCRIBED_KEY} has received a new QoS 2 message. */
  record CommandReceived(String value) implements TransactionEvent {}
}
