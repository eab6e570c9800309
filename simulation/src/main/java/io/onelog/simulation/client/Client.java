package io.onelog.simulation.client;

import org.jspecify.annotations.Nullable;

/** A simulated client, which connects and retries by itself. */
public interface Client {
  ClientContext getContext();

  /** Does one unit of this client's work, such as sending a message. */
  void generateLoad();

  /** Causes one fault on the client's own side, such as a dropped connection. */
  void injectFault();

  /** Finds out now whether its connection is dead, if it would otherwise take long to notice. */
  default void checkConnection() {}

  /** Returns what this client has been waiting for since before {@code sinceNanos}, or null. */
  @Nullable String findPendingWork(long sinceNanos);
}
