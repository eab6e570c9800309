package io.onelog.stream.client;

/** Why a channel went back to its oldest operation. */
enum ResendReason {
  LEADER_CHANGE,
  REFUSAL,
  DISCONNECT,
  TIMEOUT,
  /** One publish has followed its key to another channel. */
  KEY_MOVED
}
