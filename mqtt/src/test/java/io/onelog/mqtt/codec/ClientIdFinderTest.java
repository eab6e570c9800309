package io.onelog.mqtt.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientIdFinderTest {
  /** MQTT 3.1, 3.1.1, and 5 with a session expiry; the client id is "d1". */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1010 00064d5149736470 03 02 003c 00026431",
        "100e 00044d515454 04 02 003c 00026431",
        "1014 00044d515454 05 02 003c 051100000e10 00026431"
      })
  void shouldFindClientIdOnlyOnceItIsComplete(String hex) {
    byte[] packet = HexFormat.of().parseHex(hex.replace(" ", ""));

    assertThat(ClientIdFinder.findClientId(ByteBuffer.wrap(packet))).isEqualTo(UTF_8.encode("d1"));
    for (int length = 0; length < packet.length; length++) {
      assertThat(ClientIdFinder.findClientId(ByteBuffer.wrap(packet, 0, length))).isNull();
    }
  }

  @Test
  void shouldStayWithinRandomInput() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 100_000; count++) {
      byte[] input = new byte[random.nextInt(1, 32)];
      for (int index = 0; index < input.length; index++) {
        input[index] =
            (byte)
                (random.nextInt(8) == 0 ? random.nextInt() : random.nextInt(2) * random.nextInt(6));
      }
      input[0] = 0x10;

      ByteBuffer clientId = ClientIdFinder.findClientId(ByteBuffer.wrap(input));

      assertThat(clientId == null ? 0 : clientId.remaining()).isLessThan(input.length);
    }
  }
}
