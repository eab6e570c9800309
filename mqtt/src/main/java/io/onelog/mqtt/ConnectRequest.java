package io.onelog.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.mqtt.codec.ConnAckPacket;
import io.onelog.mqtt.codec.ConnectPacket;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.ConnectOptions;
import io.onelog.session.InFlightLimits;
import io.onelog.session.Login;
import io.onelog.session.SessionInfo;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/** A CONNECT that the server's policy allows, with the values that the server has chosen for it. */
record ConnectRequest(
    ConnectPacket packet, String clientId, int keepAliveSeconds, int qos2Maximum) {
  /** The heap cost of a decoded user property, whose encoding can be as short as 5 bytes. */
  private static final int USER_PROPERTY_OVERHEAD_BYTES = 128;

  /**
   * Applies the server's policy to {@code packet}.
   *
   * @throws ProtocolViolationException with the reason for which the connection is refused
   */
  static ConnectRequest negotiate(
      ProtocolVersion version,
      ConnectPacket packet,
      MqttConfig.ClientLimits limits,
      RandomGenerator random) {
    boolean isVersion5 = version == ProtocolVersion.MQTT_5;
    if (packet.authenticationMethod() != null) {
      throw new ProtocolViolationException(
          ReasonCode.BAD_AUTHENTICATION_METHOD, "enhanced authentication is not supported");
    }

    if (packet.clientId().isEmpty() && version == ProtocolVersion.MQTT_3_1) {
      throw new ProtocolViolationException(
          ReasonCode.CLIENT_IDENTIFIER_NOT_VALID, "MQTT 3.1 needs a client id");
    }
    if (packet.clientId().isEmpty() && !isVersion5 && !packet.cleanStart()) {
      throw new ProtocolViolationException(
          ReasonCode.CLIENT_IDENTIFIER_NOT_VALID, "a persistent session needs a client id");
    }
    if (packet.clientId().getBytes(UTF_8).length > limits.maxClientIdBytes()) {
      throw new ProtocolViolationException(
          ReasonCode.CLIENT_IDENTIFIER_NOT_VALID,
          "client id exceeds maxClientIdBytes=" + limits.maxClientIdBytes());
    }
    int keepAliveSeconds = packet.keepAliveSeconds();
    if (isVersion5 && (keepAliveSeconds == 0 || keepAliveSeconds > limits.maxKeepAliveSeconds())) {
      keepAliveSeconds = limits.maxKeepAliveSeconds();
    }
    String clientId = packet.clientId().isEmpty() ? generateClientId(random) : packet.clientId();
    int qos2Maximum = isVersion5 ? packet.receiveMaximum() : limits.qos2SendMaximum();
    return new ConnectRequest(packet, clientId, keepAliveSeconds, qos2Maximum);
  }

  /** Estimates the heap that this request holds, which was decoded from {@code packetBytes}. */
  int estimateMemoryBytes(int packetBytes) {
    int propertyCount =
        packet.will() == null ? 0 : packet.will().message().properties().userProperties().size();
    return packetBytes + propertyCount * USER_PROPERTY_OVERHEAD_BYTES;
  }

  ConnectOptions toSessionOptions(Login login) {
    return new ConnectOptions(
        clientId,
        packet.cleanStart(),
        packet.sessionExpirySeconds(),
        packet.will(),
        new InFlightLimits(packet.receiveMaximum(), qos2Maximum),
        login);
  }

  ConnAckPacket createConnAck(SessionInfo session, MqttConfig.ClientLimits limits) {
    return new ConnAckPacket(
        session.sessionPresent(),
        limits.receiveMaximum(),
        limits.maxPacketBytes(),
        limits.topicAliasMaximum(),
        packet.clientId().isEmpty() ? clientId : null,
        keepAliveSeconds == packet.keepAliveSeconds()
            ? OptionalInt.empty()
            : OptionalInt.of(keepAliveSeconds),
        session.expirySeconds() == packet.sessionExpirySeconds()
            ? OptionalLong.empty()
            : OptionalLong.of(session.expirySeconds()));
  }

  private static String generateClientId(RandomGenerator random) {
    HexFormat hex = HexFormat.of();
    return "onelog-" + hex.toHexDigits(random.nextLong()) + hex.toHexDigits(random.nextLong());
  }
}
