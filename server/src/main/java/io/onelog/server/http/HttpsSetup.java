package io.onelog.server.http;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.onelog.core.net.PeerIdentity;
import io.onelog.transport.tls.JdkEndpoint;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Prepares each HTTPS connection for its handshake. Thread-safe. */
public final class HttpsSetup {
  private final JdkEndpoint endpoint;
  private final int connectionsPerSecond;

  public HttpsSetup(JdkEndpoint endpoint, int connectionsPerSecond) {
    this.endpoint = endpoint;
    this.connectionsPerSecond = connectionsPerSecond;
  }

  int getConnectionsPerSecond() {
    return connectionsPerSecond;
  }

  /**
   * Returns a handler that computes its handshake outside the event loop and counts the outcome.
   */
  SslHandler createHandler(InetSocketAddress peer) {
    long startMillis = System.currentTimeMillis();
    SslHandler handler = new SslHandler(endpoint.createEngine(), Thread::startVirtualThread);
    // HttpConfig.requestTimeout includes the handshake.
    handler.setHandshakeTimeoutMillis(0);
    var _ =
        handler
            .handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.isSuccess()) {
                    endpoint.recordHandshake(
                        handler.engine().getSession().getCreationTime() < startMillis);
                  } else if (handshake.cause() instanceof NotSslRecordException) {
                    endpoint.recordPlaintextPeer(peer);
                  } else if (handshake.cause() instanceof SSLException error) {
                    endpoint.recordFailedHandshake(peer, error);
                  }
                });
    return handler;
  }

  /** Returns the identity in the caller's verified certificate, or null if there is none. */
  @Nullable PeerIdentity readPeerIdentity(SslHandler handler) {
    return endpoint.readIdentity(handler.engine().getSession());
  }
}
