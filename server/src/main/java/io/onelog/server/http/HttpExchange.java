package io.onelog.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.onelog.core.net.PeerIdentity;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request whose head has arrived, and whose body has not been read. */
interface HttpExchange {
  HttpRequest getHead();

  boolean isEncrypted();

  String getClientHost();

  /**
   * Verifies the caller's certificate now, also after the connection has closed. Returns its
   * identity, or null if there is no valid one.
   */
  @Nullable PeerIdentity readPeerIdentity();

  /** Blocks until the body has arrived. Call it at most once, with the checked Content-Length. */
  byte[] readBody(int bodyBytes) throws IOException;

  /**
   * Blocks, and returns whether the client has closed its socket. Call it at most once, after
   * {@link #readBody}.
   */
  boolean isAbandoned();

  /** Closes the connection, which ends {@link #readBody}. Thread-safe. */
  void abort();
}
