package io.onelog.mqtt;

import static io.netty.handler.codec.mqtt.MqttProperties.MAXIMUM_PACKET_SIZE;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DeliveryTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @EnumSource
  void shouldRelayEachStepOfEachQos(ProtocolVersion version) {
    TestClient client = fixture.connect(version);
    FakeSession session = fixture.getSession();
    for (int qos = 0; qos <= 2; qos++) {
      session.deliver(qos, qos, 10);
    }
    client.sendAcknowledgment(PacketType.PUBACK, 1);
    client.sendAcknowledgment(PacketType.PUBREC, 2);
    assertThat(client.takeEvents()).containsExactly("PUBLISH 0", "PUBLISH 1", "PUBLISH 2");

    session.listener.onRelease(2);
    assertThat(client.takeEvents()).containsExactly("PUBREL 2");

    client.sendAcknowledgment(PacketType.PUBCOMP, 2);
    assertThat(session.calls).containsExactly("acknowledge 1", "markReceived 2", "complete 2");
  }

  @Test
  void shouldReportNegativePubRec() {
    fixture.connect(MQTT_5).sendHex("50 03 0002 80");

    assertThat(fixture.getSession().calls).containsExactly("reject 2 qos=2 code=128");
  }

  @Test
  void shouldDiscardDeliveryAboveClientMaximumPacketSize() {
    TestClient client = connectWithMaximumPacketSize(100);
    int headerBytes = 14;

    fixture.getSession().deliver(1, 1, 101 - headerBytes);
    fixture.getSession().deliver(2, 1, 100 - headerBytes);

    assertThat(client.takeEvents()).containsExactly("PUBLISH 2");
    assertThat(fixture.getSession().calls).containsExactly("discard 1");
    assertThat(fixture.getCount("packets.discarded")).isOne();
  }

  @Test
  void shouldReleaseOversizedQos2DeliveryThatEarlierConnectionMayHaveSent() {
    TestClient client = connectWithMaximumPacketSize(100);

    fixture.getSession().deliver(1, 2, 200, true);
    fixture.getSession().deliver(2, 1, 200, true);
    fixture.getSession().deliver(3, 2, 200, false);

    assertThat(client.takeEvents()).isEmpty();
    assertThat(fixture.getSession().calls).containsExactly("discard 1", "discard 2", "discard 3");
  }

  @ParameterizedTest
  @CsvSource({"MQTT_5, 'SUBACK [2, 151]'", "MQTT_3_1_1, 'SUBACK [2, 128]'"})
  void shouldSendSubAckAfterCommitAndBeforeLaterPublishes(ProtocolVersion version, String subAck) {
    TestClient client = fixture.connect(version);
    client.send(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.EXACTLY_ONCE, "devices/+/commands/#")
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "refused")
            .build());
    client.publish("a", 0, 0);
    assertThat(client.takeEvents()).isEmpty();
    assertThat(fixture.publisher.writes).isEmpty();

    fixture.getSession().completeRequest();

    assertThat(client.takeEvents()).containsExactly(subAck);
    assertThat(fixture.publisher.getTopics()).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"MQTT_5, 'UNSUBACK [0, 17]'", "MQTT_3_1_1, 'UNSUBACK []'"})
  void shouldSendUnsubAckAfterCommit(ProtocolVersion version, String unsubAck) {
    TestClient client = fixture.connect(version);
    client.send(
        MqttMessageBuilders.unsubscribe()
            .messageId(1)
            .addTopicFilter("a")
            .addTopicFilter("unknown")
            .build());
    assertThat(client.takeEvents()).isEmpty();

    fixture.getSession().completeRequest();

    assertThat(client.takeEvents()).containsExactly(unsubAck);
  }

  @Test
  void shouldCloseWhenSubscriptionIsNotCommittedWithinHoldTimeout() {
    TestClient client = fixture.connect(MQTT_3_1_1);
    client.sendHex("82 06 0001 0001 61 00");

    fixture.advanceSeconds(31);

    assertThat(client.takeEvents()).containsExactly("closed");
  }

  private TestClient connectWithMaximumPacketSize(int sizeBytes) {
    return fixture.connect(
        MQTT_5,
        NettyCodec.createConnect(MQTT_5, "d42")
            .properties(TestClient.createProperties(MAXIMUM_PACKET_SIZE, sizeBytes))
            .build());
  }

  @ParameterizedTest
  @CsvSource({"MQTT_5, 'SUBACK [128, 1, 128]'", "MQTT_3_1_1, 'SUBACK [128, 1, 128]'"})
  void shouldRefuseConfiguredFilters(ProtocolVersion version, String subAck) {
    TestClient client = fixture.connect(version);

    client.send(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.EXACTLY_ONCE, "forbidden")
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "allowed")
            .addSubscription(MqttQoS.AT_MOST_ONCE, "$share/g/forbidden")
            .build());
    fixture.getSession().completeRequest();

    assertThat(client.takeEvents()).containsExactly(subAck);
  }

  @ParameterizedTest
  @CsvSource({
    "0, first second first second",
    "1, first=1 second =1 second",
    "9, first=1 second=2 =1 =2"
  })
  void shouldUseTopicAliasesUpToClientMaximum(int aliasMaximum, String expected) {
    TestClient client =
        fixture.connect(
            MQTT_5,
            NettyCodec.createConnect(MQTT_5, "d42")
                .properties(
                    TestClient.createProperties(
                        MqttProperties.TOPIC_ALIAS_MAXIMUM, aliasMaximum, MAXIMUM_PACKET_SIZE, 100))
                .build());

    fixture.getSession().deliver("oversized", 100);
    List.of("first", "second", "first", "second")
        .forEach(topic -> fixture.getSession().deliver(topic, 1));
    client.takeEvents();

    assertThat(client.packets.stream().skip(1).map(DeliveryTest::describeTopic))
        .containsExactly(expected.split(" ", -1));
  }

  private static String describeTopic(Object packet) {
    MqttPublishVariableHeader header = ((MqttPublishMessage) packet).variableHeader();
    MqttProperties.MqttProperty<?> alias =
        header.properties().getProperty(MqttProperties.TOPIC_ALIAS);
    return header.topicName() + (alias == null ? "" : "=" + alias.value());
  }
}
