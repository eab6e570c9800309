package io.onelog.bench.device;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.onelog.bench.security.DeviceSecrets;
import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.RunPlan;
import java.nio.charset.StandardCharsets;

/** Creates and inspects packets in the object model of Netty's MQTT codec. */
final class MqttPackets {
  /** Above every publish window, so that it never collides with a reading's packet id. */
  static final int SUBSCRIBE_PACKET_ID = 65_535;

  private static final int SESSION_EXPIRY_SECONDS = 3_600;
  private static final int FIRST_FAILURE_CODE = 0x80;

  private MqttPackets() {}

  /** Creates a CONNECT that resumes the session or, if not {@code persistent}, deletes it. */
  static MqttMessage createConnect(RunPlan plan, int device, boolean persistent) {
    boolean mqtt5 = plan.workload().usesMqtt5(device);
    MqttProperties properties = new MqttProperties();
    if (mqtt5 && persistent) {
      properties.add(
          new MqttProperties.IntegerProperty(
              MqttProperties.SESSION_EXPIRY_INTERVAL, SESSION_EXPIRY_SECONDS));
    }
    MqttMessageBuilders.ConnectBuilder builder = MqttMessageBuilders.connect();
    if (persistent && plan.workload().reconnectStorm()) {
      builder
          .willFlag(true)
          .willQoS(MqttQoS.AT_LEAST_ONCE)
          .willTopic("devices/" + plan.getDeviceId(device) + "/status")
          .willMessage("offline".getBytes(StandardCharsets.US_ASCII));
    }
    Credentials.User login = DeviceSecrets.createLogin(plan, device);
    if (login != null) {
      builder.username(login.name()).password(login.password().getBytes(StandardCharsets.UTF_8));
    }
    return builder
        .protocolVersion(mqtt5 ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1)
        .clientId(plan.getDeviceId(device))
        .cleanSession(!persistent)
        .keepAlive(plan.workload().keepAliveSeconds())
        .properties(properties)
        .build();
  }

  /** Subscribes at the device's own QoS, but at least at QoS 1: no command may be lost. */
  static MqttMessage createCommandSubscribe(RunPlan plan, int device) {
    return createSubscribe(
        plan.getCommandTopic(device), Math.max(1, plan.workload().getQos(device)));
  }

  static MqttMessage createSubscribe(String filter, int qos) {
    return MqttMessageBuilders.subscribe()
        .messageId(SUBSCRIBE_PACKET_ID)
        .addSubscription(MqttQoS.valueOf(qos), filter)
        .build();
  }

  static MqttMessage createPublish(
      String topic, int qos, int packetId, boolean dup, byte[] payload) {
    return new MqttPublishMessage(
        new MqttFixedHeader(MqttMessageType.PUBLISH, dup, MqttQoS.valueOf(qos), false, 0),
        new MqttPublishVariableHeader(topic, packetId),
        Unpooled.wrappedBuffer(payload));
  }

  /** Creates a successful PUBACK, PUBREC, PUBREL or PUBCOMP. */
  static MqttMessage createReply(MqttMessageType type, int packetId) {
    MqttQoS flags = type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
    return new MqttMessage(
        new MqttFixedHeader(type, false, flags, false, 0),
        MqttMessageIdVariableHeader.from(packetId));
  }

  static int getPacketId(MqttMessage reply) {
    return ((MqttMessageIdVariableHeader) reply.variableHeader()).messageId();
  }

  /** Returns the reason code of a PUBACK, PUBREC, PUBREL or PUBCOMP; 0 in MQTT 3.1.1. */
  static int getReasonCode(MqttMessage reply) {
    return reply.variableHeader() instanceof MqttPubReplyMessageVariableHeader header
        ? Byte.toUnsignedInt(header.reasonCode())
        : 0;
  }

  static boolean isFailure(int reasonCode) {
    return reasonCode >= FIRST_FAILURE_CODE;
  }

  static int getIntegerProperty(MqttProperties properties, int propertyId, int defaultValue) {
    return properties.getProperty(propertyId) instanceof MqttProperties.IntegerProperty property
        ? property.value()
        : defaultValue;
  }
}
