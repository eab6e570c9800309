package io.onelog.mqtt.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The client side of the wire format, from Netty, as an independent check of the server side. */
public final class NettyCodec {
  private static final int MAX_PACKET_BYTES = 16 << 20;

  private final EmbeddedChannel channel =
      new EmbeddedChannel(MqttEncoder.INSTANCE, new MqttDecoder(MAX_PACKET_BYTES));

  public NettyCodec(ProtocolVersion version) {
    channel.config().setAllocator(new UnpooledByteBufAllocator(false));
    // Netty takes the channel's protocol version from the CONNECT that it encodes.
    encode(createConnect(version, "client").build());
  }

  /** Returns a builder for a CONNECT with a clean start and no keep-alive. */
  public static MqttMessageBuilders.ConnectBuilder createConnect(
      ProtocolVersion version, String clientId) {
    return MqttMessageBuilders.connect()
        .protocolVersion(
            switch (version) {
              case MQTT_3_1 -> MqttVersion.MQTT_3_1;
              case MQTT_3_1_1 -> MqttVersion.MQTT_3_1_1;
              case MQTT_5 -> MqttVersion.MQTT_5;
            })
        .clientId(clientId)
        .cleanSession(true);
  }

  public ByteBuffer encode(MqttMessage message) {
    channel.writeOutbound(message);
    ByteBuf encoded = channel.readOutbound();
    return ByteBuffer.wrap(ByteBufUtil.getBytes(encoded));
  }

  /** Consumes {@code bytes} and returns the packets that they complete. */
  public List<MqttMessage> decode(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(copy);
    channel.writeInbound(Unpooled.wrappedBuffer(copy));
    List<MqttMessage> messages = new ArrayList<>();
    for (MqttMessage next = channel.readInbound(); next != null; next = channel.readInbound()) {
      if (next.decoderResult().isFailure()) {
        throw new AssertionError("Netty rejected a packet", next.decoderResult().cause());
      }
      messages.add(next);
    }
    return messages;
  }
}
