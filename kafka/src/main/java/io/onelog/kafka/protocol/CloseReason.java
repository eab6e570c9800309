package io.onelog.kafka.protocol;

/** Why the server closed a connection; the {@code reason} tag of its counter. */
public enum CloseReason {
  MALFORMED_REQUEST,
  OVERSIZED_REQUEST,
  UNSUPPORTED_REQUEST,
  UNENCODABLE_RESPONSE,
  FAILED_UNACKNOWLEDGED_PRODUCE,
  SUPERSEDED_COMMIT,
  CONNECTION_LIMIT,
  MEMORY_LIMIT,
  IDLE_TIMEOUT
}
