package io.onelog.testkit;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A listening socket whose backlog fills while its process is paused. */
final class SimulatedListener implements Listener {
  private final SimulatedSockets sockets;
  private final List<SimulatedListener> boundListeners;

  private final Function<Connection, ConnectionHandler> acceptor;
  private final Set<SimulatedConnection> backlog = new LinkedHashSet<>();

  SimulatedListener(
      SimulatedSockets sockets,
      List<SimulatedListener> boundListeners,
      Function<Connection, ConnectionHandler> acceptor) {
    this.sockets = sockets;
    this.boundListeners = boundListeners;

    this.acceptor = acceptor;
  }

  SimulatedConnection createConnection(HostPort remoteAddress) {
    SimulatedConnection connection = sockets.createConnection(remoteAddress);
    backlog.add(connection);
    sockets
        .getLoop()
        .deliverEvent(
            () -> {
              if (backlog.remove(connection)) {
                connection.open(acceptor);
              }
            });
    return connection;
  }

  SimulatedLoop getLoop() {
    return sockets.getLoop();
  }

  void unbind() {
    boundListeners.remove(this);
  }

  @Override
  public void discardBacklog() {
    backlog.forEach(SimulatedConnection::abort);
    backlog.clear();
  }

  @Override
  public void close() {
    unbind();
    discardBacklog();
  }
}
