package io.onelog.testkit;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.InputState;
import io.onelog.core.net.PeerIdentity;
import io.onelog.core.net.ReceiveBuffer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated TCP connection. Written bytes pass through the process's queue, which a
 * crash loses, then the link, then the peer's kernel buffer. Segments are split at random, and
 * borrowed buffers are overwritten after use to expose handlers that keep them.
 */
final class SimulatedConnection implements Connection {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int SPLIT_ONE_IN = 8;
  private static final byte POISON = (byte) 0xDE;

  /** Data in transit. No bytes means that the sender closed. */
  private record Segment(long arrivalNanos, byte[] bytes) {}

  private final Simulator simulator;
  private final SimulatedLoop loop;
  private final HostPort remoteAddress;
  private final Consumer<SimulatedConnection> onTerminated;
  private final WireWriter queued = new WireWriter();
  private final Queue<Segment> inTransit = new ArrayDeque<>();
  private final Deque<byte[]> received = new ArrayDeque<>();
  private final ReceiveBuffer receiveBuffer = new ReceiveBuffer();
  private SimulatedConnection peer = this;
  private @Nullable ConnectionHandler handler;
  private @Nullable PeerIdentity peerIdentity;
  private int unreadByPeerBytes;
  private long receivedByteCount;
  private long lastInputNanos;
  private boolean flushScheduled;
  private boolean readEnabled = true;
  private boolean closing;
  private boolean closed;
  private boolean closeSent;
  private boolean hasClosedGracefully;

  SimulatedConnection(
      Simulator simulator,
      SimulatedLoop loop,
      HostPort remoteAddress,
      Consumer<SimulatedConnection> onTerminated) {
    this.simulator = simulator;
    this.loop = loop;
    this.remoteAddress = remoteAddress;
    this.onTerminated = onTerminated;
  }

  static void pair(SimulatedConnection first, SimulatedConnection second) {
    first.peer = second;
    second.peer = first;
  }

  void setPeerIdentity(PeerIdentity identity) {
    peerIdentity = identity;
  }

  @Override
  public @Nullable PeerIdentity getPeerIdentity() {
    return peerIdentity;
  }

  @Override
  public boolean isEncrypted() {
    return peerIdentity != null;
  }

  void open(Function<Connection, ConnectionHandler> handlerFactory) {
    boolean closedBeforeOpen = closed;
    ConnectionHandler created = handlerFactory.apply(this);
    handler = created;
    loop.deliverEvent(closedBeforeOpen ? created::onClosed : this::readSegments);
  }

  @Override
  public void write(ByteBuffer data) {
    loop.checkCaller();
    if (!closing && !closed) {
      queued.writeRaw(data);
      scheduleFlush();
    }
  }

  @Override
  public long getQueuedBytes() {
    return queued.getSize();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    loop.checkCaller();
    if (enabled && !readEnabled) {
      loop.deliverEvent(
          () -> {
            if (handler != null && isReading()) {
              receiveBuffer.redeliver(handler);
            }
            readSegments();
          });
    }
    readEnabled = enabled;
  }

  @Override
  public void close() {
    loop.checkCaller();
    if (!closing && !closed) {
      closing = true;
      scheduleFlush();
      loop.deliverEvent(CLOSE_TIMEOUT, this::abort);
    }
  }

  @Override
  public void abort() {
    loop.checkCaller();
    terminate(true);
  }

  @Override
  public HostPort getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public long pollMinInputAgeNanos() {
    return closed || receivedByteCount == 0 ? 0 : simulator.getNowNanos() - lastInputNanos;
  }

  @Override
  public long pollInputAgeNanos() {
    return closed || receivedByteCount >= simulator.getNetwork().getWindowBytes()
        ? Long.MAX_VALUE
        : simulator.getNowNanos() - lastInputNanos;
  }

  @Override
  public boolean hasOutputInFlight() {
    return !inTransit.isEmpty();
  }

  @Override
  public boolean hasUnacknowledgedOutput() {
    return getQueuedBytes() > 0 || !inTransit.isEmpty() || peer.closed;
  }

