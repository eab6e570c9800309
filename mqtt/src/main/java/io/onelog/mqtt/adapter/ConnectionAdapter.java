package io.onelog.mqtt.adapter;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.InputState;
import io.onelog.core.net.OutputState;
import io.onelog.core.net.PeerIdentity;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An adapter that passes everything through, except what a subclass overrides. */
abstract class ConnectionAdapter implements Connection, ConnectionHandler {
  final Connection socket;
  private @Nullable ConnectionHandler handler;

  ConnectionAdapter(Connection socket) {
    this.socket = socket;
  }

  /** Creates the handler above this adapter, and returns the handler for the socket. */
  final ConnectionHandler attach(Function<Connection, ConnectionHandler> acceptor) {
    handler = acceptor.apply(this);
    return this;
  }

  final ConnectionHandler getHandler() {
    return requireNonNull(handler);
  }

  @Override
  public void write(ByteBuffer data) {
    socket.write(data);
  }

  @Override
  public void expediteOutput() {
    socket.expediteOutput();
  }

  @Override
  public long getOutputMemoryBytes() {
    return socket.getOutputMemoryBytes();
  }

  @Override
  public long getQueuedBytes() {
    return socket.getQueuedBytes();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    socket.setReadEnabled(enabled);
  }

  @Override
  public void close() {
    socket.close();
  }

  @Override
  public void abort() {
    socket.abort();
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
  public @Nullable OutputState pollOutputState() {
    return socket.pollOutputState();
  }

  @Override
  public void enableTcpKeepAlive() {
    socket.enableTcpKeepAlive();
  }

  @Override
  public InputState pollInputState() {
    return socket.pollInputState();
  }

  @Override
  public boolean hasUnreadInput() {
    return socket.hasUnreadInput();
  }

  @Override
  public boolean isEncrypted() {
    return socket.isEncrypted();
  }

  @Override
  public @Nullable PeerIdentity getPeerIdentity() {
    return socket.getPeerIdentity();
  }

  @Override
  public void markAuthenticated() {
    socket.markAuthenticated();
  }

  @Override
  public void setAwaitingServer(boolean isAwaiting) {
    socket.setAwaitingServer(isAwaiting);
  }

  @Override
  public int prefetchState() {
    return handler == null ? 0 : handler.prefetchState();
  }

  @Override
  public void onInputMemoryChanged(int deltaBytes) {
    getHandler().onInputMemoryChanged(deltaBytes);
  }

  @Override
  public void onLayerInputConsumed() {
    if (handler != null) {
      handler.onLayerInputConsumed();
    }
  }

  @Override
  public void onDrained() {
    getHandler().onDrained();
  }

  @Override
  public void onClosed() {
    getHandler().onClosed();
  }
}
