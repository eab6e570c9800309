package io.onelog.mqtt;

import static io.onelog.mqtt.codec.NettyCodec.createConnect;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.ClientState;
import org.junit.jupiter.api.Test;

/** What the gateway reports about a CONNECT, for the order of its client id's connections. */
class ConnectArrivalTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldNotBackdateConnectThatArrivedAfterStall() {
    fixture.process.pause();
    fixture.advanceSeconds(1);
    fixture.process.resume();
    long resumeNanos = fixture.process.getMonotonicNanos();

    fixture.sendConnect(MQTT_5, "d42");

    assertThat(fixture.getSession().listener.getArrivalNanos()).isGreaterThan(resumeNanos);
  }

  @Test
  void shouldBackdateConnectThatArrivedDuringStall() {
    TestClient client = fixture.openSocket(MQTT_5);
    fixture.process.pause();
    long sendNanos = fixture.process.getMonotonicNanos();
    client.send(createConnect(MQTT_5, "d42").build());
    long deliveredNanos = fixture.process.getMonotonicNanos();
    fixture.advanceSeconds(1);

    fixture.process.resume();
    fixture.settleNetwork();

    assertThat(fixture.getSession().listener.getArrivalNanos())
        .isBetween(sendNanos, deliveredNanos);
  }

  @Test
  void shouldKeepArrivalTimeOfQueuedConnect() {
    fixture.sendConnect(MQTT_5, "d42");
    fixture.sendConnect(MQTT_5, "d42");
    long deliveredNanos = fixture.process.getMonotonicNanos();
    fixture.advanceSeconds(1);

    fixture.getSession().accept();
    fixture.settleNetwork();

    assertThat(fixture.sessions.get(1).listener.getArrivalNanos()).isLessThan(deliveredNanos);
    assertThat(fixture.sessions.get(1).listener.getTurnStartNanos()).isGreaterThan(deliveredNanos);
  }

  @Test
  void shouldReportPipelinedDisconnectBeforeSocketCloses() {
    TestClient client = fixture.sendConnect(MQTT_5, "d42");
    client.publish("a", 0, 0);
    assertThat(fixture.getSession().listener.pollClientState()).isEqualTo(ClientState.WAITING);

    client.sendHex("e0 00");

    assertThat(fixture.getSession().listener.pollClientState())
        .isEqualTo(ClientState.DISCONNECTING);
  }
}
