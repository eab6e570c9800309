package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.InputState;
import io.onelog.core.net.OutputState;
import io.onelog.core.net.PeerIdentity;
import io.onelog.core.net.ReceiveBuffer;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose bytes travel in TLS records over another. Until the handshake is complete, its
 * handler receives no data and its writes are kept.
 */
final class TlsConnection implements Connection, ConnectionHandler {
  private final TlsNetwork network;
  private final Connection socket;
  private final ReceiveBuffer receiveBuffer;
  private final RecordTracker recordTracker = new RecordTracker();
  private @Nullable ConnectionHandler handler;
  private @Nullable TlsHandshake handshake;
  private @Nullable TlsSession session;
  private @Nullable TlsEndpoint endpoint;
  private @Nullable VerifiedPeer peer;
  private @Nullable WireWriter earlyOutput;
  private boolean isReadEnabled = true;
  private boolean isInputEnded;
  private int pendingRedeliveryCount;
  private boolean isClosing;
  private boolean isExpedited;

  TlsConnection(TlsNetwork network, Connection socket) {
    this.network = network;
    this.socket = socket;
    this.receiveBuffer = new ReceiveBuffer(network.receiveBufferPool);
  }

  /**
   * Starts the handshake and creates the handler. {@code onEstablished} runs before the handler's
   * first data.
   */
  ConnectionHandler start(
      TlsEndpoint endpoint,
      boolean isServer,
      Function<Connection, ConnectionHandler> handlerFactory,
      Runnable onEstablished) {
    this.endpoint = endpoint;
    handshake =
        new TlsHandshake(
            network.loop,
            endpoint,
            socket,
            isServer,
            (established, records) -> completeHandshake(established, records, onEstablished));
    handler = handlerFactory.apply(this);
    return this;
  }

  private void completeHandshake(
      TlsSession established, ByteBuffer records, Runnable onEstablished) {
    handshake = null;
    session = established;
    peer = established.getPeer();
    if (peer != null) {
      network.trustMonitor.addConnection(this);
    }
    socket.setReadEnabled(isReadEnabled);
    if (earlyOutput != null) {
      write(earlyOutput.getView());
      earlyOutput = null;
    }
    onEstablished.run();
    onData(records);
  }

  @Override
  public void onData(ByteBuffer data) {
    if (handshake != null) {
      handshake.receiveBytes(data);
      return;
    }
    int previousRecordBytes = recordTracker.getIncompleteRecordBytes();
    recordTracker.trackInput(data);
    while (data.hasRemaining() && !isClosing && !isInputEnded) {
      if (data.isDirect()) {
        receiveRecords(data);
      } else {
        ByteBuffer copy = network.buffers.inputRecords.clear();
        int length = Math.min(data.remaining(), copy.capacity());
        copy.put(0, data, data.position(), length).limit(length);
        receiveRecords(copy);
        data.position(data.position() + copy.position());
      }
    }
    data.position(data.limit());
    int deltaBytes = recordTracker.getIncompleteRecordBytes() - previousRecordBytes;
    if (deltaBytes != 0 && !isClosing) {
      onInputMemoryChanged(deltaBytes);
    }
    if (!isClosing) {
      requireNonNull(handler).onLayerInputConsumed();
    }
  }

  private void receiveRecords(ByteBuffer records) {
    ByteBuffer plaintext = network.buffers.inputPlaintext.clear();
    TlsSession.InputState state = requireNonNull(session).decryptRecords(records, plaintext);
    while (state == TlsSession.InputState.OPEN
        && session.encryptPendingOutput(network.buffers.outputRecords.clear())) {
      socket.write(network.buffers.outputRecords.flip());
    }
    plaintext.flip();
    if (!isReadEnabled) {
      receiveBuffer.append(plaintext, requireNonNull(handler));
    } else if (plaintext.hasRemaining()) {
      receiveBuffer.deliver(plaintext, requireNonNull(handler));
    }
    if (state == TlsSession.InputState.CORRUPT) {
      network.recordErrorCounter.increment();
      abort();
    } else if (state == TlsSession.InputState.CLOSED_BY_PEER) {
      isInputEnded = true;
      closeIfInputIsDelivered();
    }
  }

  /** A handler that has paused reading still gets what preceded the peer's closure alert. */
  private void closeIfInputIsDelivered() {
    if (isInputEnded && isReadEnabled) {
      close();
    }
  }

  @Override
  public void write(ByteBuffer data) {
    if (isClosing) {
      return;
    }
    if (session != null) {
      network.buffers.stageOutput(this, data);
      return;
    }
    if (earlyOutput == null) {
      earlyOutput = new WireWriter();
    }
    earlyOutput.writeRaw(data);
  }

