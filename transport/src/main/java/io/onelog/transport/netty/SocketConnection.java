package io.onelog.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.unix.Socket;
import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.InputState;
import io.onelog.core.net.OutputBufferPool;
import io.onelog.core.net.OutputState;
import io.onelog.core.net.ReceiveBuffer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connected socket. It owns a buffer only for an incomplete frame, or while the peer reads too
 * slowly.
 */
final class SocketConnection extends SocketHandle implements Connection {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_READS_PER_CYCLE = 8;

  /** A shorter buffer costs less to copy than to send with a system call of its own. */
  private static final int MIN_TRANSFER_BYTES = 32 << 10;

  private static final int NO_FRAGMENT = OutputStaging.NO_FRAGMENT;

  private final ByteBuffer readBuffer;
  private final OutputStaging staging;
  private final ReceiveBuffer receiveBuffer;
  private final boolean clientSocket;
  private @Nullable ConnectionHandler handler;
  private @Nullable OverflowQueue overflow;
  private @Nullable Cancellable closeTimeout;
  private @Nullable AcceptLimiter limiter;
  private int firstFragment = NO_FRAGMENT;
  private int lastFragment = NO_FRAGMENT;
  private int stagedBytes;

  /** The queued tasks that offer {@link #receiveBuffer} again. No input may overtake them. */
  private int pendingRedeliveryCount;

  private boolean readEnabled = true;
  private boolean closing;
  private boolean outputFailed;
  private boolean expedited;

  /** {@code readBuffer} and {@code staging} are shared by the connections of {@code loop}. */
  SocketConnection(
      NativeEventLoop loop,
      Socket socket,
      ByteBuffer readBuffer,
      OutputStaging staging,
      ReceiveBuffer receiveBuffer,
      boolean clientSocket) {
    super(loop, socket);
    this.clientSocket = clientSocket;
    this.receiveBuffer = receiveBuffer;
    this.readBuffer = readBuffer;
    this.staging = staging;
  }

  /** If {@code acceptLimiter} refuses the socket, it is closed and gets no handler. */
  void start(
      Function<Connection, ConnectionHandler> handlerFactory,
      @Nullable AcceptLimiter acceptLimiter) {
    if (acceptLimiter != null
        && !(acceptLimiter.admitDescriptor(socket.intValue())
            && acceptLimiter.admitConnection(this))) {
      closeHandle();
      return;
    }
    limiter = acceptLimiter;
    handler = handlerFactory.apply(this);
    updateInterest();
  }

  @Override
  public void write(ByteBuffer data) {
    int index = data.position();
    while (index < data.limit()) {
      int length = Math.min(data.limit() - index, staging.makeRoom());
      if (closing || outputFailed) {
        return;
      } else if (overflow != null) {
        overflow.append(data.slice(index, length));
      } else {
        lastFragment = staging.append(this, lastFragment, data, index, length);
        firstFragment = stagedBytes == 0 ? lastFragment : firstFragment;
        stagedBytes += length;
        if (!clientSocket) {
          expediteOutput();
        }
      }
      index += length;
    }
  }

  @Override
  public void transfer(OutputBufferPool.Lease lease) {
    if (lease.getBuffer().remaining() < MIN_TRANSFER_BYTES) {
      Connection.super.transfer(lease);
      return;
    }
    staging.flushWriter(this);
    if (closing || outputFailed) {
      lease.release();
    } else if (overflow != null) {
      overflow.appendLease(lease);
    } else {
      overflow = new OverflowQueue();
      overflow.appendLease(lease);
      // The rest of the response joins the queue first, and all of it takes one system call.
      loop.execute(this::sendTransferredBytes);
    }
  }

  private void sendTransferredBytes() {
    if (overflow != null) {
      sendOverflow(overflow);
      updateInterest();
    }
  }

  @Override
  public void expediteOutput() {
    if (stagedBytes > 0 && !expedited) {
      expedited = true;
      staging.expediteWriter(this);
    }
  }

  int getFirstFragment() {
    return firstFragment;
  }

  int getStagedBytes() {
    return stagedBytes;
  }

  /**
   * Ends the list of staged fragments, and returns false if there is no open list. An expedited
   * connection can be queued twice, but its bytes must enter a batch once.
   */
  boolean sealStagedBytes() {
    boolean wasOpen = lastFragment != NO_FRAGMENT;
    lastFragment = NO_FRAGMENT;
    return wasOpen;
  }

  void clearStagedBytes() {
    expedited = false;
    stagedBytes = 0;
  }

  /**
   * A client that writes and closes at once answers any reply with a reset. What it wrote before
   * stays readable, so its socket is closed only at the end of that input.
   */
  void failOutput() {
    if (closing || !clientSocket) {
      abort();
      return;
    }
    outputFailed = true;
    releaseOverflow();
    updateInterest();
  }

  private void releaseOverflow() {
    if (overflow != null) {
      overflow.release();
      overflow = null;
    }
  }

  void addOverflow(ByteBuffer unsent) {
    if (overflow == null) {
      overflow = new OverflowQueue();
    }
    overflow.append(unsent);
    updateInterest();
  }

  void checkDrained() {
    if (getQueuedBytes() > 0 || !socket.isOpen()) {
      return;
    }
    if (!closing) {
      requireNonNull(handler).onDrained();
      return;
    }
    try {
      socket.shutdown(false, true);
    } catch (IOException | NotYetConnectedException _) {
      // After a reset by the peer, shutdown fails with ENOTCONN, which Netty throws unchecked.
      abort();
    }
  }

