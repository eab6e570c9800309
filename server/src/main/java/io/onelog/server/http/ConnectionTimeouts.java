package io.onelog.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.onelog.server.config.HttpConfig;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes a socket whose current phase takes too long: a request, a response, or the idle time
 * before the next request. It is first in the pipeline, so it sees incomplete TLS records.
 * Thread-safe.
 */
final class ConnectionTimeouts extends ChannelInboundHandlerAdapter {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final HttpConfig config;
  private volatile long lastTransferNanos = System.nanoTime();
  private volatile @Nullable ChannelHandlerContext socket;
  private @Nullable Future<?> timer;
  private boolean isIdle;

  ConnectionTimeouts(HttpConfig config) {
    this.config = config;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    socket = context;
    restartTimer(config.requestTimeout());
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    cancelTimer();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    recordTransfer();
    startRequestTimer();
    context.fireChannelRead(bytes);
  }

  long getLastTransferNanos() {
    return lastTransferNanos;
  }

  void recordTransfer() {
    lastTransferNanos = System.nanoTime();
  }

  /** Has no effect unless the connection is idle, so further bytes do not extend a request. */
  synchronized void startRequestTimer() {
    if (isIdle) {
      restartTimer(config.requestTimeout());
    }
  }

  void startResponseTimer() {
    restartTimer(config.responseTimeout());
  }

  synchronized void startIdleTimer() {
    restartTimer(IDLE_TIMEOUT);
    isIdle = true;
  }

  /** Closes the socket at once. Unlike a timeout, it does not wait to send a TLS alert. */
  void closeSocket() {
    var _ = requireNonNull(socket).close();
  }

  private void closeChannel() {
    var _ = requireNonNull(socket).channel().close();
  }

  private synchronized void restartTimer(Duration timeout) {
    cancelTimer();
    isIdle = false;
    ChannelHandlerContext context = requireNonNull(socket);
    if (context.channel().isOpen()) {
      timer =
          context.executor().schedule(this::closeChannel, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private synchronized void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
