package io.onelog.mqtt;

import static io.onelog.mqtt.FakePublishClient.getShard;
import static io.onelog.mqtt.codec.PacketType.PUBACK;
import static io.onelog.mqtt.codec.PacketType.PUBREL;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.mqtt.codec.NettyCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlowControlTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldServePingsAndAcknowledgmentsWhilePublishesWait() {
    fixture.publisher.fullShards.add(getShard("a"));
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 1, 1);
    client.publish("b", 1, 2);
    client.send(MqttMessage.PINGREQ);
    client.sendAcknowledgment(PUBACK, 9);

    assertThat(client.takeEvents()).containsExactly("PINGRESP");
    assertThat(fixture.getSession().calls).containsExactly("acknowledge 9");
    assertThat(fixture.publisher.writes).isEmpty();

    fixture.publisher.restoreCapacity();
    assertThat(fixture.publisher.getTopics()).containsExactly("a", "b");
  }

  @Test
  void shouldStopReadingAtDeferralLimitAndLoseNothing() {
    fixture.publisher.fullShards.add(getShard("a"));
    TestClient client =
        fixture.connect(MQTT_5, NettyCodec.createConnect(MQTT_5, "d42").keepAlive(2).build());
    List<String> topics = IntStream.range(0, 100).mapToObj(index -> "a/" + index).toList();
    topics.forEach(topic -> client.publish(topic, 0, 0));
    fixture.advanceSeconds(10);
    assertThat(fixture.getCount("packets.deferred")).isLessThan(15);

    fixture.publisher.restoreCapacity();

    assertThat(client.takeEvents()).isEmpty();
    assertThat(fixture.publisher.getTopics()).isEqualTo(topics);
  }

  @Test
  void shouldShareDeferralBudgetAndReturnItOnClose() {
    fixture.publisher.fullShards.add(getShard("a"));
    for (int round = 0; round < 2; round++) {
      double countBefore = fixture.getCount("packets.deferred");
      for (int clientIndex = 0; clientIndex < 4; clientIndex++) {
        TestClient client = fixture.connect(MQTT_3_1_1);
        IntStream.range(0, 20).forEach(index -> client.publish("a", 0, 0));
      }
      assertThat(fixture.getCount("packets.deferred") - countBefore).isBetween(16.0, 20.0);
      fixture.advanceSeconds(31);
      assertThat(fixture.gateway.getConnectionCount()).isZero();
    }
    assertThat(fixture.publisher.capacityCallbacks).hasSize(1);
  }

  @Test
  void shouldNotRestartHoldTimeoutOnRetryWithoutProgress() {
    fixture.publisher.hasStreams = false;
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 1, 1);

    fixture.advanceSeconds(31);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x89", "closed");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @Test
  void shouldReleaseUnknownPacketIdOnlyWhenEveryUsedShardHasCapacity() {
    fixture.publisher.fullShards.add(getShard("b"));
    fixture.connectDurably(MQTT_5, getShard("a"), getShard("b")).sendAcknowledgment(PUBREL, 7);
    assertThat(fixture.publisher.writes).isEmpty();

    fixture.publisher.restoreCapacity();

    assertThat(fixture.publisher.writes).hasSize(2);
  }

  @Test
  void shouldHandlePacketsOfClientThatLeftBeforeConnAck() {
    TestClient client = fixture.sendConnect(MQTT_3_1_1, "d42");
    client.publish("a", 0, 0);
    client.send(MqttMessage.DISCONNECT);
    client.closeSocket();

    fixture.getSession().accept();

    assertThat(fixture.publisher.getTopics()).containsExactly("a");
    assertThat(fixture.getSession().calls).containsExactly("disconnect will=false expiry=-1");
    assertThat(fixture.gateway.getConnectionCount()).isZero();
  }

  @Test
  void shouldPauseDeliveriesUntilOutputHasDrained() {
    TestClient client = fixture.connect(MQTT_5);
    client.socket.setReadEnabled(false);
    fixture.getSession().deliver(1, 1, 20_000);
    client.sendAcknowledgment(PUBACK, 9);
    assertThat(fixture.getSession().isWritable).isFalse();
    assertThat(fixture.getSession().calls).containsExactly("acknowledge 9");

    client.socket.setReadEnabled(true);

    assertThat(client.takeEvents()).containsExactly("PUBLISH 1");
    assertThat(fixture.getSession().isWritable).isTrue();
  }

  @Test
  void shouldStopReadingAndThenCloseClientThatNeverReads() {
    TestClient stalled = fixture.connect(MQTT_3_1_1);
    TestClient healthy = fixture.connect(MQTT_3_1_1);
    stalled.socket.setReadEnabled(false);
    stalled.sendHex("c000".repeat(50_000));
    fixture.advanceSeconds(5);
    healthy.send(MqttMessage.PINGREQ);
    assertThat(stalled.socket.getQueuedBytes()).isGreaterThan(50_000);
    assertThat(healthy.takeEvents()).containsExactly("PINGRESP");

    fixture.advanceSeconds(125);

    assertThat(fixture.getCount("connections.closed", "cause", "write_timeout")).isOne();
    assertThat(fixture.gateway.getConnectionCount()).isOne();
  }

  @Test
  void shouldKeepSlowClientThatMakesProgress() {
    fixture.simulator.getNetwork().setDelay(Duration.ofMillis(5), Duration.ofMillis(5));
    TestClient client = fixture.connect(MQTT_3_1_1);
    client.socket.setReadEnabled(false);
    fixture.getSession().deliver(1, 1, 1_000_000);
    for (int round = 0; round < 6; round++) {
      fixture.advanceSeconds(40);
      client.socket.setReadEnabled(true);
      fixture.settleNetwork();
      client.socket.setReadEnabled(false);
    }

    assertThat(fixture.getSession().isWritable).isFalse();
    assertThat(fixture.gateway.getConnectionCount()).isOne();
  }

  @Test
  void shouldCloseLongestQueueWhenTotalOutputExceedsLimit() {
    GatewayFixture limited = createFixtureWithSmallBufferBudget();
    List<TestClient> stalled = new ArrayList<>();
    for (int payloadBytes : new int[] {30_000, 50_000, 25_000}) {
      stalled.add(limited.connect(MQTT_5));
      stalled.getLast().socket.setReadEnabled(false);
      limited.getSession().deliver(1, 1, payloadBytes);
    }
    TestClient reading = limited.connect(MQTT_5);

    for (int packetId = 1; packetId <= 30; packetId++) {
      limited.getSession().deliver(packetId, 1, 10_000);
      assertThat(reading.takeEvents()).containsExactly("PUBLISH " + packetId);
    }

    stalled.forEach(client -> client.socket.setReadEnabled(true));
    assertThat(stalled)
        .map(TestClient::takeEvents)
        .containsExactly(List.of("PUBLISH 1"), List.of("closed"), List.of("PUBLISH 1"));
    assertThat(limited.getCount("connections.closed", "cause", "buffer_overload")).isOne();
  }

  @Test
  void shouldNotClosePublisherOfLargePacketForClientsThatNeverRead() {
    GatewayFixture limited = createFixtureWithSmallBufferBudget();
    TestClient publisher = limited.connect(MQTT_5);
    // The first 30,000 bytes of a PUBLISH of 32,768.
    publisher.sendHex("30808002" + "00".repeat(30_000));

    for (int index = 0; index < 5; index++) {
      limited.connect(MQTT_5).socket.setReadEnabled(false);
      limited.getSession().deliver(1, 1, 22_000);
    }

    assertThat(publisher.takeEvents()).isEmpty();
    assertThat(limited.getCount("connections.closed", "cause", "buffer_overload")).isPositive();
  }

  @Test
  void shouldCloseLargestUnansweredConnectWhenTotalExceedsLimit() {
    GatewayFixture limited = createFixtureWithSmallBufferBudget();
    limited.connect(MQTT_5, createConnectWithWill(60_000, 0));
    TestClient small = limited.sendConnect(MQTT_5, "small");
    TestClient large = limited.openSocket(MQTT_5);
    large.send(createConnectWithWill(60_000, 0));
    assertThat(large.takeEvents()).isEmpty();

    TestClient queued = limited.openSocket(MQTT_5);
    queued.send(createConnectWithWill(50_000, 0));

    assertThat(large.takeEvents()).endsWith("closed");
    assertThat(small.takeEvents()).isEmpty();
    assertThat(limited.getCount("connections.closed", "cause", "buffer_overload")).isOne();
  }

  @Test
  void shouldChargeDecodedUserPropertiesOfUnansweredConnect() {
    GatewayFixture limited = createFixtureWithSmallBufferBudget();
    TestClient client = limited.openSocket(MQTT_5);

    client.send(createConnectWithWill(1, 1000));

    assertThat(client.takeEvents()).endsWith("closed");
    assertThat(limited.getCount("connections.closed", "cause", "buffer_overload")).isOne();
  }

  @Test
  void shouldCloseLargestUnansweredSubscribeWhenTotalExceedsLimit() {
    GatewayFixture limited = createFixtureWithSmallBufferBudget();
    TestClient answered = limited.connect(MQTT_5);
    answered.send(createSubscribe(800));
    limited.getSession().completeRequest();
    TestClient large = limited.connect(MQTT_5);
    large.send(createSubscribe(700));
    TestClient small = limited.connect(MQTT_5);

    small.send(createSubscribe(600));

    assertThat(large.takeEvents()).endsWith("closed");
    assertThat(small.takeEvents()).isEmpty();
    assertThat(answered.takeEvents()).doesNotContain("closed");
  }

  private static MqttMessage createSubscribe(int filterCount) {
    MqttMessageBuilders.SubscribeBuilder builder = MqttMessageBuilders.subscribe().messageId(1);
    for (int index = 0; index < filterCount; index++) {
      builder.addSubscription(MqttQoS.AT_LEAST_ONCE, "f" + index);
    }
    return builder.build();
  }

  private static MqttMessage createConnectWithWill(int payloadBytes, int propertyCount) {
    MqttProperties properties = new MqttProperties();
    for (int index = 0; index < propertyCount; index++) {
      properties.add(new MqttProperties.UserProperty("a", "b"));
    }
    return NettyCodec.createConnect(MQTT_5, "d42")
        .willFlag(true)
        .willTopic("status")
        .willMessage(new byte[payloadBytes])
        .willProperties(properties)
        .build();
  }

  private static GatewayFixture createFixtureWithSmallBufferBudget() {
    MqttConfig config = GatewayFixture.CONFIG;
    return new GatewayFixture(
        new MqttConfig(
            MqttConfig.ClientLimits.DEFAULT,
            new MqttConfig.Capacity(6, 2, 2, 2000, 3000, 10_000, 100_000, 100_000),
            config.timeouts(),
            config.features()));
  }
}
