package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.mqtt.codec.PacketType;
import java.net.ConnectException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  private static final ReleaseConfig CONFIG =
      new ReleaseConfig(Duration.ofSeconds(4), 0, Duration.ofSeconds(10), Duration.ofMillis(10));

  private final GatewayFixture fixture = new GatewayFixture();
  private boolean isReleased;

  @Test
  void shouldSpreadConnectionsOverMaxDuration() {
    for (int index = 0; index < 4; index++) {
      fixture.connect(MQTT_5);
    }
    startRelease();
    fixture.settleNetwork();

    for (int remainingCount = 3; remainingCount >= 0; remainingCount--) {
      assertThat(isReleased).isFalse();
      fixture.advanceSeconds(1);
      assertThat(fixture.gateway.getConnectionCount()).isEqualTo(remainingCount);
    }
    fixture.advanceSeconds(1);
    assertThat(isReleased).isTrue();
    assertThat(fixture.sessions).allMatch(session -> session.calls.getLast().equals("release"));
  }

  @Test
  void shouldFinishOpenExchangeAndIgnoreLaterPublish() {
    TestClient client = fixture.connectDurably(MQTT_5, FakePublishClient.getShard("a"));
    client.publish("a", 2, 1);
    startRelease();
    fixture.advanceSeconds(5);

    client.publish("a", 1, 2);
    fixture.publisher.writes.getFirst().commit();
    assertThat(client.takeEvents()).containsExactly("PUBREC 1");
    client.sendAcknowledgment(PacketType.PUBREL, 1);
    fixture.publisher.writes.getLast().commit();

    assertThat(client.takeEvents()).containsExactly("PUBCOMP 1", "DISCONNECT 0x8B", "closed");
    assertThat(fixture.publisher.getTopics()).containsExactly("a");
  }

  @Test
  void shouldFinishOnlyAfterQos0PublishOfClosedConnectionIsCommitted() {
    fixture.connect(MQTT_5).publish("a", 0, 0);
    startRelease();
    fixture.advanceSeconds(6);
    assertThat(isReleased).isFalse();

    fixture.publisher.commitAll();
    fixture.advanceSeconds(1);

    assertThat(isReleased).isTrue();
  }

  @Test
  void shouldWaitForOpenDeliveryUntilTimeout() {
    TestClient client = fixture.connect(MQTT_5);
    fixture.getSession().hasOpenDelivery = true;
    startRelease();

    fixture.advanceSeconds(13);
    assertThat(client.takeEvents()).isEmpty();
    fixture.advanceSeconds(2);
    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8B", "closed");
  }

  @Test
  void shouldCloseUnansweredConnectWithoutConnAck() {
    TestClient client = fixture.sendConnect(MQTT_5, "waiting");
    startRelease();
    fixture.advanceSeconds(15);

    assertThat(client.takeEvents()).containsExactly("closed");
  }

  @Test
  void shouldStopAcceptingUntilReleaseIsCancelled() {
    TestClient client = fixture.connect(MQTT_5);
    startRelease();
    assertThatThrownBy(() -> fixture.openSocket(MQTT_5)).hasCauseInstanceOf(ConnectException.class);

    fixture.startListening();
    fixture.connect(MQTT_5);
    fixture.advanceSeconds(20);

    assertThat(client.takeEvents()).isEmpty();
    assertThat(isReleased).isFalse();
  }

  private void startRelease() {
    fixture.gateway.releaseDevices(CONFIG, () -> isReleased = true);
  }
}
