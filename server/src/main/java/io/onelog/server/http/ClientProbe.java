package io.onelog.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that has closed its socket from one that has only ended its output, by sending the
 * first two bytes of the next response early. A closed socket answers the first with a reset, which
 * fails the second. It lies between the response encoder and the socket.
 */
final class ClientProbe extends ChannelOutboundHandlerAdapter {
  private static final Duration RESET_TIMEOUT = Duration.ofMillis(500);

  private volatile @Nullable ChannelHandlerContext handlerContext;

  /** The bytes of the next response that have been sent. */
  private volatile int sentByteCount;

  /** Blocks, and returns whether the client still reads. Call it at most once per response. */
  boolean isClientReading() {
    ChannelHandlerContext context = requireNonNull(handlerContext);
    if (!sendByte(context, 'H')) {
      return false;
    }
    context
        .executor()
        .schedule(() -> {}, RESET_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .awaitUninterruptibly();
    sentByteCount = 2;
    return sendByte(context, 'T');
  }

  private static boolean sendByte(ChannelHandlerContext context, char value) {
    return context
        .writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) value}))
        .awaitUninterruptibly()
        .isSuccess();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (sentByteCount > 0 && message instanceof ByteBuf head) {
      head.skipBytes(sentByteCount);
      sentByteCount = 0;
    }
    var _ = context.write(message, promise);
  }
}
