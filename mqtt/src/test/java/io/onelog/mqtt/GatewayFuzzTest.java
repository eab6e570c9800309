package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends arbitrary bytes to a gateway. Run as a regression test, or as a fuzzer with {@code
 * JAZZER_FUZZ=1}.
 */
class GatewayFuzzTest {
  static Stream<byte[]> listInputs() {
    return Stream.of(
            "00 10 13 0004 4d515454 05 06 0000 00 0000 00 000161 0000",
            "01 32 06 0001 61 0001 78 82 06 0002 0001 23 01 a2 05 0003 0001 23 c000 e000",
            "02 34 0d 0001 61 0001 06 230001 0101 00 78 62 02 0001 82 10 0001 00 000a 2473686172652f672f61 00 50 03 0001 80")
        .map(hex -> HexFormat.of().parseHex(hex.replace(" ", "")));
  }

  /** The first byte selects a new socket, or an established connection of either version. */
  @MethodSource("listInputs")
  @FuzzTest(maxDuration = "60s")
  void shouldSurviveAnyInputAndServeOtherClients(byte[] input) {
    if (input == null || input.length == 0) {
      return;
    }
    GatewayFixture fixture = new GatewayFixture();
    TestClient client =
        switch (Math.floorMod(input[0], 3)) {
          case 0 -> fixture.openSocket(MQTT_5);
          case 1 -> fixture.connect(MQTT_3_1_1);
          default -> fixture.connect(MQTT_5);
        };
    client.socket.setReadEnabled(false);

    client.send(ByteBuffer.wrap(input, 1, input.length - 1));
    for (FakeSession session : fixture.sessions) {
      while (!session.pendingRequests.isEmpty()
          && session.calls.stream().noneMatch(call -> call.startsWith("disconnect"))) {
        session.completeRequest();
      }
    }

    TestClient bystander = fixture.connect(MQTT_5);
    bystander.sendHex("c0 00");
    assertThat(bystander.takeEvents()).containsExactly("PINGRESP");
  }
}
