package io.onelog.transport.netty;

import io.netty.channel.unix.Errors;
import io.netty.channel.unix.Socket;
import io.onelog.core.loop.Cancellable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Consumer;

/** One attempt to connect a socket. */
final class SocketConnector extends SocketHandle {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Consumer<Socket> onConnected;
  private final Consumer<IOException> onFailure;
  private final Cancellable timeout;

  SocketConnector(
      NativeEventLoop loop,
      Socket socket,
      Consumer<Socket> onConnected,
      Consumer<IOException> onFailure) {
    super(loop, socket);
    this.onConnected = onConnected;
    this.onFailure = onFailure;
    this.timeout =
        loop.schedule(TIMEOUT, () -> fail(new IOException("no answer within timeout=" + TIMEOUT)));
  }

  void start(InetSocketAddress address) {
    try {
      socket.connect(address);
      setInterest(false, true);
    } catch (IOException e) {
      fail(e);
    }
  }

  @Override
  void onReady(boolean readable, boolean writable, boolean exceptional) {
    try {
      if (socket.finishConnect()) {
        timeout.cancel();
        unregister();
        onConnected.accept(socket);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  /** Netty reports several errors as {@link ConnectException}; only a refusal may stay one. */
  private void fail(IOException cause) {
    timeout.cancel();
    closeHandle();
    onFailure.accept(
        String.valueOf(cause.getMessage())
                .contains("error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")")
            ? cause
            : new IOException(cause.getMessage(), cause));
  }
}
