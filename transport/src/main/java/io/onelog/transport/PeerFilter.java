package io.onelog.transport;

import org.jspecify.annotations.Nullable;

/** Decides which peers' messages a {@link Messenger} delivers. */
public interface PeerFilter {
  /**
   * Returns the message that precedes all others on a new connection, on every lane, or null. The
   * peer's filter can therefore decide before any other message is handled.
   */
  @Nullable Message createHandshakeMessage();

  /** Returns false to drop a message of {@code typeId}. Neither side is notified of the loss. */
  boolean isAccepted(Endpoint sender, int typeId);
}
