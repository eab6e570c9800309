package io.onelog.stream.record;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;

/** The outcome of producing one batch, named and numbered as in the Kafka protocol. */
public enum ProduceError {
  /** The batch, or the earlier copy that it duplicates, is committed. */
  NONE(0),
  CORRUPT_MESSAGE(2),
  /** This node does not lead the shard, or stopped leading it. The batch may still commit. */
  NOT_LEADER_OR_FOLLOWER(6),
  /** The shard cannot deduplicate the batch at present. An earlier copy may be committed. */
  REQUEST_TIMED_OUT(7),
  MESSAGE_TOO_LARGE(10),
  /** The stream is built in, and accepts no client's records. */
  INVALID_TOPIC_EXCEPTION(17),

  /** The shard refuses writes for now, or awaits an earlier batch. Nothing was appended. */
  NOT_ENOUGH_REPLICAS(19),
  INVALID_TIMESTAMP(32),
  UNSUPPORTED_FOR_MESSAGE_FORMAT(43),
  /** The batch exceeds a quota. Nothing was appended. */
  POLICY_VIOLATION(44),
  OUT_OF_ORDER_SEQUENCE_NUMBER(45),
  /** An earlier copy of the batch is committed, at an offset that is no longer known. */
  DUPLICATE_SEQUENCE_NUMBER(46),
  INVALID_PRODUCER_EPOCH(47),
  /** The batch is not transactional, although its producer has an open transaction. */
  INVALID_TXN_STATE(48),
  INVALID_PRODUCER_ID_MAPPING(49),
  /** An operator's marker names an earlier coordinator than the producer's last one. */
  TRANSACTION_COORDINATOR_FENCED(52),
  /** The batch is transactional, and its request names no transactional id. */
  TRANSACTIONAL_ID_AUTHORIZATION_FAILED(53),
  UNSUPPORTED_COMPRESSION_TYPE(76),
  INVALID_RECORD(87),
  /** No ongoing transaction includes the shard. */
  TRANSACTION_ABORTABLE(120),
  /** Makes the client refresh its metadata and retry. Nothing was appended. */
  @Since(ClusterVersion.V4)
  LEADER_NOT_AVAILABLE(5),
  /** Makes a transactional producer abort, and continue in a new epoch. Nothing was appended. */
  @Since(ClusterVersion.V4)
  UNKNOWN_PRODUCER_ID(59);

  private final short code;

  ProduceError(int code) {
    this.code = (short) code;
  }

  public short getCode() {
    return code;
  }
}
