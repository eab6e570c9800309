package io.onelog.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.ReceiveBuffer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Connection} over a Netty channel. Writes gather in pooled buffers until the end of the
 * loop cycle.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MIN_CHUNK_BYTES = 128;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Makes writability mean that the channel's queue is empty. */
  private static final WriteBufferWaterMark EMPTY_QUEUE_MARK = new WriteBufferWaterMark(1, 1);

  private final NettyNetwork network;
  private final Channel channel;
  private final ReceiveBuffer receiveBuffer;
  private @Nullable ConnectionHandler handler;
  private @Nullable ByteBuf chunk;
  private boolean blocked;
  private boolean closing;

  private NettyConnection(NettyNetwork network, Channel channel) {
    this.network = network;
    this.channel = channel;
    this.receiveBuffer = network.createReceiveBuffer();
  }

  static void attach(
      NettyNetwork network,
      Channel channel,
      Function<Connection, ConnectionHandler> handlerFactory) {
    NettyConnection connection = new NettyConnection(network, channel);
    channel.config().setWriteBufferWaterMark(EMPTY_QUEUE_MARK);
    channel.pipeline().addLast(connection);
    connection.handler = handlerFactory.apply(connection);
  }

  @Override
  public void write(ByteBuffer data) {
    int length = data.remaining();
    if (closing || length == 0) {
      return;
    }
    ByteBuf target = chunk;
    if (target == null) {
      network.scheduleFlush(this);
      target = channel.alloc().directBuffer(Math.max(length, MIN_CHUNK_BYTES));
    } else if (target.writableBytes() < length) {
      int capacity = Math.max(length, Math.min(4 * target.capacity(), MAX_CHUNK_BYTES));
      channel.write(target, channel.voidPromise());
      target = channel.alloc().directBuffer(capacity);
    }
    int position = data.position();
    chunk = target.writeBytes(data);
    data.position(position);
  }

  void flush() {
    ByteBuf last = chunk;
    chunk = null;
    if (last != null) {
      channel.writeAndFlush(last, channel.voidPromise());
      checkDrained();
    }
  }

  private void checkDrained() {
    blocked = getQueuedBytes() > 0;
    if (!blocked && closing) {
      ((DuplexChannel) channel).shutdownOutput();
    } else if (!blocked && handler != null && channel.isActive()) {
      handler.onDrained();
    }
  }

  @Override
  public long getQueuedBytes() {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return (queue == null ? 0 : queue.totalPendingWriteBytes())
        + (chunk == null ? 0 : chunk.readableBytes());
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (closing) {
      return;
    }
    if (enabled && !channel.config().isAutoRead()) {
      network
          .getLoop()
          .execute(
              () -> {
                if (handler != null && isReading()) {
                  receiveBuffer.redeliver(handler);
                }
              });
    }
    channel.config().setAutoRead(enabled);
  }

  private boolean isReading() {
    return !closing && channel.config().isAutoRead();
  }

  @Override
  public void close() {
    if (closing) {
      return;
    }
    closing = true;
    // Closing with unread input sends a reset, which can destroy the last reply. So the input is
    // discarded until the peer has seen the end of the output and closes too.
    channel.config().setAutoRead(true);
    Cancellable timeout = network.getLoop().schedule(CLOSE_TIMEOUT, channel::close);
    channel.closeFuture().addListener(_ -> timeout.cancel());
    checkDrained();
  }

  @Override
  public void abort() {
    closing = true;
    channel.close();
  }

  @Override
  public HostPort getRemoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? new HostPort(address.getHostString(), address.getPort())
        : new HostPort("unknown", 0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    ByteBuffer data = received.internalNioBuffer(received.readerIndex(), received.readableBytes());
    if (isReading()) {
      receiveBuffer.deliver(data, requireNonNull(handler));
    } else if (!closing) {
      receiveBuffer.append(data);
    }
    received.release();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (blocked && channel.isWritable()) {
      network.getLoop().execute(this::checkDrained);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    requireNonNull(handler).onClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      abort();
    } else {
      network.getLoop().reportFailure(cause);
    }
  }
}
