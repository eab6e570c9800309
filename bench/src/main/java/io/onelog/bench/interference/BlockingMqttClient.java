package io.onelog.bench.interference;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.util.Collections;

/** An MQTT 5 connection with blocking calls, for one thread. */
final class BlockingMqttClient implements Closeable {
  private static final int MAX_PACKET_BYTES = 268_435_455;

  private final Socket socket;
  private final byte[] readBuffer = new byte[16 << 10];
  private final EmbeddedChannel codec =
      new EmbeddedChannel(MqttEncoder.INSTANCE, new MqttDecoder(MAX_PACKET_BYTES));

  BlockingMqttClient(String address) throws IOException {
    socket = Sockets.openSocket(address);
  }

  /** Returns a builder of a QoS 1 PUBLISH with the packet id 1. */
  static MqttMessageBuilders.PublishBuilder buildPublish(String topic, byte[] payload) {
    return MqttMessageBuilders.publish()
        .topicName(topic)
        .qos(MqttQoS.AT_LEAST_ONCE)
        .messageId(1)
        .payload(Unpooled.wrappedBuffer(payload));
  }

  /** Starts or resumes a session without a keep-alive, and returns the CONNACK's reason code. */
  int connect(String clientId, int sessionExpirySeconds) throws IOException {
    MqttProperties properties = new MqttProperties();
    properties.add(
        new MqttProperties.IntegerProperty(
            MqttProperties.SESSION_EXPIRY_INTERVAL, sessionExpirySeconds));
    return exchangePacket(
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_5)
            .clientId(clientId)
            .properties(properties)
            .build());
  }

  /** Subscribes at QoS 1, and returns the reply's reason code. */
  int subscribe(String filter) throws IOException {
    return exchangePacket(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.AT_LEAST_ONCE, filter)
            .build());
  }

  /** Sends {@code packet}, and returns the reason code of the next packet from the broker. */
  int exchangePacket(MqttMessage packet) throws IOException {
    sendBytes(encodePacket(packet));
    return receiveReasonCode();
  }

  /** Encodes {@code packet}. The codec uses MQTT 5 only after {@link #connect}. */
  byte[] encodePacket(MqttMessage packet) {
    codec.writeOutbound(packet);
    ByteBuf encoded = codec.readOutbound();
    try {
      return ByteBufUtil.getBytes(encoded);
    } finally {
      encoded.release();
    }
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Returns the next packet. The caller must release a PUBLISH. */
  MqttMessage receivePacket() throws IOException {
    while (codec.inboundMessages().isEmpty()) {
      int byteCount = socket.getInputStream().read(readBuffer);
      if (byteCount < 0) {
        throw new EOFException("the broker closed the connection without a DISCONNECT");
      }
      codec.writeInbound(Unpooled.copiedBuffer(readBuffer, 0, byteCount));
    }
    MqttMessage packet = codec.readInbound();
    if (packet.decoderResult().isFailure()) {
      throw new IOException("malformed packet: " + packet.decoderResult());
    }
    return packet;
  }

  /** Returns the reason code of the next acknowledgment or DISCONNECT; a SUBACK's highest. */
  int receiveReasonCode() throws IOException {
    MqttMessage packet = receivePacket();
    if (packet.payload() instanceof MqttSubAckPayload payload) {
      return Collections.max(payload.reasonCodes());
    }
    return Byte.toUnsignedInt(
        switch (packet.variableHeader()) {
          case MqttConnAckVariableHeader header -> header.connectReturnCode().byteValue();
          case MqttPubReplyMessageVariableHeader header -> header.reasonCode();
          case MqttReasonCodeAndPropertiesVariableHeader header -> header.reasonCode();
          case null, default -> throw new IOException("unexpected " + packet.fixedHeader());
        });
  }

  /** Closes the socket with a reset, so that its port is free at once. */
  void resetConnection() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  @Override
  public void close() throws IOException {
    socket.close();
    codec.finishAndReleaseAll();
  }
}
