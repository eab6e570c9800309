package io.onelog.bench.device;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.task.TaskContext;
import java.io.IOException;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One attempt to connect, and then one MQTT connection: handshake, keep-alive and closure. */
final class MqttClientConnection extends SimpleChannelInboundHandler<MqttMessage> {
  private static final int DEFAULT_RESPONSE_TIMEOUT_MS = 30_000;

  /** Receives the events of a connection, on its event loop. */
  interface Listener {
    /** The broker accepted the connection. */
    void onConnected(MqttClientConnection connection, MqttConnAckVariableHeader connAck);

    /** A packet arrived after CONNACK; it is valid during the call. Replies are flushed later. */
    default void onPacket(MqttClientConnection connection, MqttMessage packet) {}

    /** The write buffer has space again. */
    default void onWritable() {}

    /** Called exactly once, also if the attempt failed. */
    void onClosed(boolean wasEstablished);
  }

  private final TaskContext context;
  private final String address;
  private final MqttMessage connectPacket;
  private final Listener listener;
  private @Nullable Channel channel;
  private boolean established;
  private boolean closed;
  private boolean awaitingResponse = true;
  private boolean hasTimedOut;
  private final int responseTimeoutMs;
  private boolean usesDefaultTimeout;
  private int keepAliveSeconds;
  private int msSinceSend;
  private int msSinceReceive;

  MqttClientConnection(
      TaskContext context, String address, MqttMessage connectPacket, Listener listener) {
    super(MqttMessage.class);
    this.context = context;
    this.address = address;
    this.connectPacket = connectPacket;
    this.listener = listener;
    this.keepAliveSeconds = context.plan().workload().keepAliveSeconds();
    this.responseTimeoutMs = 1_000 * context.plan().workload().responseTimeoutSeconds();
    this.usesDefaultTimeout = responseTimeoutMs == 0;
  }

  String getAddress() {
    return address;
  }

  boolean isEstablished() {
    return established && !closed;
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Suspends the workload's response timeout until the next PUBLISH. The set-up is a storm. */
  void suspendResponseTimeout() {
    usesDefaultTimeout = true;
  }

  /** Starts the response timeout of an open publish, unless a timeout is running. */
  void expectResponse() {
    usesDefaultTimeout = responseTimeoutMs == 0;
    if (responseTimeoutMs > 0 && !awaitingResponse) {
      awaitingResponse = true;
      msSinceReceive = 0;
    }
  }

  boolean isWritable() {
    return isEstablished() && getChannel().isWritable();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to exceptionCaught.
  void write(MqttMessage packet) {
    msSinceSend = 0;
    getChannel().write(packet, getChannel().voidPromise());
  }

  void flush() {
    getChannel().flush();
  }

  /** Sends DISCONNECT if the connection is established, and closes it. */
  void disconnect() {
    if (isEstablished()) {
      getChannel().writeAndFlush(MqttMessage.DISCONNECT).addListener(ChannelFutureListener.CLOSE);
    } else {
      abort();
    }
  }

  /** Closes the socket without a DISCONNECT. The listener receives no further packet. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
  void abort() {
    if (!closed) {
      closed = true;
      if (channel != null) {
        channel.close();
      }
      listener.onClosed(established);
    }
  }

  /** Sends PINGREQ after a keep-alive interval without traffic, and times out responses. */
  void advanceTime(int elapsedMs) {
    msSinceSend += elapsedMs;
    msSinceReceive += elapsedMs;
    if (awaitingResponse) {
      if (msSinceReceive > (usesDefaultTimeout ? DEFAULT_RESPONSE_TIMEOUT_MS : responseTimeoutMs)) {
        hasTimedOut = true;
        abort();
      }
    } else if (isEstablished()
        && keepAliveSeconds > 0
        && Math.max(msSinceSend, msSinceReceive) >= 1_000 * keepAliveSeconds) {
      awaitingResponse = true;
      msSinceReceive = 0;
      write(MqttMessage.PINGREQ);
      flush();
    }
  }

  /** Reports a violation of the protocol by the broker, and closes the connection. */
  void failProtocol(String description) {
    context
        .findings()
        .add(Findings.DEVICES, FindingKind.PROTOCOL_ERROR, 1, address + ": " + description);
    abort();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    channel = handlerContext.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext handlerContext) {
    write(connectPacket);
    flush();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, MqttMessage packet) {
    if (closed) {
      return;
    }
    awaitingResponse = false;
    msSinceReceive = 0;
    if (packet.decoderResult().isFailure()) {
      failProtocol("malformed packet: " + packet.decoderResult().cause());
      return;
    }
    MqttMessageType type = packet.fixedHeader().messageType();
    if (type == MqttMessageType.DISCONNECT) {
      abort();
    } else if (!established) {
      completeHandshake(packet);
    } else if (type != MqttMessageType.PINGRESP) {
      listener.onPacket(this, packet);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    if (isWritable()) {
      listener.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    abort();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    // Netty wraps a TLS failure in a DecoderException.
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      context.failureHandler().accept(cause);
    }
    abort();
  }

  private void completeHandshake(MqttMessage packet) {
    if (!(packet instanceof MqttConnAckMessage connAck)) {
      failProtocol(packet.fixedHeader().messageType() + " before CONNACK");
      return;
    }
    MqttConnAckVariableHeader header = connAck.variableHeader();
    if (header.connectReturnCode() != MqttConnectReturnCode.CONNECTION_ACCEPTED) {
      abort();
      return;
    }
    established = true;
    keepAliveSeconds =
        MqttPackets.getIntegerProperty(
            header.properties(), MqttProperties.SERVER_KEEP_ALIVE, keepAliveSeconds);
    listener.onConnected(this, header);
  }

  private Channel getChannel() {
    return Objects.requireNonNull(channel);
  }
}
