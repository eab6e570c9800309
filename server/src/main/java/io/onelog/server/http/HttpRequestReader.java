package io.onelog.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes decoded requests from the event loop to the connection's thread. The socket is read only
 * while that thread waits for input, so a body is not buffered before its request is authorized.
 */
final class HttpRequestReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_PIPELINED_REQUESTS = 128;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpRequestReader.class);

  private enum Marker {
    END_OF_BODY,
    END_OF_INPUT
  }

  private final Channel channel;
  private final Semaphore pipelineSlots = new Semaphore(MAX_PIPELINED_REQUESTS);

  /** Each item is an {@link HttpRequest}, a part of a body as {@code byte[]}, or a marker. */
  private final BlockingQueue<Object> items = new LinkedBlockingQueue<>();

  private volatile boolean hasInputEnded;

  HttpRequestReader(Channel channel) {
    this.channel = channel;
  }

  /** Blocks until the next request's head has arrived. The previous body must have been read. */
  HttpRequest readHead() throws IOException {
    return (HttpRequest) takeItem();
  }

  /** Blocks until the current request's whole body has been written to {@code output}. */
  void copyBody(OutputStream output) throws IOException {
    while (takeItem() instanceof byte[] part) {
      output.write(part);
    }
    pipelineSlots.release();
  }

  /** Reads the socket once more, and returns whether the client has ended its output. */
  boolean pollEndOfInput() {
    if (!hasInputEnded) {
      // The loop serves its sockets between the read request and a later timer.
      channel.eventLoop().submit(() -> channel.read()).awaitUninterruptibly();
      channel.eventLoop().schedule(() -> {}, 1, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
    return hasInputEnded;
  }

  private Object takeItem() throws IOException {
    if (items.isEmpty()) {
      channel.eventLoop().execute(() -> channel.config().setAutoRead(items.isEmpty()));
    }
    try {
      Object item = items.take();
      if (item == Marker.END_OF_INPUT) {
        throw new EOFException("the input has ended");
      }
      return item;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a request");
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    channel.config().setAutoRead(false);

    if (message instanceof HttpRequest head) {
      items.add(pipelineSlots.tryAcquire() ? head : Marker.END_OF_INPUT);
    } else if (message.decoderResult().isFailure()) {
      items.add(Marker.END_OF_INPUT);
    } else if (message instanceof HttpContent part) {
      items.add(ByteBufUtil.getBytes(part.content()));
      if (part instanceof LastHttpContent) {
        items.add(Marker.END_OF_BODY);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      hasInputEnded = true;
      items.add(Marker.END_OF_INPUT);
    }
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    hasInputEnded = true;
    items.add(Marker.END_OF_INPUT);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Cannot read from HTTP client {}: {}", channel.remoteAddress(), cause.getClass());
    hasInputEnded = true;
    channel.config().setAutoRead(false);
    items.add(Marker.END_OF_INPUT);
  }
}
