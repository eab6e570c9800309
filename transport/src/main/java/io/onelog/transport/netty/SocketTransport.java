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
import java.util.function.Supplier;

/** The operating system interface for sockets: epoll on Linux, and the JDK's selector elsewhere. */
record SocketTransport(
    IoHandlerFactory ioHandlers,
    Supplier<Channel> serverChannels,
    Supplier<Channel> clientChannels) {
  static SocketTransport detect() {
    return Epoll.isAvailable()
        ? new SocketTransport(
            EpollIoHandler.newFactory(), EpollServerSocketChannel::new, EpollSocketChannel::new)
        : new SocketTransport(
            NioIoHandler.newFactory(), NioServerSocketChannel::new, NioSocketChannel::new);
  }
}
