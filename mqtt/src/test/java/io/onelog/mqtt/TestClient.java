package io.onelog.mqtt;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A client on the simulated network. Each of its methods lets the network settle. */
final class TestClient implements ConnectionHandler {
  final Connection socket;
  final NettyCodec codec;
  final List<MqttMessage> packets = new ArrayList<>();
  private final Runnable settleNetwork;
  final List<String> events = new ArrayList<>();

  TestClient(Connection socket, ProtocolVersion version, Runnable settleNetwork) {
    this.socket = socket;
    this.codec = new NettyCodec(version);
    this.settleNetwork = settleNetwork;
  }

  /** Builds properties from alternating ids and integer values. */
  static MqttProperties createProperties(int... idsAndValues) {
    MqttProperties properties = new MqttProperties();
    for (int i = 0; i < idsAndValues.length; i += 2) {
      properties.add(new MqttProperties.IntegerProperty(idsAndValues[i], idsAndValues[i + 1]));
    }
    return properties;
  }

  static MqttMessageBuilders.PublishBuilder createPublish(String topic, int qos, int packetId) {
    return MqttMessageBuilders.publish()
        .topicName(topic)
        .qos(MqttQoS.valueOf(qos))
        .messageId(packetId)
        .payload(Unpooled.wrappedBuffer(new byte[100]));
  }

  void send(MqttMessage packet) {
    send(codec.encode(packet));
  }

  void send(ByteBuffer bytes) {
    socket.write(bytes);
    settleNetwork.run();
  }

  void sendHex(String hex) {
    send(ByteBuffer.wrap(HexFormat.of().parseHex(hex.replace(" ", ""))));
  }

  void publish(String topic, int qos, int packetId) {
    send(createPublish(topic, qos, packetId).build());
  }

  void sendAcknowledgment(PacketType type, int packetId) {
    sendHex("%02x 02 %04x".formatted(type.getHeaderByte(), packetId));
  }

  void closeSocket() {
    socket.close();
    settleNetwork.run();
  }

  /** Returns the packets received since the last call, such as "PUBACK 7", and then "closed". */
  List<String> takeEvents() {
    settleNetwork.run();
    List<String> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  @Override
  public void onData(ByteBuffer data) {
    for (MqttMessage packet : codec.decode(data)) {
      packets.add(packet);
      events.add(packet.fixedHeader().messageType() + describe(packet));
    }
  }

  @Override
  public void onClosed() {
    events.add("closed");
  }

  private static String describe(MqttMessage packet) {
    return switch (packet) {
      case MqttConnAckMessage connAck ->
          describeReason(connAck.variableHeader().connectReturnCode().byteValue())
              + (connAck.variableHeader().isSessionPresent() ? " present" : "");
      case MqttPublishMessage publish -> " " + Math.max(0, publish.variableHeader().packetId());
      case MqttSubAckMessage subAck -> " " + subAck.payload().reasonCodes();
      case MqttUnsubAckMessage unsubAck -> " " + unsubAck.payload().unsubscribeReasonCodes();
      default -> describeHeader(packet.variableHeader());
    };
  }

  private static String describeHeader(Object header) {
    return switch (header) {
      case MqttPubReplyMessageVariableHeader reply ->
          " " + reply.messageId() + describeReason(reply.reasonCode());
      case MqttMessageIdVariableHeader reply -> " " + reply.messageId();
      case MqttReasonCodeAndPropertiesVariableHeader reason -> describeReason(reason.reasonCode());
      case null, default -> "";
    };
  }

  private static String describeReason(byte reason) {
    return reason == 0 ? "" : " 0x%02X".formatted(reason);
  }
}
