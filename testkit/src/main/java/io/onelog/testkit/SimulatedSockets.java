package io.onelog.testkit;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.PeerIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The sockets of one loop. */
final class SimulatedSockets implements Network {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  private final Simulator simulator;
  private final SimulatedLoop loop;
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<SimulatedListener> listeners = new ArrayList<>();

  SimulatedSockets(Simulator simulator, SimulatedLoop loop) {
    this.simulator = simulator;
    this.loop = loop;
  }

  @Override
  public Listener listen(HostPort address, Function<Connection, ConnectionHandler> acceptor) {
    loop.checkCaller();

    HostPort localAddress = loop.getHost().getAddress(address.port());
    List<SimulatedListener> bound = simulator.getNetwork().getListeners(localAddress);
    // As with SO_REUSEPORT, each loop of one process may listen on the address.
    if (bound.stream()
        .map(SimulatedListener::getLoop)
        .anyMatch(
            other ->
                other.equals(loop) || !other.getProcessState().equals(loop.getProcessState()))) {
      throw new UncheckedIOException(new IOException("address " + localAddress + " is in use"));
    }
    SimulatedListener listener = new SimulatedListener(this, bound, acceptor);
    bound.add(listener);
    listeners.add(listener);
    return listener;
  }

  @Override
  public void connect(
      HostPort address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    loop.checkCaller();
    simulator.scheduleAt(
        simulator.getNetwork().drawArrivalNanos(),
        () -> {
          if (loop.isAlive()) {
            completeHandshake(address, onConnected, onFailure);
          }
        });
  }

  private void completeHandshake(
      HostPort address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    SimulatedNetwork network = simulator.getNetwork();
    String host = loop.getHost().getName();
    List<SimulatedListener> bound = network.getListeners(address);
    Collections.rotate(bound, 1);
    SimulatedListener listener = bound.isEmpty() ? null : bound.getFirst();
    boolean isBlocked =
        !network.isReachable(host, address.host()) || !network.isReachable(address.host(), host);
    if (isBlocked && !network.isRefusingBlockedConnections()) {
      loop.deliverEvent(
          CONNECT_TIMEOUT,
          () -> onFailure.accept(new IOException("timed out connecting to " + address)));
    } else if (isBlocked || listener == null) {
      loop.deliverEvent(
          () -> onFailure.accept(new ConnectException("connection refused by " + address)));
    } else {

      SimulatedConnection client = createConnection(address);
      SimulatedConnection server =
          listener.createConnection(
              loop.getHost().getAddress(loop.getProcessState().allocatePort()));
      SimulatedConnection.pair(client, server);
      PeerIdentity clientIdentity = network.findCertificate(new HostPort(host, address.port()));
      PeerIdentity serverIdentity = network.findCertificate(address);
      if (clientIdentity != null && serverIdentity != null) {
        client.setPeerIdentity(serverIdentity);
        server.setPeerIdentity(clientIdentity);
      }
      loop.deliverEvent(() -> client.open(onConnected));
    }
  }

  SimulatedLoop getLoop() {
    return loop;
  }

  SimulatedConnection createConnection(HostPort remoteAddress) {
    SimulatedConnection connection =
        new SimulatedConnection(simulator, loop, remoteAddress, connections::remove);
    connections.add(connection);
    return connection;
  }

  void resetConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::reset);
  }

  void closeAll(boolean notifyPeers) {
    listeners.forEach(SimulatedListener::unbind);
    List.copyOf(connections).forEach(connection -> connection.terminate(notifyPeers));
  }
}
