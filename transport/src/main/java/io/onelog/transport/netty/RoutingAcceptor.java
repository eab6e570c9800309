package io.onelog.transport.netty;

import io.netty.channel.unix.Socket;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Listener;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's listener on the port of a {@link ConnectionRouter}. It consumes no input. */
final class RoutingAcceptor implements Listener {
  private static final int PEEK_BYTES = 512;
  private static final int MAX_WAITING_SOCKET_COUNT = 64;

  /**
   * The longest wait for a socket's first bytes, and their greatest age. Older input stays with the
   * accepting loop, whose handlers know whether that loop was stalled or paused.
   */
  private static final Duration MAX_DELAY = Duration.ofMillis(50);

  /**
   * A loop's part in a router.
   *
   * @param hasCapacity whether the loop takes other loops' connections; it runs on that loop
   */
  record Member(ConnectionRouter router, int loopIndex, BooleanSupplier hasCapacity) {}

  private final class WaitingSocket extends SocketHandle {
    private final Cancellable timeout;

    WaitingSocket(Socket socket) {
      super(RoutingAcceptor.this.loop, socket);
      timeout = loop.schedule(MAX_DELAY, () -> starter.accept(endWait()));
      setInterest(true, false);
    }

    @Override
    void onReady(boolean readable, boolean writable, boolean exceptional) {
      routeSocket(endWait(), false);
    }

    Socket endWait() {
      timeout.cancel();
      unregister();
      waitingSockets.remove(this);
      return socket;
    }
  }

  private final NativeEventLoop loop;
  private final Member member;
  private final @Nullable AcceptLimiter limiter;
  private final Consumer<Socket> starter;
  private final SocketListener listener;
  private final byte[] input = new byte[PEEK_BYTES];
  private final Set<WaitingSocket> waitingSockets = new LinkedHashSet<>();
  private long discardedAtNanos = Long.MIN_VALUE;

  RoutingAcceptor(
      NativeEventLoop loop,
      Socket listeningSocket,
      Member member,
      @Nullable AcceptLimiter limiter,
      Consumer<Socket> starter) {
    this.loop = loop;
    this.member = member;
    this.limiter = limiter;
    this.starter = starter;
    listener = new SocketListener(loop, listeningSocket, socket -> routeSocket(socket, true));
    member.router().setAcceptor(member.loopIndex(), this);
  }

  @Override
  public void discardBacklog() {
    listener.discardBacklog();
    discardSockets();
  }

  @Override
  public void close() {
    member.router().setAcceptor(member.loopIndex(), null);
    listener.close();
    discardSockets();
  }

  private void discardSockets() {
    discardedAtNanos = loop.getMonotonicNanos();
    List.copyOf(waitingSockets).forEach(waiting -> SocketHandle.closeDescriptor(waiting.endWait()));
  }

  private void routeSocket(Socket socket, boolean mayWait) {
    long nowNanos = loop.getMonotonicNanos();
    int length = InputProbe.peekInput(socket.intValue(), input);
    if (length < 0
        && mayWait
        && waitingSockets.size() < MAX_WAITING_SOCKET_COUNT
        && isBelowLimits(socket)) {
      waitingSockets.add(new WaitingSocket(socket));
      return;
    }
    RoutingAcceptor target =
        length > 0 ? member.router().selectAcceptor(ByteBuffer.wrap(input, 0, length)) : null;
    if (target == null
        || target.equals(this)
        || InputProbe.readMinInputAgeNanos(socket.intValue()) > MAX_DELAY.toNanos()) {
      starter.accept(socket);
    } else {
      target.loop.execute(() -> target.adoptSocket(socket, this, nowNanos));
    }
  }

  /**
   * One client that connects in a loop must not exhaust the limits of the loop that it selects, so
   * its excess returns to the {@code source} loops.
   */
  private void adoptSocket(Socket socket, RoutingAcceptor source, long routedAtNanos) {
    if (listener.socket.isOpen() && member.hasCapacity().getAsBoolean() && isBelowLimits(socket)) {
      startUnlessDiscarded(socket, routedAtNanos);
    } else {
      source.loop.execute(() -> source.startUnlessDiscarded(socket, routedAtNanos));
    }
  }

  private void startUnlessDiscarded(Socket socket, long routedAtNanos) {
    if (routedAtNanos > discardedAtNanos) {
      starter.accept(socket);
    } else {
      SocketHandle.closeDescriptor(socket);
    }
  }

  private boolean isBelowLimits(Socket socket) {
    return limiter == null || limiter.hasHeadroom(socket.intValue());
  }
}
