package io.onelog.transport;

/**
 * Learns of changes to a {@link Messenger}'s connections. It is never called from within a send.
 *
 * <p>Two nodes' endpoints share their connections. Every event is reported with the other node's
 * main loop as {@code peer}. A loss is then also reported for each of that node's other endpoints
 * that this endpoint has ever sent to or received from.
 */
public interface PeerListener {
  /** A connection on {@link Lane#LIVE} is open, and the process of {@code peer} has sent on it. */
  default void onConnected(Endpoint peer) {}

  /** Messages to or from {@code peer} on {@link Lane#LIVE} may have been lost. */
  default void onDisconnected(Endpoint peer) {}

  /** Messages to or from {@code peer} on {@link Lane#BULK} may have been lost. */
  default void onBulkDisconnected(Endpoint peer) {}

  /** The peer's host reports that nothing listens on its address, so its process has ended. */
  default void onConnectionRefused(Endpoint peer) {}
}
