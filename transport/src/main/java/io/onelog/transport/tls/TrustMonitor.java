package io.onelog.transport.tls;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Closes a loop's connections whose certificate has expired or whose authority was removed. */
final class TrustMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Counter closeCounter;
  private final Set<TlsConnection> connections = new HashSet<>();

  TrustMonitor(Environment environment) {
    loop = environment.loop();
    closeCounter = environment.metrics().counter("onelog.tls.connections.distrusted");
    scheduleCheck();
  }

  void addConnection(TlsConnection connection) {
    connections.add(connection);
  }

  void removeConnection(TlsConnection connection) {
    connections.remove(connection);
  }

  private void scheduleCheck() {
    loop.schedule(CHECK_INTERVAL, () -> checkConnections(List.copyOf(connections).iterator()));
  }

  private void checkConnections(Iterator<TlsConnection> remaining) {
    while (remaining.hasNext()) {
      TlsConnection connection = remaining.next();
      if (!connection.isPeerTrusted() && connections.remove(connection)) {
        closeCounter.increment();
        connection.close();
      }
      loop.getWorkBudget().charge(1);
      if (loop.getWorkBudget().isExhausted()) {
        loop.executeInNextCycle(() -> checkConnections(remaining));
        return;
      }
    }
    scheduleCheck();
  }
}
