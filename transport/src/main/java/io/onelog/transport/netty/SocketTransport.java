package io.onelog.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import java.util.function.Supplier;

/** The operating system interface for sockets: epoll on Linux, and the JDK's selector elsewhere. */
record SocketTransport(
    IoHandlerFactory ioHandlers,
    Supplier<Channel> serverChannels,
    Supplier<Channel> clientChannels) {
  /** Selects io_uring, for comparison with epoll. See journal/17-steady-state-cpu.md. */
  static final boolean USES_IO_URING = Boolean.getBoolean("onelog.io_uring");

  static SocketTransport detect() {
    if (USES_IO_URING) {
      IoUringIoHandlerConfig config =
          new IoUringIoHandlerConfig()
              .setRingSize(4096)
              .setCqSize(65_536)
              .setBufferRingConfig(
                  IoUringBufferRingConfig.builder()
                      .bufferGroupId((short) 1)
                      .bufferRingSize((short) 1024)
                      .batchSize(512)
                      .allocator(new IoUringFixedBufferRingAllocator(16 << 10))
                      .build());
      return new SocketTransport(
          IoUringIoHandler.newFactory(config),
          IoUringServerSocketChannel::new,
          IoUringSocketChannel::new);
    }
    return Epoll.isAvailable()
        ? new SocketTransport(
            EpollIoHandler.newFactory(), EpollServerSocketChannel::new, EpollSocketChannel::new)
        : new SocketTransport(
            NioIoHandler.newFactory(), NioServerSocketChannel::new, NioSocketChannel::new);
  }
}
