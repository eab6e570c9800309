package io.onelog.mqtt;

import static io.netty.handler.codec.mqtt.MqttProperties.ASSIGNED_CLIENT_IDENTIFIER;
import static io.netty.handler.codec.mqtt.MqttProperties.MAXIMUM_PACKET_SIZE;
import static io.netty.handler.codec.mqtt.MqttProperties.RECEIVE_MAXIMUM;
import static io.netty.handler.codec.mqtt.MqttProperties.SERVER_KEEP_ALIVE;
import static io.netty.handler.codec.mqtt.MqttProperties.SESSION_EXPIRY_INTERVAL;
import static io.netty.handler.codec.mqtt.MqttProperties.TOPIC_ALIAS_MAXIMUM;
import static io.onelog.mqtt.codec.NettyCodec.createConnect;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.session.ClientState;
import io.onelog.session.CloseReason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldAdvertiseLimitsAndServerChoicesInConnAck() {
    TestClient client =
        fixture.connect(
            MQTT_5,
            createConnect(MQTT_5, "")
                .properties(TestClient.createProperties(SESSION_EXPIRY_INTERVAL, -1))
                .build());

    String clientId = fixture.getSession().options.clientId();
    assertThat(clientId).isNotEmpty();
    assertThat(
            ((MqttConnAckMessage) client.packets.getFirst())
                .variableHeader()
                .properties()
                .listAll())
        .extracting(property -> property.propertyId(), property -> property.value())
        .containsExactlyInAnyOrder(
            tuple(RECEIVE_MAXIMUM, GatewayFixture.RECEIVE_MAXIMUM),
            tuple(MAXIMUM_PACKET_SIZE, 2000),
            tuple(TOPIC_ALIAS_MAXIMUM, 2),
            tuple(ASSIGNED_CLIENT_IDENTIFIER, clientId),
            tuple(SERVER_KEEP_ALIVE, 600),
            tuple(SESSION_EXPIRY_INTERVAL, 3600));
  }

  @Test
  void shouldAnswerPipelinedPacketsOnlyAfterConnAck() {
    TestClient client = fixture.sendConnect(MQTT_3_1_1, "d42");
    client.send(MqttMessage.PINGREQ);
    assertThat(client.takeEvents()).isEmpty();

    fixture.getSession().accept();

    assertThat(client.takeEvents()).containsExactly("CONNACK", "PINGRESP");
  }

  @ParameterizedTest
  @CsvSource({
    "e0 00, disconnect will=false expiry=-1",
    "e0 01 04, disconnect will=true expiry=-1",
    "e0 07 00 05 11 00000009, disconnect will=false expiry=9",
    "00, disconnect will=true expiry=-1"
  })
  void shouldDiscardWillOnlyAfterNormalDisconnect(String packet, String expectedCall) {
    fixture.connectDurably(MQTT_5).sendHex(packet);

    assertThat(fixture.getSession().calls).containsExactly(expectedCall);
  }

  @Test
  void shouldPassWillToSessionAndPublishItWhenSocketCloses() {
    MqttMessage connect =
        createConnect(MQTT_3_1_1, "d42")
            .willFlag(true)
            .willTopic("status")
            .willMessage(new byte[] {1})
            .build();

    fixture.connect(MQTT_3_1_1, connect).closeSocket();

    assertThat(fixture.getSession().options.will().message().topic()).isEqualTo("status");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @Test
  void shouldCloseAfterOneAndAHalfKeepAliveIntervals() {
    TestClient client = fixture.connect(MQTT_5, createConnect(MQTT_5, "d42").keepAlive(4).build());
    fixture.advanceSeconds(5);
    client.send(MqttMessage.PINGREQ);
    fixture.advanceSeconds(5);
    assertThat(client.takeEvents()).containsExactly("PINGRESP");

    fixture.advanceSeconds(2);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8D", "closed");
  }

  @Test
  void shouldCloseSocketThatNeverCompletesConnect() {
    TestClient client = fixture.openSocket(MQTT_5);
    client.sendHex("10 7f");
    fixture.advanceSeconds(9);
    client.sendHex("00");
    assertThat(client.takeEvents()).isEmpty();

    fixture.advanceSeconds(2);

    assertThat(client.takeEvents()).containsExactly("closed");
  }

  @ParameterizedTest
  @EnumSource(ProtocolVersion.class)
  void shouldCloseWithoutConnAckWhileSessionShardIsUnavailable(ProtocolVersion version) {
    TestClient client = fixture.sendConnect(version, "d42");

    fixture.advanceSeconds(31);

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @Test
  void shouldAdmitConnectsInOrderAndSkipClientsThatLeft() {
    List<TestClient> clients =
        IntStream.range(0, 5).mapToObj(index -> fixture.sendConnect(MQTT_5, "d" + index)).toList();
    assertThat(clients.get(4).takeEvents()).containsExactly("closed");
    assertThat(fixture.sessions).hasSize(2);

    clients.get(2).closeSocket();
    fixture.sessions.getFirst().accept();
    fixture.settleNetwork();

    assertThat(fixture.sessions)
        .extracting(session -> session.options.clientId())
        .containsExactly("d0", "d1", "d3");
  }

  @Test
  void shouldCloseSocketsAboveConnectionLimit() {
    List<TestClient> clients =
        IntStream.range(0, GatewayFixture.MAX_CONNECTIONS)
            .mapToObj(index -> fixture.connect(MQTT_5))
            .toList();
    assertThat(fixture.openSocket(MQTT_5).takeEvents()).containsExactly("closed");

    clients.getFirst().closeSocket();

    assertThat(fixture.openSocket(MQTT_5).takeEvents()).isEmpty();
  }

  @Test
  void shouldNotReportClientAsWaitingWhoseCloseArrivedDuringShortPause() {
    TestClient client = fixture.openSocket(MQTT_5);
    fixture.process.pause();
    client.send(createConnect(MQTT_5, "d42").build());
    client.closeSocket();

    fixture.process.resume();
    fixture.settleNetwork();

    assertThat(fixture.getSession().initialClientState).isEqualTo(ClientState.UNDETERMINED);
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @Test
  void shouldPublishForClosedClientsOfOneClientIdInArrivalOrder() {
    List<String> topics = List.of("a", "b", "c");
    for (String topic : topics) {
      TestClient client = fixture.sendConnect(MQTT_5, "d42");
      client.send(TestClient.createPublish(topic, 0, 0).build());
      client.closeSocket();
    }

    for (int count = 1; count <= topics.size(); count++) {
      assertThat(fixture.sessions).hasSize(count);
      assertThat(fixture.getSession().listener.pollClientState()).isEqualTo(ClientState.CLOSED);
      fixture.getSession().accept();
      fixture.settleNetwork();
    }

    assertThat(fixture.publisher.getTopics()).isEqualTo(topics);
  }

  @Test
  void shouldHandleReceivedPublishesBeforeReportingTakeover() {
    TestClient client = fixture.connect(MQTT_5);
    FakeSession session = fixture.getSession();
    session.arePublishesHeld = true;
    client.send(TestClient.createPublish("a", 0, 0).build());
    session.listener.onClosed(CloseReason.TAKEN_OVER);
    assertThat(fixture.publisher.writes).isEmpty();

    session.arePublishesHeld = false;
    session.listener.onPublishesResumed();

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8E", "closed");
    assertThat(session.listener.watchPendingWork().hasPublishes()).isTrue();
    fixture.publisher.writes.getFirst().commit();
    assertThat(session.listener.watchPendingWork().hasPublishes()).isFalse();
  }

  @Test
  void shouldReportTakeover() {
    TestClient client = fixture.connect(MQTT_5);

    fixture.getSession().listener.onClosed(CloseReason.TAKEN_OVER);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8E", "closed");
  }

  @Test
  void shouldDiscardEveryUnansweredConnectAfterPauseAndKeepEstablishedConnections() {
    TestClient established =
        fixture.connect(MQTT_5, createConnect(MQTT_5, "established").keepAlive(2).build());
    TestClient waiting = fixture.sendConnect(MQTT_5, "waiting");
    TestClient accepted = fixture.openSocket(MQTT_5);
    fixture.process.pause();
    accepted.send(createConnect(MQTT_5, "accepted").build());
    List<TestClient> backlog =
        List.of(fixture.sendConnect(MQTT_5, "backlog1"), fixture.sendConnect(MQTT_5, "backlog2"));
    fixture.advanceSeconds(20);

    fixture.process.resume();

    assertThat(waiting.takeEvents()).containsExactly("closed");
    assertThat(accepted.takeEvents()).containsExactly("closed");
    assertThat(backlog).allSatisfy(client -> assertThat(client.takeEvents()).contains("closed"));
    assertThat(established.takeEvents()).isEmpty();
    fixture.sendConnect(MQTT_5, "later");
    assertThat(fixture.sessions)
        .extracting(session -> session.options.clientId())
        .containsExactly("established", "waiting", "later");
  }

  @Test
  void shouldDiscardUnansweredConnectsWhenNodeIsDeclaredDead() {
    TestClient established = fixture.connect(MQTT_5);
    List<TestClient> waiting =
        IntStream.range(0, 3).mapToObj(index -> fixture.sendConnect(MQTT_5, "d" + index)).toList();

    fixture.metadata.publish(
        new ClusterMetadataBuilder()
            .addNodes(1)
            .updateNode(0, node -> node.withAlive(false))
            .build());

    assertThat(waiting)
        .allSatisfy(client -> assertThat(client.takeEvents()).containsExactly("closed"));
    assertThat(established.takeEvents()).isEmpty();
    assertThat(fixture.sessions).hasSize(3);
  }

  @Test
  void shouldAcceptConnectOnlyBehindProxyHeader() {
    GatewayFixture proxied =
        new GatewayFixture(
            GatewayFixture.CONFIG.withFeatures(new MqttConfig.Features(true, true, List.of())));
    assertThat(proxied.sendConnect(MQTT_5, "direct").takeEvents()).containsExactly("closed");

    TestClient client = proxied.openSocket(MQTT_5);
    client.send(UTF_8.encode("PROXY TCP4 192.0.2.1 192.0.2.2 40000 1883\r\n"));
    client.send(createConnect(MQTT_5, "d42").build());
    proxied.getSession().accept();

    assertThat(client.takeEvents()).containsExactly("CONNACK");
  }
}
