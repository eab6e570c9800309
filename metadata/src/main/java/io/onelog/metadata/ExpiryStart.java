package io.onelog.metadata;

/** The time from which the MQTT message expiry of a Kafka producer's record runs. */
public enum ExpiryStart {
  /** The append, so that neither the producer's clock nor a copied timestamp matters. */
  APPEND,
  /** The record's timestamp, or the append if that is earlier. */
  TIMESTAMP
}
