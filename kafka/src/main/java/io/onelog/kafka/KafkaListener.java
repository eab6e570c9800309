package io.onelog.kafka;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.protocol.ConnectionAcceptor;
import io.onelog.metadata.NodeInfo;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The listening sockets and the connections of one I/O loop. */
final class KafkaListener {
  /**
   * A Java client sends its Metadata requests on an idle connection by preference. One that it kept
   * to another site would block them for its request timeout when that site goes silent.
   */
  private static final Duration MISDIRECTED_IDLE_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final ConnectionAcceptor acceptor;
  private final Network network;
  private final HostPort address;
  private final Map<String, Integer> sitePorts;
  private final Map<Integer, Listener> listenersByPort = new TreeMap<>();
  private boolean closed;

  KafkaListener(
      EventLoop loop,
      ConnectionAcceptor acceptor,
      Network network,
      HostPort address,
      Map<String, Integer> sitePorts,
      SiteAffinity affinity) {
    this.loop = loop;
    this.acceptor = acceptor;
    this.network = network;
    this.address = address;
    this.sitePorts = new TreeMap<>(sitePorts);
    if (!sitePorts.isEmpty()) {
      loop.schedulePeriodic(
          MISDIRECTED_IDLE_TIMEOUT.dividedBy(4),
          () ->
              this.sitePorts.keySet().stream()
                  .filter(affinity::isServedElsewhere)
                  .forEach(
                      site -> acceptor.closeIdleSiteConnections(site, MISDIRECTED_IDLE_TIMEOUT)));
    }
  }

  /**
   * Listens while the metadata has this {@code node}. A site port also waits until the metadata
   * lists it, because no response could name it earlier.
   */
  void updateListeners(@Nullable NodeInfo node) {
    if (node == null || closed) {
      listenersByPort.values().forEach(Listener::close);
      listenersByPort.clear();
      acceptor.closeConnections();
      return;
    }
    openPort(address.port(), null);
    sitePorts.forEach(
        (site, port) -> {
          if (port.equals(node.descriptor().kafkaSitePorts().get(site))) {
            openPort(port, site);
          }
        });
  }

  private void openPort(int port, @Nullable String site) {
    listenersByPort.computeIfAbsent(
        port,
        _ ->
            network.listen(
                new HostPort(address.host(), port),
                socket -> acceptor.acceptConnection(socket, site)));
  }

  /** May be called on any loop. */
  void close() {
    loop.execute(
        () -> {
          closed = true;
          updateListeners(null);
          acceptor.close();
        });
  }
}
