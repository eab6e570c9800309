package io.onelog.bench.device;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** An MQTT server on loopback that acknowledges every publish and stores only session ids. */
public final class AcknowledgingBroker implements AutoCloseable {
  private final EventLoopGroup group;
  private final Channel listener;
  private final Set<String> sessions = ConcurrentHashMap.newKeySet();
  private final Set<String> disconnectedClients = ConcurrentHashMap.newKeySet();
  private volatile boolean disconnectsOnce;
  private volatile boolean keepsSessions = true;

  public AcknowledgingBroker(int threadCount) {
    group = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new MqttDecoder(), MqttEncoder.INSTANCE, new ClientHandler());
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
  }

  public String getAddress() {
    return "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public int getSessionCount() {
    return sessions.size();
  }

  /** Closes each client's connection once, instead of acknowledging its first publish. */
  public void disconnectEachClientOnce(boolean keepSessions) {
    keepsSessions = keepSessions;
    disconnectsOnce = true;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class ClientHandler extends SimpleChannelInboundHandler<MqttMessage> {
    private String clientId = "";

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
      switch (packet.fixedHeader().messageType()) {
        case CONNECT -> context.write(acceptClient((MqttConnectMessage) packet));
        case SUBSCRIBE ->
            context.write(
                MqttMessageBuilders.subAck()
                    .packetId(MqttPackets.getPacketId(packet))
                    .addGrantedQos(MqttQoS.AT_LEAST_ONCE)
                    .build());
        case PUBLISH -> acknowledgePublish(context, (MqttPublishMessage) packet);
        case PUBREL ->
            context.write(
                MqttPackets.createReply(MqttMessageType.PUBCOMP, MqttPackets.getPacketId(packet)));
        case PINGREQ -> context.write(MqttMessage.PINGRESP);
        default -> context.close();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private MqttMessage acceptClient(MqttConnectMessage connect) {
      clientId = connect.payload().clientIdentifier();
      boolean sessionPresent = false;
      if (connect.variableHeader().isCleanSession()) {
        sessions.remove(clientId);
      } else {
        sessionPresent = !sessions.add(clientId) && keepsSessions;
      }
      return MqttMessageBuilders.connAck()
          .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
          .sessionPresent(sessionPresent)
          .build();
    }

    private void acknowledgePublish(ChannelHandlerContext context, MqttPublishMessage publish) {
      MqttQoS qos = publish.fixedHeader().qosLevel();
      if (disconnectsOnce && disconnectedClients.add(clientId)) {
        context.close();
      } else if (qos != MqttQoS.AT_MOST_ONCE) {
        MqttMessageType type =
            qos == MqttQoS.AT_LEAST_ONCE ? MqttMessageType.PUBACK : MqttMessageType.PUBREC;
        context.write(MqttPackets.createReply(type, publish.variableHeader().packetId()));
      }
    }
  }
}
