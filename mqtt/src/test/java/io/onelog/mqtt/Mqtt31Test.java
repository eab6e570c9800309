package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where MQTT 3.1 differs from 3.1.1. */
class Mqtt31Test {
  private static final String PROTOCOL = " 0006 4d5149736470 03 ";

  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "reserved flag, 0f, 03 0000 0001 64",
    "will QoS and retain without will, 0f, 2a 0000 0001 64",
    "credential flags without credentials, 0f, c2 0000 0001 64",
    "password flag without password, 12, c2 0000 0001 64 0001 75"
  })
  void shouldAcceptConnectThatLaterVersionsForbid(String description, String length, String rest) {
    TestClient client = fixture.openSocket(MQTT_3_1);

    client.sendHex("10" + length + PROTOCOL + rest);
    fixture.getSession().accept();

    assertThat(client.takeEvents()).containsExactly("CONNACK");
  }

  @Test
  void shouldNotSetSessionPresent() {
    TestClient client = fixture.openSocket(MQTT_3_1);

    client.sendHex("10 0f" + PROTOCOL + "00 0000 0001 64");
    fixture.getSession().accept(new ShardId(1, 0));

    assertThat(client.takeEvents()).containsExactly("CONNACK");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "PUBREL, 6a 02 0001",
    "SUBSCRIBE, 8a 06 0001 0001 61 01",
    "SUBSCRIBE with unused bits in its QoS, 82 06 0001 0001 61 f1",
    "UNSUBSCRIBE, aa 05 0001 0001 61",
    "PUBLISH at QoS 0, 38 03 0001 61"
  })
  void shouldAcceptUnusedFlags(String description, String packet) {
    TestClient client = fixture.connect(MQTT_3_1);

    client.sendHex(packet + "c0 00");

    assertThat(client.takeEvents()).contains("PINGRESP").doesNotContain("closed");
    assertThat(fixture.getCount("packets.invalid")).isZero();
  }
}
