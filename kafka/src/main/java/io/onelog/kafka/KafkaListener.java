package io.onelog.kafka;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.kafka.protocol.ConnectionAcceptor;
import org.jspecify.annotations.Nullable;

/** The listening socket and the connections of one I/O loop. */
final class KafkaListener {
  private final EventLoop loop;
  private final ConnectionAcceptor acceptor;
  private final Network network;
  private final HostPort address;
  private @Nullable Listener listener;
  private boolean closed;

  KafkaListener(EventLoop loop, ConnectionAcceptor acceptor, Network network, HostPort address) {
    this.loop = loop;
    this.acceptor = acceptor;
    this.network = network;
    this.address = address;
  }

  void setServing(boolean isServing) {
    if (listener == null && isServing && !closed) {
      listener = network.listen(address, acceptor::acceptConnection);
    } else if (listener != null && !isServing) {
      listener.close();
      listener = null;
      acceptor.closeConnections();
    }
  }

  /** May be called on any loop. */
  void close() {
    loop.execute(
        () -> {
          closed = true;
          setServing(false);
          acceptor.close();
        });
  }
}
