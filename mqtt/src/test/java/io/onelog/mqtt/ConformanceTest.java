package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.PacketEncoder;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.stream.client.PublishOutcome;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The statements of docs/reference/mqtt-conformance.md that no test of a feature covers. */
class ConformanceTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldKeepByteOrderMarkInTopic() {
    fixture.connect(MQTT_5).sendHex("30 07 0004 61efbbbf 00");

    assertThat(fixture.publisher.getTopics()).containsExactly("a\uFEFF");
  }

  @ParameterizedTest
  @EnumSource
  void shouldAcceptEveryClientIdThatServersMustAllow(ProtocolVersion version) {
    GatewayFixture defaults = new GatewayFixture(MqttConfig.DEFAULT);
    List<String> clientIds =
        List.of("0", "0123456789abcdefghijklm", "nopqrstuvwxyzABCDEFGHIJ", "KLMNOPQRSTUVWXYZ");

    clientIds.forEach(
        clientId -> defaults.connect(version, NettyCodec.createConnect(version, clientId).build()));

    assertThat(defaults.sessions).map(session -> session.options.clientId()).isEqualTo(clientIds);
  }

  @ParameterizedTest
  @EnumSource(names = {"MQTT_3_1_1", "MQTT_5"})
  void shouldAssignDistinctClientIds(ProtocolVersion version) {
    fixture.sendConnect(version, "");
    fixture.sendConnect(version, "");

    assertThat(fixture.sessions)
        .map(session -> session.options.clientId())
        .hasSize(2)
        .doesNotHaveDuplicates()
        .doesNotContain("");
  }

  @Test
  void shouldIgnorePacketsAfterRefusedConnect() {
    TestClient client = fixture.openSocket(MQTT_3_1_1);

    client.sendHex("10 0c 0004 4d515454 04 00 0000 0000 30 03 0001 61");

    assertThat(client.takeEvents()).containsExactly("CONNACK 0x02", "closed");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @Test
  void shouldLeaveOutReasonStringAboveMaximumPacketSize() {
    TestClient client =
        fixture.connect(
            MQTT_5,
            NettyCodec.createConnect(MQTT_5, "d42")
                .properties(TestClient.createProperties(MqttProperties.MAXIMUM_PACKET_SIZE, 20))
                .build());

    client.sendHex("30 04 0001 23 00");

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x90", "closed");
    assertThat(client.packets.getLast().fixedHeader().remainingLength()).isEqualTo(2);
  }

  @Test
  void shouldSendNoPropertiesInAcknowledgments() {
    PacketEncoder encoder = new PacketEncoder();

    assertThat(
            encoder.encodeAcknowledgment(MQTT_5, PacketType.PUBREC, 7, ReasonCode.QUOTA_EXCEEDED))
        .isEqualTo(parseHex("5003000797"));
    assertThat(encoder.encodeAcknowledgment(MQTT_5, PacketType.PUBREL, 7, ReasonCode.SUCCESS))
        .isEqualTo(parseHex("62020007"));
    assertThat(encoder.encodeSubAck(MQTT_5, 7, List.of(ReasonCode.SUCCESS)))
        .isEqualTo(parseHex("900400070000"));
    assertThat(encoder.encodeUnsubAck(MQTT_5, 7, List.of(ReasonCode.SUCCESS)))
        .isEqualTo(parseHex("b00400070000"));
  }

  @ParameterizedTest
  @EnumSource
  void shouldAcknowledgeSubscribeAndUnsubscribeWithTheirPacketIds(ProtocolVersion version) {
    TestClient client = fixture.connect(version);

    client.send(
        MqttMessageBuilders.subscribe()
            .messageId(300)
            .addSubscription(MqttQoS.AT_MOST_ONCE, "a")
            .build());
    fixture.getSession().completeRequest();
    client.send(MqttMessageBuilders.unsubscribe().messageId(400).addTopicFilter("unknown").build());
    fixture.getSession().completeRequest();
    client.takeEvents();

    assertThat(client.packets.subList(1, 3))
        .map(packet -> ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId())
        .containsExactly(300, 400);
  }

  @Test
  void shouldForgetTopicAliasesWithConnection() {
    fixture.connectDurably(MQTT_5).sendHex("30 07 0001 61 03 230001");
    TestClient client = fixture.connectDurably(MQTT_5);

    client.sendHex("30 06 0000 03 230001");

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x82", "closed");
  }

  @ParameterizedTest
  @CsvSource({"1, PUBACK 7", "2, PUBREC 7"})
  void shouldTreatFinishedPacketIdAsNewMessage(int qos, String acknowledgment) {
    TestClient client = fixture.connect(MQTT_5);

    for (int round = 0; round < 2; round++) {
      client.publish("a", qos, 7);
      fixture.publisher.writes.get(round).complete(PublishOutcome.COMMITTED);
      assertThat(client.takeEvents()).containsExactly(acknowledgment);
      if (qos == 2) {
        client.sendAcknowledgment(PacketType.PUBREL, 7);
        assertThat(client.takeEvents()).containsExactly("PUBCOMP 7");
      }
    }
  }

  private static ByteBuffer parseHex(String hex) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(hex));
  }

  @Test
  void shouldTreatRefusedPacketIdAsNewMessage() {
    TestClient client = fixture.connect(MQTT_5);
    fixture.publisher.maxPayloadBytes = 0;
    client.publish("a", 2, 7);
    assertThat(client.takeEvents()).containsExactly("PUBREC 7 0x97");

    fixture.publisher.maxPayloadBytes = Integer.MAX_VALUE;
    client.publish("a", 2, 7);

    assertThat(fixture.publisher.getTopics()).containsExactly("a");
  }
}
