package io.onelog.mqtt;

import static io.onelog.mqtt.codec.NettyCodec.createConnect;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.OutputState;
import org.junit.jupiter.api.Test;

/** A client that makes progress stays connected, and one that stops is closed. */
class SlowLinkTest {
  @Test
  void shouldKeepClientWhileItsPacketGrows() {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = fixture.connect(MQTT_5, createConnect(MQTT_5, "d42").keepAlive(4).build());
    client.sendHex("30 7f 0001 61 00");
    for (int count = 0; count < 10; count++) {
      fixture.advanceSeconds(5);
      client.sendHex("00");
    }
    assertThat(client.takeEvents()).isEmpty();

    fixture.advanceSeconds(7);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8D", "closed");
  }

  @Test
  void shouldCountOnlyNewAcknowledgmentsOfBacklog() {
    DownloadProgress progress = new DownloadProgress();

    assertThat(progress.recordSample(null, 50)).isEqualTo(Long.MIN_VALUE);
    assertThat(progress.recordSample(new OutputState(10, 1, false), 100)).isEqualTo(Long.MIN_VALUE);
    assertThat(progress.recordSample(new OutputState(20, 1, true), 200)).isEqualTo(199);
    assertThat(progress.recordSample(new OutputState(20, 1, true), 300))
        .as("answer to a window probe")
        .isEqualTo(199);
    assertThat(progress.recordSample(new OutputState(30, 5, false), 400))
        .as("end of the backlog")
        .isEqualTo(395);
    assertThat(progress.recordSample(new OutputState(40, 1, false), 500)).isEqualTo(395);
  }
}
