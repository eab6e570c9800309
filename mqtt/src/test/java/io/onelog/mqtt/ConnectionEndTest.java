package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.session.CloseReason;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the packets that a gateway has read when their connection ends. */
class ConnectionEndTest {
  private static final String DISCONNECT = "e0 00";
  private static final String PUBLISH_TO_WILDCARD = "30 04 00 01 23 00";

  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldHandleRestOfSocketReadBeforeReportingTakeover() {
    fixture.simulator.getNetwork().setWindowBytes(1 << 20);
    TestClient client = fixture.connect(MQTT_5);
    int publishCount = 1500;
    ByteBuffer publish =
        client.codec.encode(
            TestClient.createPublish("a", 0, 0).payload(Unpooled.EMPTY_BUFFER).build());
    ByteBuffer burst = ByteBuffer.allocate(publishCount * publish.remaining());
    while (burst.hasRemaining()) {
      burst.put(publish.duplicate());
    }
    fixture.publisher.onNextPublish = () -> fixture.process.execute(this::reportTakeover);

    // The whole burst has reached the host before the gateway reads any of it.
    fixture.process.pause();
    client.send(burst.flip());
    fixture.process.resume();
    for (int count = 0; count < 20; count++) {
      fixture.publisher.commitAll();
      fixture.settleNetwork();
    }

    assertThat(fixture.publisher.writes.size()).isEqualTo(publishCount);
    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8E", "closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStoreNoPublishBehindSubscribeThatTakeoverInterrupts(boolean isSubscribeDeferred) {
    TestClient client = fixture.connectDurably(MQTT_5);
    FakeSession session = fixture.getSession();
    session.arePublishesHeld = isSubscribeDeferred;
    client.publish("earlier", 0, 0);
    sendSubscribe(client);
    client.publish("request", 1, 2);
    client.publish("later", 0, 0);

    reportTakeover();
    session.arePublishesHeld = false;
    session.listener.onPublishesResumed();
    fixture.settleNetwork();

    assertThat(fixture.publisher.getTopics()).containsExactly("earlier");
  }

  @Test
  void shouldStorePublishBehindSubscribeOfSessionThatTakeoverEnds() {
    TestClient client = fixture.connect(MQTT_5);
    sendSubscribe(client);
    client.publish("a", 0, 0);

    reportTakeover();

    assertThat(fixture.publisher.getTopics()).containsExactly("a");
  }

  @Test
  void shouldNotLetQos0OvertakeQos2PublishThatTakeoverSkips() {
    TestClient client = fixture.connectDurably(MQTT_5);
    client.publish("a/1", 2, 1);
    client.publish("a/2", 0, 0);
    client.publish("b", 0, 0);

    reportTakeover();

    assertThat(fixture.publisher.getTopics()).containsExactly("b");
  }

  @Test
  void shouldNotLetQos0OvertakePublishThatReleaseSkips() {
    TestClient client = fixture.connectDurably(MQTT_5);
    fixture.getSession().hasOpenDelivery = true;
    fixture.gateway.releaseDevices(
        new ReleaseConfig(Duration.ofSeconds(1), 0, Duration.ofSeconds(10), Duration.ofMillis(10)),
        () -> {});
    fixture.advanceSeconds(2);

    client.publish("a/1", 0, 0);
    client.publish("a/2", 1, 1);
    client.publish("a/3", 0, 0);
    client.publish("b", 0, 0);

    assertThat(fixture.publisher.getTopics()).containsExactly("a/1", "b");
  }

  /** The packets are a normal DISCONNECT, one that asks for the will, and a malformed one. */
  @ParameterizedTest
  @CsvSource({"e0 00, false", "e0 01 04, true", "e0 02 00 7f, true"})
  void shouldApplyDeferredDisconnectAtHoldTimeout(String disconnectHex, boolean publishesWill) {
    TestClient client = fixture.connectDurably(MQTT_5);
    sendSubscribe(client);
    client.sendHex(disconnectHex);
    client.closeSocket();

    fixture.advanceSeconds(35);

    assertThat(fixture.getSession().calls)
        .containsExactly("disconnect will=" + publishesWill + " expiry=-1");
  }

  /** With the smaller window, the DISCONNECT is still in the client's send buffer. */
  @ParameterizedTest
  @ValueSource(ints = {1 << 12, 1 << 20})
  void shouldApplyUnreadDisconnectAtHoldTimeout(int windowBytes) {
    fixture.simulator.getNetwork().setWindowBytes(windowBytes);
    TestClient client = fixture.connectDurably(MQTT_5);
    sendSubscribe(client);
    sendDisconnectBehindPublishes(client);
    if (windowBytes == 1 << 20) {
      client.closeSocket();
    }

    fixture.advanceSeconds(35);

    assertThat(fixture.getSession().calls).containsExactly("disconnect will=false expiry=-1");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldApplyUnreadDisconnectAtTakeoverOrRelease(boolean isTakeover) {
    fixture.simulator.getNetwork().setWindowBytes(1 << 20);
    TestClient client = fixture.connectDurably(MQTT_5);
    fixture.getSession().arePublishesHeld = true;
    sendDisconnectBehindPublishes(client);

    if (isTakeover) {
      reportTakeover();
    } else {
      fixture.gateway.releaseDevices(ReleaseConfig.DEFAULT, () -> {});
    }
    fixture.advanceSeconds(6);

    assertThat(fixture.getSession().calls).endsWith("disconnect will=false expiry=-1");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @Test
  void shouldKeepWillIfInvalidPacketPrecedesDeferredDisconnect() {
    TestClient client = fixture.connectDurably(MQTT_5);
    sendSubscribe(client);
    client.sendHex(PUBLISH_TO_WILDCARD);
    client.sendHex(DISCONNECT);

    fixture.getSession().completeRequest();

    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  private TestClient sendConnectWithWill() {
    TestClient client = fixture.openSocket(MQTT_5);
    client.send(
        NettyCodec.createConnect(MQTT_5, "d1")
            .willFlag(true)
            .willTopic("status")
            .willMessage(new byte[1])
            .build());
    fixture.settleNetwork();
    return client;
  }

  @Test
  void shouldSendNoRefusalAtHoldTimeoutIfWillMayHaveBeenPublished() {
    TestClient client = sendConnectWithWill();
    fixture.advanceSeconds(31);

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @Test
  void shouldForwardSessionShardsRefusalOfConnectWithWill() {
    TestClient client = sendConnectWithWill();
    fixture.getSession().listener.onClosed(CloseReason.MEMORY_LIMIT);

    assertThat(client.takeEvents()).containsExactly("CONNACK 0x97", "closed");
  }

  @Test
  void shouldSendNoRefusalAfterPauseIfWillMayHaveBeenPublished() {
    TestClient client = sendConnectWithWill();
    fixture.process.pause();
    fixture.advanceSeconds(24);
    fixture.process.resume();

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportUnansweredConnectAsLostConnection(boolean isPaused) {
    TestClient client = fixture.sendConnect(MQTT_5, "d1");
    if (isPaused) {
      fixture.process.pause();
      fixture.advanceSeconds(5);
      fixture.process.resume();
    }
    fixture.advanceSeconds(35);

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=true expiry=-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDelayTakeoverForDeferredSessionCallAndStoreQos0PublishBehindIt(boolean isSubscribe) {
    TestClient client = fixture.connectDurably(MQTT_5);
    FakeSession session = fixture.getSession();
    session.arePublishesHeld = true;
    client.publish("a/1", 1, 9);
    assertThat(session.listener.watchPendingWork().hasSessionPackets()).isFalse();
    if (isSubscribe) {
      sendSubscribe(client);
    } else {
      client.publish("a/2", 2, 1);
    }
    client.publish("a/3", 0, 0);
    client.closeSocket();
    assertThat(session.listener.watchPendingWork().hasSessionPackets()).isTrue();

    session.arePublishesHeld = false;
    session.listener.onPublishesResumed();
    session.completeRequest();

    assertThat(session.listener.watchPendingWork().hasSessionPackets()).isFalse();
    assertThat(fixture.publisher.getTopics()).endsWith("a/3");
  }

  @Test
  void shouldDelayTakeoverForUnreadAndDeferredDisconnect() {
    TestClient client = fixture.connectDurably(MQTT_5);
    sendSubscribe(client);
    fixture.process.pause();
    client.sendHex(DISCONNECT);
    assertThat(fixture.getSession().listener.watchPendingWork().hasSessionPackets()).isTrue();

    fixture.process.resume();
    fixture.settleNetwork();

    assertThat(fixture.getSession().listener.watchPendingWork().hasSessionPackets()).isTrue();
  }

  private static void sendDisconnectBehindPublishes(TestClient client) {
    for (int count = 0; count < 100; count++) {
      client.send(
          TestClient.createPublish("a", 0, 0)
              .payload(Unpooled.wrappedBuffer(new byte[1000]))
              .build());
    }
    client.sendHex(DISCONNECT);
  }

  private void reportTakeover() {
    fixture.getSession().listener.onClosed(CloseReason.TAKEN_OVER);
  }

  private static void sendSubscribe(TestClient client) {
    client.send(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "reply")
            .build());
  }
}
