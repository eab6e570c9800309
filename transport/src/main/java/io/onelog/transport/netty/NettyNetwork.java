package io.onelog.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.unix.UnixChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.ReceiveBuffer;
import io.onelog.core.net.ReceiveBufferPool;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The TCP sockets of one {@link NettyEventLoop}. Call it on that loop. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Failures arrive through listeners and channel events.
public final class NettyNetwork implements Network {
  private static final long MAX_IDLE_RECEIVE_BYTES = 32 << 20;

  private final ReceiveBufferPool receiveBufferPool = new ReceiveBufferPool(MAX_IDLE_RECEIVE_BYTES);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int READ_BUFFER_BYTES = 256 << 10;

  private final NettyEventLoop loop;
  private final boolean sharesPorts;
  private final @Nullable HostPort clusterAddress;
  private final RecvByteBufAllocator readBuffer = new SharedReadBuffer(READ_BUFFER_BYTES);
  private final Queue<NettyConnection> unflushedConnections = new ArrayDeque<>();

  /**
   * With {@code sharesPorts}, several loops may listen on one address and the kernel spreads
   * connections over them.
   */
  public NettyNetwork(NettyEventLoop loop, boolean sharesPorts) {
    this(loop, sharesPorts, null);
  }

  private NettyNetwork(
      NettyEventLoop loop, boolean sharesPorts, @Nullable HostPort clusterAddress) {
    this.loop = loop;
    this.sharesPorts = sharesPorts;
    this.clusterAddress = clusterAddress;
  }

  /**
   * Returns the network of a node's main loop. If the process is killed, its outgoing connections
   * and its sockets on {@code clusterAddress} close before those of clients.
   */
  public static NettyNetwork createForMainLoop(NettyEventLoop loop, HostPort clusterAddress) {
    return new NettyNetwork(loop, false, clusterAddress);
  }

  @Override
  public Listener listen(HostPort address, Function<Connection, ConnectionHandler> acceptor) {
    Channel channel = loop.getTransport().serverChannels().get();
    if (sharesPorts) {
      channel.config().setOption(UnixChannelOption.SO_REUSEPORT, true);
    }
    boolean isClusterListener = address.equals(clusterAddress);
    NettyListener listener =
        new NettyListener(
            loop,
            channel,
            accepted -> {
              registerChannel(accepted);
              if (isClusterListener) {
                prioritizeClose(accepted);
              }
              NettyConnection.attach(this, accepted, acceptor);
            });
    listener.bind(address);
    if (isClusterListener) {
      prioritizeClose(channel);
    }
    return listener;
  }

  @Override
  public void connect(
      HostPort address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    // Name resolution blocks, so it runs away from the loop.
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
          loop.execute(() -> connectResolved(resolved, onConnected, onFailure));
        });
  }

  private void connectResolved(
      InetSocketAddress address,
      Function<Connection, ConnectionHandler> onConnected,
      Consumer<IOException> onFailure) {
    Channel channel;
    try {
      channel = loop.getTransport().clientChannels().get();
    } catch (io.netty.channel.ChannelException e) {
      onFailure.accept(new IOException("cannot open a socket for " + address, e));
      return;
    }
    channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    registerChannel(channel);
    channel
        .connect(address)
        .addListener(
            future ->
                loop.runGuarded(
                    () -> {
                      if (future.isSuccess()) {
                        if (clusterAddress != null) {
                          prioritizeClose(channel);
                        }
                        NettyConnection.attach(this, channel, onConnected);
                      } else {
                        channel.close();
                        onFailure.accept(translateConnectFailure(address, future.cause()));
                      }
                    }));
  }

  /**
   * Netty reports timeouts and unreachable hosts as {@link ConnectException} too; only a refusal
   * may stay one.
   */
  private static IOException translateConnectFailure(InetSocketAddress address, Throwable cause) {
    return cause instanceof ConnectException refusal
            && String.valueOf(cause.getMessage()).contains("refused")
        ? refusal
        : new IOException("cannot connect to " + address, cause);
  }

  private static void prioritizeClose(Channel channel) {
    if (channel instanceof UnixChannel unixChannel && channel.isOpen()) {
      HighDescriptors.duplicateDescriptor(unixChannel);
    }
  }

  private void registerChannel(Channel channel) {
    if (SocketTransport.USES_IO_URING) {
      channel
          .config()
          .setOption(
              io.netty.channel.uring.IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, (short) 1);
    } else {
      channel.config().setRecvByteBufAllocator(readBuffer);
    }
    loop.getNettyLoop().register(channel);
  }

  ReceiveBuffer createReceiveBuffer() {
    return new ReceiveBuffer(receiveBufferPool);
  }

  void scheduleFlush(NettyConnection connection) {
    if (unflushedConnections.isEmpty()) {
      loop.execute(this::flushConnections);
    }
    unflushedConnections.add(connection);
  }

  private void flushConnections() {
    for (NettyConnection next; (next = unflushedConnections.poll()) != null; ) {
      next.flush();
    }
  }

  NettyEventLoop getLoop() {
    return loop;
  }
}
