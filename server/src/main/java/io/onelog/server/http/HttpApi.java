package io.onelog.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.PreferHeapByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.onelog.server.config.HttpConfig;
import io.onelog.server.config.ListenerAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.UnresolvedAddressException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's HTTP listener. */
public final class HttpApi implements AutoCloseable {
  /**
   * How the listener protects itself.
   *
   * @param tls null for plain HTTP
   */
  public record Security(
      @Nullable HttpsSetup tls, HttpAuthenticator authenticator, Logins logins) {}

  /** An evicted connection keeps its thread until its handler returns, so spare ones are needed. */
  private static final int THREADS_PER_CONNECTION = 2;

  private static final int READ_BYTES = 16 << 10;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().daemon().name("http").factory(), NioIoHandler.newFactory());
  private final HttpConfig config;
  private final @Nullable HttpsSetup tls;
  private final RequestDispatcher dispatcher;
  private final ConnectionAdmission admission;
  private final Semaphore threadSlots;

  /** Binds {@code address} and starts serving {@code routes}. */
  public HttpApi(
      ListenerAddress address,
      HttpConfig config,
      Security security,
      Routes routes,
      MeterRegistry metrics) {
    this.config = config;
    tls = security.tls();
    CrossSiteGuard guard =
        new CrossSiteGuard(
            security.authenticator().equals(HttpAuthenticator.ANONYMOUS),
            address.advertised().host());
    dispatcher =
        new RequestDispatcher(
            config, routes, security.authenticator(), security.logins(), guard, metrics);
    int connectionsPerSecond =
        tls == null ? ConnectionAdmission.UNLIMITED_RATE : tls.getConnectionsPerSecond();
    admission = new ConnectionAdmission(config, connectionsPerSecond, metrics);
    threadSlots = new Semaphore(THREADS_PER_CONNECTION * config.maxConnections());
    Throwable failure =
        createBootstrap()
            .bind(address.bind().host(), address.bind().port())
            .awaitUninterruptibly()
            .cause();
    if (failure != null) {
      close();
      String reason =
          failure instanceof UnresolvedAddressException ? "unknown host" : failure.getMessage();
      throw new UncheckedIOException(
          "cannot listen on " + address.bind() + ": " + reason, new IOException(failure));
    }
  }

  private ServerBootstrap createBootstrap() {
    return new ServerBootstrap()
        .group(loop)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, config.maxConnections())
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
        // Direct memory is budgeted for the log and for the other listeners.
        .childOption(
            ChannelOption.ALLOCATOR,
            new PreferHeapByteBufAllocator(new UnpooledByteBufAllocator(false)))
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                acceptConnection(channel);
              }
            });
  }

  private void acceptConnection(SocketChannel channel) {
    HttpConnection connection = new HttpConnection(channel, config, tls, dispatcher);
    // Only the event loop takes thread slots.
    if (threadSlots.availablePermits() == 0
        || !admission.admitConnection(connection, System.nanoTime())) {
      var _ = channel.close();
      return;
    }
    connection.initializePipeline();
    threadSlots.acquireUninterruptibly();
    Thread.startVirtualThread(
        () -> {
          try {
            connection.serveRequests();
          } finally {
            admission.releaseConnection(connection);
            threadSlots.release();
          }
        });
  }

  /** Closes the listener and every connection. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
