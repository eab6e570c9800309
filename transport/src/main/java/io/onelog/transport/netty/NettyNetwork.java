package io.onelog.transport.netty;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.Socket;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.Network;
import io.onelog.core.net.ReceiveBuffer;
import io.onelog.core.net.ReceiveBufferPool;
import io.onelog.transport.AcceptLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The TCP sockets of one {@link NativeEventLoop}. Call it on that loop. */
public final class NettyNetwork implements Network {
  static final int BACKLOG = 65_535;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final int STAGING_BYTES = 1 << 20;
  private static final long MAX_IDLE_RECEIVE_BYTES = 32 << 20;

  private final NativeEventLoop loop;
  private final boolean sharesPorts;
  private final @Nullable HostPort clusterAddress;
  private ReceiveBufferPool receiveBufferPool = new ReceiveBufferPool(MAX_IDLE_RECEIVE_BYTES);
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BUFFER_BYTES);
  private final OutputStaging staging;
  private final Map<HostPort, AcceptLimiter> limiters = new HashMap<>();
  private final Map<HostPort, RoutingAcceptor.Member> routerMembers = new HashMap<>();

  /**
   * With {@code sharesPorts}, several loops may listen on one address and the kernel spreads
   * connections over them.
   */
  public NettyNetwork(NativeEventLoop loop, boolean sharesPorts) {
    this(loop, sharesPorts, null);
  }

  private NettyNetwork(
      NativeEventLoop loop, boolean sharesPorts, @Nullable HostPort clusterAddress) {
    this.clusterAddress = clusterAddress;
    this.loop = loop;
    this.sharesPorts = sharesPorts;
    this.staging = new OutputStaging(loop, STAGING_BYTES);
  }

  /**
   * Returns the network of a node's main loop. If the process is killed, its outgoing connections
   * and its sockets on {@code clusterAddress} close before those of clients.
   */
  public static NettyNetwork createForMainLoop(NativeEventLoop loop, HostPort clusterAddress) {
    return new NettyNetwork(loop, false, clusterAddress);
  }

  /** Lowers the heap that idle receive buffers keep. Call it before the first connection. */
  public void limitIdleBuffers(long maxBytes) {
    receiveBufferPool = new ReceiveBufferPool(Math.min(maxBytes, MAX_IDLE_RECEIVE_BYTES));
  }

  /**
   * Limits the listener that will be bound to {@code address}. Its handlers must call {@link
   * Connection#markAuthenticated}.
   */
  public void setLimits(
      HostPort address, String listenerName, AcceptLimits limits, MeterRegistry metrics) {
    limiters.put(address, new AcceptLimiter(loop, loop.getName(), listenerName, limits, metrics));
  }

  /** Counts the connections of {@code otherAddress} against the limits that {@code address} has. */
  public void shareLimits(HostPort address, HostPort otherAddress) {
    limiters.put(otherAddress, requireNonNull(limiters.get(address)));
  }

  /**
   * Makes the listener that will be bound to {@code address} loop {@code loopIndex} of {@code
   * router}. It takes other loops' connections only while {@code hasCapacity} holds.
   */
  public void joinRouter(
      HostPort address, ConnectionRouter router, int loopIndex, BooleanSupplier hasCapacity) {
    routerMembers.put(address, new RoutingAcceptor.Member(router, loopIndex, hasCapacity));
  }

  @Override
  public Listener listen(HostPort address, Function<Connection, ConnectionHandler> acceptor) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    boolean closesFirst = address.equals(clusterAddress);
    AcceptLimiter limiter = limiters.get(address);
    Socket socket = null;
    try {
      socket = openSocket(resolved, closesFirst);
      socket.setReuseAddress(true);
      socket.setReusePort(sharesPorts);
      socket.bind(resolved);
      socket.listen(BACKLOG);
      Consumer<Socket> starter =
          accepted ->
              createConnection(
                      closesFirst ? HighDescriptors.moveSocket(accepted) : accepted, !closesFirst)
                  .start(acceptor, limiter);
      RoutingAcceptor.Member member = routerMembers.get(address);
      return member == null
          ? new SocketListener(loop, socket, starter)
          : new RoutingAcceptor(loop, socket, member, limiter, starter);
    } catch (IOException e) {
      SocketHandle.closeDescriptor(socket);
      throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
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
          loop.execute(
              () -> {
                try {
                  new SocketConnector(
                          loop,
                          openSocket(resolved, clusterAddress != null),
                          socket -> createConnection(socket, false).start(onConnected, null),
                          onFailure)
                      .start(resolved);
                } catch (IOException e) {
                  onFailure.accept(e);
                }
              });
        });
  }

  private SocketConnection createConnection(Socket socket, boolean clientSocket) {
    return new SocketConnection(
        loop, socket, readBuffer, staging, new ReceiveBuffer(receiveBufferPool), clientSocket);
  }

  /** Accepted sockets inherit {@code TCP_NODELAY} from their listener. */
  private static Socket openSocket(InetSocketAddress address, boolean closesFirst)
      throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(address.getHostString());
    }
    try {
      Socket socket = LinuxSocket.newSocketStream(address.getAddress() instanceof Inet6Address);
      socket.setTcpNoDelay(true);
      return closesFirst ? HighDescriptors.moveSocket(socket) : socket;
    } catch (io.netty.channel.ChannelException e) {
      throw new IOException("cannot open a socket for " + address, e);
    }
  }
}
