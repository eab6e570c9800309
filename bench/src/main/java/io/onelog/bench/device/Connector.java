package io.onelog.bench.device;

/** The network and timer of the devices on one event loop. */
interface Connector {
  /**
   * Opens a socket to the address of {@code connection}, and installs it as the last handler. Never
   * calls the connection's listener before it returns.
   */
  void connect(int device, MqttClientConnection connection);

  /** Runs {@code action} on the event loop after {@code delayNanos}. */
  void schedule(long delayNanos, Runnable action);
}
