package io.onelog.stream.client;

/** Why a channel went back to its oldest operation. */
enum ResendReason {
  LEADER_CHANGE,
  REFUSAL,
  DISCONNECT,
  TIMEOUT,
  /** The relay is silent or disconnected, and the channel takes another path at once. */
  RELAY_FAILURE,
  /** One publish has followed its key to another channel. */
  KEY_MOVED
}