  @Override
  public void expediteOutput() {
    isExpedited = true;
  }

  void sendPlaintext(ByteBuffer plaintext) {
    if (isClosing) {
      return;
    }
    ByteBuffer records = network.buffers.outputRecords.clear();
    if (requireNonNull(session).encryptRecords(plaintext, records)) {
      socket.write(records.flip());
      if (isExpedited) {
        isExpedited = false;
        socket.expediteOutput();
      }
    } else {
      network.recordErrorCounter.increment();
      abort();
    }
  }

  @Override
  public long getOutputMemoryBytes() {
    return getQueuedBytes() - socket.getQueuedBytes() + socket.getOutputMemoryBytes();
  }

  @Override
  public long getQueuedBytes() {
    return socket.getQueuedBytes()
        + network.buffers.getStagedBytes(this)
        + (earlyOutput == null ? 0 : earlyOutput.getSize());
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (enabled && !isReadEnabled) {
      pendingRedeliveryCount++;
      network.loop.execute(this::redeliverPlaintext);
    }
    isReadEnabled = enabled;
    if (handshake == null) {
      socket.setReadEnabled(enabled);
    }
  }

  private void redeliverPlaintext() {
    // Only the latest task follows that of a handler which keeps bytes of its own.
    if (--pendingRedeliveryCount == 0 && isReadEnabled && !isClosing) {
      receiveBuffer.redeliver(requireNonNull(handler));
      closeIfInputIsDelivered();
    }
  }

  @Override
  public void close() {
    if (isClosing) {
      return;
    } else if (session == null) {
      abort();
      return;
    }
    network.buffers.flushOutput();
    markClosing();
    ByteBuffer alert = network.buffers.outputRecords.clear();
    session.encryptClosure(alert);
    socket.write(alert.flip());
    socket.close();
  }

  @Override
  public void abort() {
    markClosing();
    if (handshake != null) {
      handshake.cancel();
    }
    socket.abort();
  }

  private void markClosing() {
    isClosing = true;
    receiveBuffer.close();
  }

  @Override
  public int prefetchState() {
    return session == null
        ? 0
        : session.prefetchState()
            + receiveBuffer.prefetchState()
            + requireNonNull(handler).prefetchState();
  }

  @Override
  public int getMaxReadBytes() {
    return requireNonNull(handler).getMaxReadBytes();
  }

  @Override
  public void onInputMemoryChanged(int deltaBytes) {
    requireNonNull(handler).onInputMemoryChanged(deltaBytes);
  }

  @Override
  public void onDrained() {
    if (session != null && getQueuedBytes() == 0) {
      requireNonNull(handler).onDrained();
    }
  }

  @Override
  public void onClosed() {
    network.trustMonitor.removeConnection(this);
    markClosing();
    if (handshake != null) {
      handshake.cancel();
    } else if (session != null) {
      session.free();
      session = null;
    }
    requireNonNull(handler).onClosed();
  }

  @Override
  public HostPort getRemoteAddress() {
    return socket.getRemoteAddress();
  }

  @Override
  public long pollMinInputAgeNanos() {
    return socket.pollMinInputAgeNanos();
  }

  @Override
  public long pollInputAgeNanos() {
    return socket.pollInputAgeNanos();
  }

  @Override
  public boolean hasOutputInFlight() {
    return socket.hasOutputInFlight();
  }

  @Override
  public boolean hasUnacknowledgedOutput() {
    return getQueuedBytes() > 0 || socket.hasUnacknowledgedOutput();
  }

  @Override
  public @Nullable OutputState pollOutputState() {
    return socket.pollOutputState();
  }

  @Override
  public void enableTcpKeepAlive() {
    socket.enableTcpKeepAlive();
  }

  @Override
  public InputState pollInputState() {
    return isInputEnded ? InputState.CLOSED : socket.pollInputState();
  }

  /** After the closure alerts, the socket stays open until the peer's FIN or a timeout. */
  @Override
  public boolean hasUnreadInput() {
    return !isClosing && Connection.super.hasUnreadInput();
  }

  @Override
  public boolean isEncrypted() {
    return true;
  }

  @Override
  public @Nullable PeerIdentity getPeerIdentity() {
    return peer == null ? null : peer.identity();
  }

  @Override
  public boolean isPeerProvisional() {
    return peer != null && requireNonNull(endpoint).getVerifier().isProvisional(peer);
  }

  boolean isPeerTrusted() {
    return requireNonNull(endpoint).getVerifier().isStillTrusted(requireNonNull(peer));
  }

  @Override
  public void markAuthenticated() {
    socket.markAuthenticated();
  }

  @Override
  public void setAwaitingServer(boolean isAwaiting) {
    socket.setAwaitingServer(isAwaiting);
  }
}