  @Override
  public long getOutputMemoryBytes() {
    return stagedBytes + (overflow == null ? 0 : overflow.getCapacity());
  }

  @Override
  public long getQueuedBytes() {
    return stagedBytes + (overflow == null ? 0 : overflow.getSize());
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (enabled && !readEnabled) {
      pendingRedeliveryCount++;
      loop.execute(
          () -> {
            pendingRedeliveryCount--;
            if (canDeliverInput() && !closing) {
              receiveBuffer.redeliver(requireNonNull(handler));
            }
          });
    }
    readEnabled = enabled;
    updateInterest();
  }

  private boolean canDeliverInput() {
    return readEnabled && pendingRedeliveryCount == 0;
  }

  private void updateInterest() {
    setInterest(readEnabled || closing, overflow != null);
  }

  @Override
  boolean isEdgeTriggered() {
    return true;
  }

  @Override
  public int prefetchState() {
    return stagedBytes
        + socket.intValue()
        + receiveBuffer.prefetchState()
        + (handler == null ? 0 : handler.prefetchState());
  }

  @Override
  void onReady(boolean readable, boolean writable, boolean exceptional) {
    try {
      if (writable && overflow != null) {
        sendOverflow(overflow);
      }
      if (readable) {
        readInput(exceptional);
      } else if (!writable && (canDeliverInput() || !clientSocket)) {
        abort();
      }
    } catch (IOException | NotYetConnectedException _) {
      abort();
    }
  }

  private void sendOverflow(OverflowQueue queue) {
    if (trySendOverflow(queue)) {
      updateInterest();
      checkDrained();
    }
  }

  /** Returns whether {@code queue} has been sent or discarded. It calls no handler. */
  private boolean trySendOverflow(OverflowQueue queue) {
    try {
      queue.send(socket, staging.getVector());
    } catch (IOException | NotYetConnectedException _) {
      failOutput();
    }
    boolean isDrained = outputFailed || (socket.isOpen() && queue.getSize() == 0);
    if (isDrained) {
      overflow = null;
    }
    return isDrained;
  }

  private void readInput(boolean exceptional) throws IOException {
    for (int count = 0;
        count < MAX_READS_PER_CYCLE && (canDeliverInput() || closing) && socket.isOpen();
        count++) {
      int maxBytes =
          closing
              ? readBuffer.capacity()
              : Math.min(readBuffer.capacity(), requireNonNull(handler).getMaxReadBytes());
      int length = socket.recv(readBuffer, 0, maxBytes);
      if (length < 0) {
        abort();
      } else if (length > 0 && !closing) {
        receiveBuffer.deliver(readBuffer.clear().limit(length), requireNonNull(handler));
      }
      if (length < maxBytes) {
        if (exceptional && length > 0) {
          break;
        }
        return;
      }
    }
    if (readEnabled || closing) {
      rearmEvents();
    }
  }

  /**
   * Closing with unread input sends a reset, which can destroy the last reply. So the input is
   * discarded until the peer has seen the end of the output and closes too.
   */
  @Override
  public void close() {
    if (!closing) {
      closing = true;
      receiveBuffer.close();
      closeTimeout = loop.schedule(CLOSE_TIMEOUT, this::abort);
      updateInterest();
      checkDrained();
    }
  }

  @Override
  public void abort() {
    if (!socket.isOpen()) {
      return;
    }
    closing = true;
    receiveBuffer.close();
    closeHandle();
    leaveLimiter();
    if (closeTimeout != null) {
      closeTimeout.cancel();
    }
    releaseOverflow();
    loop.execute(() -> requireNonNull(handler).onClosed());
  }

  @Override
  public long pollMinInputAgeNanos() {
    return socket.isOpen() ? InputProbe.readMinInputAgeNanos(socket.intValue()) : 0;
  }

  @Override
  public long pollInputAgeNanos() {
    return socket.isOpen() ? InputProbe.readInputAgeNanos(socket.intValue()) : Long.MAX_VALUE;
  }

  @Override
  public boolean hasOutputInFlight() {
    return socket.isOpen() && InputProbe.hasOutputInFlight(socket.intValue());
  }

  @Override
  public boolean hasUnacknowledgedOutput() {
    return getQueuedBytes() > 0
        || (socket.isOpen() && InputProbe.hasUnacknowledgedOutput(socket.intValue()));
  }

  @Override
  public @Nullable OutputState pollOutputState() {
    return socket.isOpen() ? InputProbe.readOutputState(socket.intValue(), overflow != null) : null;
  }

  @Override
  public void enableTcpKeepAlive() {
    try {
      if (socket.isOpen()) {
        socket.setKeepAlive(true);
      }
    } catch (IOException _) {
      abort();
    }
  }

  @Override
  public InputState pollInputState() {
    return closing ? InputState.CLOSED : InputProbe.pollSocket(socket.intValue());
  }

  @Override
  public void markAuthenticated() {
    leaveLimiter();
  }

  @Override
  public void setAwaitingServer(boolean isAwaiting) {
    if (limiter != null) {
      limiter.setAwaitingServer(this, isAwaiting);
    }
  }

  @Override
  public boolean admitClientHost(String host) {
    return limiter == null || limiter.reassignConnection(this, host);
  }

  private void leaveLimiter() {
    if (limiter != null) {
      limiter.releaseConnection(this);
      limiter = null;
    }
  }

  @Override
  public HostPort getRemoteAddress() {
    InetSocketAddress address = socket.isOpen() ? socket.remoteAddress() : null;
    return address == null
        ? new HostPort("unknown", 0)
        : new HostPort(address.getHostString(), address.getPort());
  }
}
