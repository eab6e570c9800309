package io.onelog.core.net;

/** The result of {@link Connection#pollInputState}. */
public enum InputState {
  /** The connection is open, and every byte that has arrived has been read. */
  IDLE,
  /** Unread bytes have arrived. They may hold the close of a protocol above TCP. */
  READABLE,
  /** Either side has closed the connection. Bytes that preceded the close may still be unread. */
  CLOSED
}
