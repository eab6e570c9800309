package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.session.CloseReason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MassDisconnectTest {
  private static final int DEVICE_COUNT = 1000;

  private final GatewayFixture fixture = new GatewayFixture(MqttConfig.DEFAULT);
  private final List<TestClient> clients =
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(
              index ->
                  fixture.connect(MQTT_5, NettyCodec.createConnect(MQTT_5, "d" + index).build()))
          .toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndConnectionsAtOnceAndCloseTheirSocketsGradually(boolean isLeaseExpired) {
    if (isLeaseExpired) {
      fixture.gateway.suspendService();
    } else {
      fixture.sessions.forEach(session -> session.listener.onClosed(CloseReason.CONNECTION_LOST));
    }
    fixture.settleNetwork();

    assertThat(fixture.gateway.getConnectionCount()).isZero();
    List<TestClient> remaining =
        clients.stream().filter(client -> client.events.isEmpty()).toList();
    assertThat(remaining).hasSizeGreaterThan(DEVICE_COUNT / 2);

    fixture.advanceSeconds(1);
    assertThat(remaining).allSatisfy(client -> assertThat(client.takeEvents()).endsWith("closed"));
  }

  @Test
  void shouldCloseWaitingSocketAtItsNextPacketWithoutHandlingIt() {
    fixture.gateway.suspendService();
    List<TestClient> publishers = List.of(clients.getFirst(), clients.getLast());

    publishers.forEach(client -> client.publish("reading", 1, 1));

    assertThat(publishers).allSatisfy(client -> assertThat(client.takeEvents()).endsWith("closed"));
    assertThat(fixture.publisher.getTopics()).isEmpty();
  }
}
