package io.onelog.transport;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Connects a gateway's loop to the main loop of its own process through memory, and to other nodes
 * through a real network.
 */
public final class InProcessNetwork implements Network {
  /** The listener on another loop of this process that is reached at {@code address}. */
  public record Target(
      HostPort address, EventLoop loop, Function<Connection, ConnectionHandler> acceptor) {}

  private final EventLoop loop;
  private final Network delegate;
  private final Target target;

  public InProcessNetwork(EventLoop loop, Network delegate, Target target) {
    this.loop = loop;
    this.delegate = delegate;
    this.target = target;
  }

  @Override
  public Listener listen(HostPort address, Function<Connection, ConnectionHandler> acceptor) {
    return delegate.listen(address, acceptor);
  }

  @Override
  public void connect(
      HostPort address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    if (address.equals(target.address())) {
      InProcessConnection.openPair(loop, onConnected, target);
    } else {
      delegate.connect(address, onConnected, onFailure);
    }
  }
}
