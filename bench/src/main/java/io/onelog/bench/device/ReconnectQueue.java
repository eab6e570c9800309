package io.onelog.bench.device;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts the due reconnects of one event loop a few per cycle. Opening thousands of sockets at once
 * takes seconds, and would delay the readings of the devices that are still connected.
 */
final class ReconnectQueue {
  private static final int CONNECTS_PER_CYCLE = 8;

  private final Connector connector;
  private final Queue<Runnable> dueConnects = new ArrayDeque<>();

  ReconnectQueue(Connector connector) {
    this.connector = connector;
  }

  /**
   * Runs {@code connect} after {@code delayNanos}, and after the connects that were due earlier.
   */
  void scheduleConnect(long delayNanos, Runnable connect) {
    connector.schedule(
        delayNanos,
        () -> {
          dueConnects.add(connect);
          if (dueConnects.size() == 1) {
            connector.schedule(0, this::startConnects);
          }
        });
  }

  private void startConnects() {
    for (int count = 0; count < CONNECTS_PER_CYCLE && !dueConnects.isEmpty(); count++) {
      dueConnects.remove().run();
    }
    if (!dueConnects.isEmpty()) {
      connector.schedule(0, this::startConnects);
    }
  }
}
