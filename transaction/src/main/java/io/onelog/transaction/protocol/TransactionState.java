package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/** The states of a transactional id, as in Kafka. */
@Since(V3)
public enum TransactionState {
  EMPTY("Empty"),
  ONGOING("Ongoing"),
  PREPARE_COMMIT("PrepareCommit"),
  PREPARE_ABORT("PrepareAbort"),
  COMPLETE_COMMIT("CompleteCommit"),
  COMPLETE_ABORT("CompleteAbort");

  private final String kafkaName;

  TransactionState(String kafkaName) {
    this.kafkaName = kafkaName;
  }

  public String getKafkaName() {
    return kafkaName;
  }

  /** Returns whether the outcome is decided, and some participant has yet to confirm it. */
  public boolean isCompleting() {
    return this == PREPARE_COMMIT || this == PREPARE_ABORT;
  }

  public boolean isActive() {
    return this == ONGOING || isCompleting();
  }

  public boolean isCommit() {
    return this == PREPARE_COMMIT || this == COMPLETE_COMMIT;
  }
}
