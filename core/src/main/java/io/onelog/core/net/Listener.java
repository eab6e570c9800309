package io.onelog.core.net;

/** A listening socket. */
public interface Listener {
  /**
   * Resets every connection that the kernel has established and this process has not yet accepted.
   */
  void discardBacklog();

  /** Stops accepting. Accepted connections stay open. */
  void close();
}
