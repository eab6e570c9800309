package io.onelog.kafka.protocol;

/** Why the server closed a connection; the {@code reason} tag of its counter. */
public enum KafkaCloseReason {
  MALFORMED_REQUEST,
  OVERSIZED_REQUEST,
  UNSUPPORTED_REQUEST,
  UNENCODABLE_RESPONSE,
  FAILED_UNACKNOWLEDGED_PRODUCE,
  EMPTY_PRODUCE,
  SUPERSEDED_COMMIT,
  /** A group's leader has assigned from metadata that lacks the children of a split. */
  STALE_GROUP_LEADER,
  /** A transaction has added a group, and its client has sent no offsets. */
  MISSING_OFFSETS,
  ABANDONED_REQUEST,
  /** A request other than ApiVersions and SASL came before authentication. */
  UNAUTHENTICATED_REQUEST,
  AUTHENTICATION_FAILED,
  AUTHENTICATION_OVERLOADED,
  /** The user was deleted, or its password changed. */
  CREDENTIAL_REVOKED,
  /** The API has no guard, and the client is not an administrator. */
  UNAUTHORIZED_REQUEST,
  /** Rules that may be outdated have denied a request. */
  STALE_RULES,

  /** The metadata may be outdated, and the API has no error that clients retry. */
  STALE_METADATA,
  /** The node that served a forwarded request would have closed its own connection. */
  REFUSED_BY_OTHER_NODE,
  CONNECTION_LIMIT,
  MEMORY_LIMIT,
  IDLE_TIMEOUT
}