  @Override
  public InputState pollInputState() {
    if (closing || closed || hasReceivedClose()) {
      return InputState.CLOSED;
    }
    return received.isEmpty() ? InputState.IDLE : InputState.READABLE;
  }

  boolean hasCloseArrived() {
    return peer.pollInputState() == InputState.CLOSED;
  }

  /** Closes both ends and loses the data in transit. */
  void reset() {
    inTransit.removeIf(segment -> segment.bytes().length > 0);
    abort();
  }

  void terminate(boolean notifyPeer) {
    if (closed) {
      return;
    }
    closed = true;
    queued.clear();
    received.clear();
    onTerminated.accept(this);
    if (notifyPeer) {
      sendClose();
    }
    if (handler != null) {
      loop.deliverEvent(handler::onClosed);
    }
  }

  private boolean hasReceivedClose() {
    return received.stream().anyMatch(bytes -> bytes.length == 0);
  }

  private boolean isReading() {
    return readEnabled && !closing && !closed;
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.deliverEvent(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    int length =
        Math.min(queued.getSize(), simulator.getNetwork().getWindowBytes() - unreadByPeerBytes);
    if (length > 0) {
      byte[] bytes = queued.toByteArray();
      queued.clear().writeRaw(ByteBuffer.wrap(bytes), length, bytes.length - length);
      unreadByPeerBytes += length;
      int splitIndex =
          simulator.getRandom().nextInt(SPLIT_ONE_IN) == 0
              ? simulator.getRandom().nextInt(length)
              : 0;
      if (splitIndex > 0) {
        sendSegment(Arrays.copyOf(bytes, splitIndex));
      }
      sendSegment(Arrays.copyOfRange(bytes, splitIndex, length));
    }
    if (queued.getSize() == 0 && closing) {
      hasClosedGracefully = true;
      abort();
    } else if (queued.getSize() == 0 && length > 0 && handler != null) {
      handler.onDrained();
    }
  }

  private void sendClose() {
    if (!closeSent) {
      closeSent = true;
      sendSegment(new byte[0]);
    }
  }

  private void sendSegment(byte[] bytes) {
    SimulatedNetwork network = simulator.getNetwork();
    long arrivalNanos =
        network.drawArrivalNanos()
            + network.getHostDelayNanos(loop.getHost().getName(), remoteAddress.host());
    inTransit.add(new Segment(arrivalNanos, bytes));
    simulator.scheduleAt(arrivalNanos, this::transmitSegments);
  }

  private void transmitSegments() {
    SimulatedNetwork network = simulator.getNetwork();
    if (!network.isReachable(loop.getHost().getName(), remoteAddress.host())) {
      network.retryAfterHeal(this::transmitSegments);
      return;
    }
    while (!inTransit.isEmpty() && inTransit.element().arrivalNanos() <= simulator.getNowNanos()) {
      peer.receiveSegment(inTransit.remove().bytes());
    }
  }

  private void receiveSegment(byte[] bytes) {
    if (closed) {
      // A host that lost power answers with a reset once a segment reaches it.
      sendClose();
    } else {
      received.add(bytes);
      if (bytes.length > 0) {
        receivedByteCount += bytes.length;
        lastInputNanos = simulator.getNowNanos();
      }
      loop.deliverEvent(this::readSegments);
    }
  }

  private void readSegments() {
    while (handler != null && isReading() && !received.isEmpty()) {
      byte[] bytes = received.remove();
      if (bytes.length == 0) {
        abort();
        return;
      }
      int maxBytes = handler.getMaxReadBytes();
      if (bytes.length > maxBytes) {
        received.addFirst(Arrays.copyOfRange(bytes, maxBytes, bytes.length));
        bytes = Arrays.copyOf(bytes, maxBytes);
      }
      peer.unreadByPeerBytes -= bytes.length;
      if (peer.queued.getSize() > 0) {
        peer.scheduleFlush();
      }
      receiveBuffer.deliver(ByteBuffer.wrap(bytes), handler);
      Arrays.fill(bytes, POISON);
    }
    // While reading is disabled, epoll reports a reset, but not the end of the input.
    if (handler != null && !readEnabled && hasReceivedClose() && !peer.hasClosedGracefully) {
      abort();
    }
  }
}
