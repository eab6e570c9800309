package io.onelog.bench.device;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.onelog.bench.security.DeviceTls;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.Addresses;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connects devices over TCP, with epoll where it is available and otherwise with NIO. */
final class TcpConnector implements Connector {
  private static final int CONNECT_TIMEOUT_MS = 10_000;
  private static final int MAX_PACKET_BYTES = 32 << 20;
  private static final int DEVICES_PER_SOURCE_ADDRESS = 2_048;

  private final TaskContext context;
  private final EventLoop loop;
  private final @Nullable DeviceTls tls;
  private final Map<String, InetSocketAddress> resolvedAddresses = new HashMap<>();

  TcpConnector(TaskContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    this.tls = context.plan().credentials().caPem() == null ? null : new DeviceTls(context.plan());
    context
        .plan()
        .mqttAddresses()
        .forEach(address -> resolvedAddresses.put(address, Addresses.resolve(address)));
  }

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  @Override
  public void connect(int device, MqttClientConnection connection) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.createHandler(device, channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new MqttDecoder(MAX_PACKET_BYTES), MqttEncoder.INSTANCE, connection);
                  }
                });
    InetSocketAddress remote =
        resolvedAddresses.computeIfAbsent(connection.getAddress(), Addresses::resolve);
    InetSocketAddress local = chooseSourceAddress(device, remote.getAddress());
    if (local != null) {
      // The port is then chosen by connect(), and can be shared between destinations.
      bootstrap.option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    }
    bootstrap
        .connect(remote, local)
        .addListener(
            future -> {
              if (!future.isSuccess()) {
                schedule(0, connection::abort);
              }
            });
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // runReportingFailure handles exceptions.
  public void schedule(long delayNanos, Runnable action) {
    if (!loop.isShuttingDown()) {
      loop.schedule(() -> runReportingFailure(action), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runReportingFailure(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      context.failureHandler().accept(e);
    }
  }

  /**
   * Returns an address in 127.1.0.0 and above for a loopback broker on Linux, or null for the
   * default. One source address has only about 28,000 ephemeral ports.
   */
  private static @Nullable InetSocketAddress chooseSourceAddress(int device, InetAddress remote) {
    if (!Epoll.isAvailable() || !(remote instanceof Inet4Address) || !remote.isLoopbackAddress()) {
      return null;
    }
    int block = device / DEVICES_PER_SOURCE_ADDRESS;
    String literal = "127.1." + block / 250 + "." + (block % 250 + 1);
    return new InetSocketAddress(InetAddress.ofLiteral(literal), 0);
  }
}
