package io.onelog.transport;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.ReceiveBuffer;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a byte stream between two loops. Each end's state belongs to its own loop. */
final class InProcessConnection implements Connection {
  private final EventLoop loop;
  private final HostPort remoteAddress;
  private final WireWriter queued = new WireWriter();
  private final ReceiveBuffer receiveBuffer = new ReceiveBuffer();

  /** Bytes handed to the peer's loop that it has not yet taken. Both loops update it. */
  private final AtomicLong inTransitBytes = new AtomicLong();

  private InProcessConnection peer = this;
  private @Nullable ConnectionHandler handler;
  private boolean readEnabled = true;
  private boolean closed;

  private InProcessConnection(EventLoop loop, HostPort remoteAddress) {
    this.loop = loop;
    this.remoteAddress = remoteAddress;
  }

  static void openPair(
      EventLoop loop,
      Function<Connection, ConnectionHandler> onConnected,
      InProcessNetwork.Target target) {
    InProcessConnection client = new InProcessConnection(loop, target.address());
    InProcessConnection server = new InProcessConnection(target.loop(), target.address());
    client.peer = server;
    server.peer = client;
    target
        .loop()
        .execute(
            () -> {
              loop.execute(() -> client.handler = onConnected.apply(client));
              server.handler = target.acceptor().apply(server);
            });
  }

  @Override
  public void write(ByteBuffer data) {
    if (closed) {
      return;
    }
    if (queued.getSize() == 0) {
      loop.execute(this::flush);
    }
    queued.writeRaw(data);
  }

  private void flush() {
    if (queued.getSize() == 0) {
      return;
    }
    byte[] bytes = queued.toByteArray();
    queued.clear();
    inTransitBytes.addAndGet(bytes.length);
    peer.loop.execute(
        () -> {
          inTransitBytes.addAndGet(-bytes.length);
          peer.receiveBytes(ByteBuffer.wrap(bytes));
        });
  }

  private void receiveBytes(ByteBuffer data) {
    if (closed) {
      return;
    }
    if (readEnabled) {
      receiveBuffer.deliver(data, requireNonNull(handler));
    } else {
      receiveBuffer.append(data);
    }
  }

  /**
   * Counts the bytes that the peer's loop has not taken. {@link ConnectionHandler#onDrained} is not
   * called, which saves a wake-up.
   */
  @Override
  public long getQueuedBytes() {
    return queued.getSize() + inTransitBytes.get();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    loop.execute(() -> receiveBytes(ByteBuffer.allocate(0)));
  }

  @Override
  public void close() {
    flush();
    abort();
  }

  @Override
  public void abort() {
    if (!closed) {
      closed = true;
      queued.clear();
      loop.execute(() -> requireNonNull(handler).onClosed());
      peer.loop.execute(peer::abort);
    }
  }

  @Override
  public HostPort getRemoteAddress() {
    return remoteAddress;
  }
}
