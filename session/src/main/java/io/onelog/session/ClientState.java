package io.onelog.session;

/** What a gateway knows, at this instant, about the sender of an unanswered CONNECT. */
public enum ClientState {
  /** No close of the connection has reached this host. */
  WAITING,

  /** The socket is open, but the client has sent DISCONNECT without waiting for CONNACK. */
  DISCONNECTING,
  /**
   * The client has closed the connection, but sent packets after CONNECT that are to be handled.
   */
  CLOSED,
  /** The answer depends on input that the gateway is about to read. */
  UNDETERMINED
}
