package io.onelog.kafka.transaction;

import io.onelog.transaction.protocol.CoordinatorResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Translates a coordinator's result into the error that a client's API version knows. */
public final class TransactionErrors {
  private static final int FIRST_COMMIT_VERSION_WITH_ABORTABLE = 4;
  private static final int LAST_COMMIT_VERSION_OF_KAFKAJS = 1;

  private TransactionErrors() {}

  public static Errors toError(CoordinatorResult result, ApiKeys api, short version) {
    return switch (result.status()) {
      case OK -> Errors.NONE;
      case UNAVAILABLE -> Errors.COORDINATOR_NOT_AVAILABLE;
      case UNCONFIRMED ->
          api == ApiKeys.TXN_OFFSET_COMMIT
              ? selectCommitRetryError(version)
              : Errors.CONCURRENT_TRANSACTIONS;
      case COMPLETING ->
          api == ApiKeys.TXN_OFFSET_COMMIT
              ? Errors.COORDINATOR_LOAD_IN_PROGRESS
              : Errors.CONCURRENT_TRANSACTIONS;
      case FULL, SUPERSEDED -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
      case FENCED ->
          knowsProducerFenced(api, version)
              ? Errors.PRODUCER_FENCED
              : Errors.INVALID_PRODUCER_EPOCH;
      case UNKNOWN_PRODUCER -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case INVALID_STATE -> Errors.INVALID_TXN_STATE;
      case NOT_INCLUDED ->
          version >= FIRST_COMMIT_VERSION_WITH_ABORTABLE
              ? Errors.TRANSACTION_ABORTABLE
              : Errors.INVALID_TXN_STATE;
      case INVALID_TIMEOUT -> Errors.INVALID_TRANSACTION_TIMEOUT;
      case STALE_GENERATION -> Errors.ILLEGAL_GENERATION;
      case OFFSETS_TOO_LARGE -> Errors.INVALID_COMMIT_OFFSET_SIZE;
    };
  }

  /** KafkaJS repeats a TxnOffsetCommit only after the first error, and franz-go not after that. */
  private static Errors selectCommitRetryError(short version) {
    return version <= LAST_COMMIT_VERSION_OF_KAFKAJS
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private static boolean knowsProducerFenced(ApiKeys api, short version) {
    return switch (api) {
      case INIT_PRODUCER_ID -> version >= 4;
      case TXN_OFFSET_COMMIT -> false;
      default -> version >= 2;
    };
  }
}
