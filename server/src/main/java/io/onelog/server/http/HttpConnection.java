package io.onelog.server.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.onelog.core.net.PeerIdentity;
import io.onelog.server.config.HttpConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one socket in order, on a thread that handlers may block. */
final class HttpConnection implements ConnectionAdmission.Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** Bounds the copies of a response that encryption and the socket make. */
  private static final int WRITE_BYTES = 64 << 10;

  private final SocketChannel channel;
  private final InetSocketAddress address;
  private final HttpConfig config;
  private final @Nullable HttpsSetup tls;
  private final RequestDispatcher dispatcher;
  private final ConnectionTimeouts timeouts;
  private final HttpRequestReader reader;
  private final ClientProbe probe = new ClientProbe();
  private @Nullable SslHandler tlsHandler;

  HttpConnection(
      SocketChannel channel,
      HttpConfig config,
      @Nullable HttpsSetup tls,
      RequestDispatcher dispatcher) {
    this.channel = channel;
    this.config = config;
    this.tls = tls;
    this.dispatcher = dispatcher;
    address = channel.remoteAddress();
    timeouts = new ConnectionTimeouts(config);
    reader = new HttpRequestReader(channel);
  }

  /** Call it on the event loop, once the connection is admitted. */
  void initializePipeline() {
    channel.pipeline().addLast(timeouts);
    if (tls != null) {
      tlsHandler = tls.createHandler(address);
      channel.pipeline().addLast(tlsHandler);
    }
    channel
        .pipeline()
        .addLast(
            probe,
            new BoundedRequestDecoder(config.maxHeaderBytes()),
            new HttpResponseEncoder(),
            reader);
  }

  @Override
  public InetAddress getAddress() {
    return address.getAddress();
  }

  @Override
  public long getLastTransferNanos() {
    return timeouts.getLastTransferNanos();
  }

  @Override
  public void close() {
    timeouts.closeSocket();
  }

  /** Blocks until the socket is closed and no handler is running. */
  void serveRequests() {
    try {
      while (serveRequest(reader.readHead())) {
        timeouts.startIdleTimer();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("The HTTP connection from {} ended: {}", address, e.toString());
    } finally {
      if (channel.isOpen()) {
        channel.close().awaitUninterruptibly();
      }
    }
  }

  /** Returns whether the connection can carry another request. */
  private boolean serveRequest(HttpRequest head) throws IOException {
    if (head.decoderResult().cause() instanceof PrematureChannelClosureException
        || isTooLarge(head)) {
      return false;
    }
    try {
      return new Exchange(head).answerRequest();
    } catch (IOException e) {
      dispatcher.countError("connection_lost");
      throw e;
    }
  }

  /** The decoder limits the request line and the fields separately, but not their sum. */
  private boolean isTooLarge(HttpRequest head) {
    int fieldBytes =
        head.headers().entries().stream()
            .mapToInt(field -> field.getKey().length() + field.getValue().length())
            .sum();
    return head.decoderResult().cause() instanceof TooLongFrameException
        || head.uri().length() + fieldBytes > config.maxHeaderBytes();
  }

  private void writeMessage(Object message) throws IOException {
    ChannelFuture write = channel.writeAndFlush(message).awaitUninterruptibly();
    if (!write.isSuccess()) {
      throw new IOException("cannot write to " + address, write.cause());
    }
    timeouts.recordTransfer();
  }

  private final class Exchange implements HttpExchange {
    private final HttpRequest head;
    private boolean hasUnreadBody;

    Exchange(HttpRequest head) {
      this.head = head;
    }

    @Override
    public HttpRequest getHead() {
      return head;
    }

    @Override
    public boolean isEncrypted() {
      return tls != null;
    }

    @Override
    public String getClientHost() {
      return address.getHostString();
    }

    @Override
    public @Nullable PeerIdentity readPeerIdentity() {
      return tls == null || tlsHandler == null ? null : tls.readPeerIdentity(tlsHandler);
    }

    @Override
    public byte[] readBody(int bodyBytes) throws IOException {
      ByteArrayOutputStream body = new ByteArrayOutputStream(bodyBytes);
      if (hasUnreadBody) {
        if (HttpUtil.is100ContinueExpected(head)) {
          writeMessage(new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        finishRequest(body);
      }
      return body.toByteArray();
    }

    @Override
    public boolean isAbandoned() {
      return reader.pollEndOfInput() && !probe.isClientReading();
    }

    @Override
    public void abort() {
      channel.eventLoop().execute(timeouts::closeSocket);
    }

    /** Returns whether the connection can carry another request. */
    boolean answerRequest() throws IOException {
      timeouts.startRequestTimer();
      if (head.decoderResult().isFailure()) {
        dispatcher.handleRequest(this, response -> writeResponse(response, false));
        return false;
      }
      hasUnreadBody =
          head.headers().contains("Transfer-Encoding") || HttpUtil.getContentLength(head, 0L) > 0;
      if (!hasUnreadBody) {
        finishRequest(OutputStream.nullOutputStream());
      }
      dispatcher.handleRequest(this, response -> writeResponse(response, isKeepAlive()));
      if (hasUnreadBody) {
        // Closing with unread input resets the connection, which may discard the response.
        reader.copyBody(OutputStream.nullOutputStream());
      }
      return isKeepAlive();
    }

    private boolean isKeepAlive() {
      return !hasUnreadBody && HttpUtil.isKeepAlive(head);
    }

    private void finishRequest(OutputStream body) throws IOException {
      reader.copyBody(body);
      hasUnreadBody = false;
      timeouts.startResponseTimer();
    }

    private void writeResponse(ApiResponse response, boolean isKeepAlive) throws IOException {
      writeMessage(ResponseHeads.createHead(response, isKeepAlive));
      ByteBuf body =
          head.method().equals(HttpMethod.HEAD)
              ? Unpooled.EMPTY_BUFFER
              : Unpooled.wrappedBuffer(response.body());
      while (body.readableBytes() > WRITE_BYTES) {
        writeMessage(new DefaultHttpContent(body.readRetainedSlice(WRITE_BYTES)));
      }
      writeMessage(new DefaultLastHttpContent(body));
    }
  }
}
