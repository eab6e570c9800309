package io.onelog.session;

/** Why a connection has ended. The log stores the ordinal. */
public enum EndReason {
  /** A release that logged no reason has ended it. */
  UNKNOWN,
  /** The client has sent DISCONNECT. */
  CLIENT_DISCONNECT,
  /** The client or the network has closed the socket without DISCONNECT. */
  SOCKET_CLOSED,
  KEEP_ALIVE_TIMEOUT,
  PROTOCOL_VIOLATION,
  /** The gateway has closed the socket for another reason, such as an overload. */
  CLOSED_BY_GATEWAY,
  /** The socket was closed before the gateway had sent CONNACK. */
  UNANSWERED,
  TAKEN_OVER,
  GATEWAY_STOPPED,
  /** The gateway was out of contact at the end of the grace period, or at the next CONNECT. */
  GATEWAY_LOST,
  REVOKED,
  ACCESS_CHANGED,
  ADMINISTRATIVE_ACTION,
  MEMORY_LIMIT,
  /** An accepted loss has removed inbox entries that the connection was sent. */
  LOG_ROLLED_BACK
}
