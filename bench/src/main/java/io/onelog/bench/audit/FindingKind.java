package io.onelog.bench.audit;

/** The kinds of finding, each of which fails the audit. */
public enum FindingKind {
  /** A message was acknowledged and never read. */
  LOST,
  /** A command was acknowledged, and its device was offline when the run timed out. */
  UNDELIVERED,
  /** An unacknowledged message was never read, although a later one of the same device was. */
  SKIPPED,
  /** A message was first read after a later one of the same device. */
  REORDERED,
  /** A message was read more often than its QoS and the device's disconnects allow. */
  DUPLICATED,
  /** A message has a wrong checksum, size, key or topic, or was never sent. */
  CORRUPTED,
  /** A scheduled message was still unacknowledged when the run timed out. */
  UNACKNOWLEDGED,
  /** A publish, subscription or produce request received a permanent error. */
  REFUSED,
  /** A consumer group was not given these offsets, or never reached them. */
  OFFSET_GAP,
  /** A consumer's position moved backwards without a rebalance, or below a committed offset. */
  OFFSET_RESET,
  /** Two groups read different records from the same partition. */
  GROUP_DISAGREEMENT,
  /** An outcome contradicts what the device has received, or stands for lost ones. */
  WRONG_OUTCOME,
  /** A reconnecting device received Session Present = 0. */
  SESSION_LOST,
  /** The broker sent a malformed or unsolicited packet, or made a Kafka client throw. */
  PROTOCOL_ERROR,
  /** After the schedule ended, the broker stopped making progress before all work was done. */
  TIMED_OUT,

  /** A worker was lost with its ledgers, so its devices or groups are missing from the audit. */
  WORKER_LOST
}
