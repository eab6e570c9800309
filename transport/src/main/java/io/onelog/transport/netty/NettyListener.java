package io.onelog.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.onelog.core.HostPort;
import io.onelog.core.net.Listener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing cannot fail in a way that matters.
final class NettyListener extends ChannelInboundHandlerAdapter implements Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyListener.class);
  private static final int BACKLOG = 65_535;

  /**
   * By default Netty's epoll transport accepts once per poll, which is too few for a paced loop.
   */
  private static final int MAX_ACCEPTS_PER_POLL = 128;

  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration ACCEPT_FAILURE_BACKOFF = Duration.ofSeconds(1);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final Consumer<Channel> onAccepted;
  private boolean discarding;
  private int discardedCount;

  NettyListener(NettyEventLoop loop, Channel channel, Consumer<Channel> onAccepted) {
    this.loop = loop;
    this.channel = channel;
    this.onAccepted = onAccepted;
  }

  /** Binds synchronously, which Netty does when it is called on the channel's loop. */
  void bind(HostPort address) {
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    channel.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    channel
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL));
    channel.pipeline().addLast(this);
    loop.getNettyLoop().register(channel);
    ChannelFuture bound = channel.bind(new InetSocketAddress(address.host(), address.port()));
    if (!bound.isSuccess()) {
      channel.close();
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause(), new IOException(bound.cause()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (discarding) {
      discardedCount++;
      loop.getNettyLoop().register(accepted);
      accepted.close();
    } else {
      loop.runGuarded(() -> onAccepted.accept(accepted));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.warn(
        "Cannot accept on {}; retrying in {}: {}",
        channel.localAddress(),
        ACCEPT_FAILURE_BACKOFF,
        cause.toString());
    channel.config().setAutoRead(false);
    loop.schedule(ACCEPT_FAILURE_BACKOFF, () -> channel.config().setAutoRead(true));
  }

  @Override
  public void discardBacklog() {
    discardedCount = 0;
    if (!discarding) {
      discarding = true;
      pollBacklog(-1);
    }
  }

  /** Ends the discarding after an interval with nothing to accept, or after a whole backlog. */
  private void pollBacklog(int previousCount) {
    int count = discardedCount;
    if (channel.config().isAutoRead() && (count == previousCount || count > BACKLOG)) {
      discarding = false;
    } else {
      loop.schedule(BACKLOG_POLL_INTERVAL, () -> pollBacklog(count));
    }
  }

  @Override
  public void close() {
    channel.close();
  }
}
