package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.mqtt.ConnectionPhase.Event;
import io.onelog.session.CloseReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectionPhaseTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @EnumSource
  void shouldOnlyAdvanceAndAlwaysAllowClose(ConnectionPhase phase) {
    for (Event event : Event.values()) {
      ConnectionPhase successor = phase.findSuccessor(event);
      assertThat(successor == null || successor.compareTo(phase) > 0).as("%s", event).isTrue();
    }
    ConnectionPhase closed = phase.findSuccessor(Event.SOCKET_RELEASED);
    assertThat((closed == null ? phase : closed).isClosed()).isTrue();
  }

  @Test
  void shouldCountWaitingConnectionsByReason() {
    TestClient client = fixture.connectDurably(MQTT_5);
    fixture.publisher.fullShards.add(FakePublishClient.getShard("a"));
    client.publish("a", 2, 1);
    assertThat(getWaitingCount("session")).isZero();
    assertThat(getWaitingCount("shard_opening")).isOne();

    fixture.getSession().completeRequest();
    assertThat(getWaitingCount("shard_opening")).isZero();
    assertThat(getWaitingCount("buffer_capacity")).isOne();

    fixture.getSession().listener.onClosed(CloseReason.ADMINISTRATIVE_ACTION);
    assertThat(getWaitingCount("buffer_capacity")).isZero();
  }

  @Test
  void shouldReportProgressOfClosedConnectionOnlyAfterWriteCompletes() {
    TestClient client = fixture.connect(MQTT_5);
    FakeSession session = fixture.getSession();
    client.publish("a", 0, 0);
    client.closeSocket();
    fixture.advanceSeconds(1);
    assertThat(session.listener.watchPendingWork().hasPublishes()).isTrue();
    fixture.advanceSeconds(3);
    assertThat(session.progressCount).isZero();

    fixture.publisher.commitAll();
    fixture.settleNetwork();

    assertThat(session.progressCount).isOne();
    assertThat(session.listener.watchPendingWork().isEmpty()).isTrue();
  }

  @Test
  void shouldReportProgressWhenWaitForResendableWriteEnds() {
    TestClient client = fixture.connect(MQTT_5);
    FakeSession session = fixture.getSession();
    client.publish("a", 1, 1);
    assertThat(session.listener.watchPendingWork().hasPublishes()).isTrue();

    fixture.advanceSeconds(1);

    assertThat(session.progressCount).isOne();
    assertThat(session.listener.watchPendingWork().isEmpty()).isTrue();
  }

  private double getWaitingCount(String reason) {
    return fixture
        .process
        .getEnvironment()
        .metrics()
        .get("onelog.mqtt.connections.waiting")
        .tag("reason", reason)
        .gauge()
        .value();
  }
}
