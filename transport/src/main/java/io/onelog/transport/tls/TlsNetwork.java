package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.ConnectionLayer;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.ReceiveBufferPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds TLS to the connections of one loop. Call it on that loop. */
public final class TlsNetwork implements Network {
  private static final long MAX_IDLE_RECEIVE_BYTES = 32 << 20;
  private static final Duration DIAL_HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  final EventLoop loop;
  final RecordBuffers buffers;
  final ReceiveBufferPool receiveBufferPool = new ReceiveBufferPool(MAX_IDLE_RECEIVE_BYTES);
  final Counter recordErrorCounter;
  final TrustMonitor trustMonitor;

  private final Network delegate;
  private final Map<HostPort, TlsEndpoint> listenerEndpoints;
  private final @Nullable TlsEndpoint dialEndpoint;

  /**
   * Creates a network over {@code delegate}.
   *
   * @param listenerEndpoints by bind address; other listeners stay in plaintext
   * @param dialEndpoint the endpoint of outgoing connections, or null for plaintext
   */
  public TlsNetwork(
      Environment environment,
      Network delegate,
      Map<HostPort, TlsEndpoint> listenerEndpoints,
      @Nullable TlsEndpoint dialEndpoint) {
    this.loop = environment.loop();
    this.buffers = new RecordBuffers(loop);
    this.recordErrorCounter = environment.metrics().counter("onelog.tls.record.errors");
    this.trustMonitor = new TrustMonitor(environment);
    this.delegate = delegate;
    this.listenerEndpoints = listenerEndpoints;
    this.dialEndpoint = dialEndpoint;
  }

  @Override
  public Listener listen(HostPort address, Function<Connection, ConnectionHandler> acceptor) {
    return listen(address, ConnectionLayer.NONE, acceptor);
  }

  /** The acceptor gets a connection before its handshake, so its limits and timeouts cover that. */
  @Override
  public Listener listen(
      HostPort address,
      ConnectionLayer socketLayer,
      Function<Connection, ConnectionHandler> acceptor) {
    TlsEndpoint endpoint = listenerEndpoints.get(address);
    return delegate.listen(
        address,
        socketLayer,
        endpoint == null
            ? acceptor
            : socket -> new TlsConnection(this, socket).start(endpoint, true, acceptor, () -> {}));
  }

  /** {@code onConnected} is called after the handshake, when the peer's identity is known. */
  @Override
  public void connect(
      HostPort address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    if (dialEndpoint == null) {
      delegate.connect(address, onConnected, onFailure);
      return;
    }
    // A dying process resets the connections in its backlog. The second attempt is then refused,
    // which is how the caller learns of the crash.
    Runnable failAttempt =
        () -> onFailure.accept(new IOException("no TLS handshake with " + address));
    Runnable retryAttempt =
        () -> delegate.connect(address, new Dial(onConnected, failAttempt)::start, onFailure);
    delegate.connect(address, new Dial(onConnected, retryAttempt)::start, onFailure);
  }

  /** Handles an outgoing connection until its handshake is complete, and then delegates. */
  private final class Dial implements ConnectionHandler {
    private final Function<Connection, ConnectionHandler> onConnected;
    private final Runnable onHandshakeFailure;
    private Cancellable timeout = () -> {};
    private @Nullable ConnectionHandler handler;

    Dial(Function<Connection, ConnectionHandler> onConnected, Runnable onHandshakeFailure) {
      this.onConnected = onConnected;
      this.onHandshakeFailure = onHandshakeFailure;
    }

    ConnectionHandler start(Connection socket) {
      TlsConnection connection = new TlsConnection(TlsNetwork.this, socket);
      timeout = loop.schedule(DIAL_HANDSHAKE_TIMEOUT, () -> abortHandshake(connection));
      return connection.start(
          requireNonNull(dialEndpoint),
          false,
          _ -> this,
          () -> {
            timeout.cancel();
            handler = onConnected.apply(connection);
          });
    }

    private void abortHandshake(Connection connection) {
      HandshakeFailure failure =
          new HandshakeFailure(
              HandshakeFailure.Reason.DIAL_TIMEOUT, "timeout=" + DIAL_HANDSHAKE_TIMEOUT);
      requireNonNull(dialEndpoint)
          .getHandshakeMetrics()
          .recordFailure(connection.getRemoteAddress(), failure);
      connection.abort();
    }

    @Override
    public void onData(ByteBuffer data) {
      requireNonNull(handler).onData(data);
    }

    @Override
    public void onDrained() {
      requireNonNull(handler).onDrained();
    }

    @Override
    public void onClosed() {
      if (handler != null) {
        handler.onClosed();
      } else {
        timeout.cancel();
        onHandshakeFailure.run();
      }
    }
  }
}
