package io.onelog.stream.mapping;

import static io.onelog.stream.mapping.MessageProperties.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MessageFingerprintTest {
  @Test
  void shouldKeepStoredValueWhateverExpiryAndPublisher() {
    assertThat(
            computeFingerprint("a/b", "0123456789", NONE.withExpirySeconds(5).withPublisherId(7)))
        .isEqualTo(0x7264C0AD23368B25L);
  }

  @Test
  void shouldDifferForDifferentMessages() {
    assertThat(
            List.of(
                computeFingerprint("a", "", NONE),
                computeFingerprint("a", "\0", NONE),
                computeFingerprint("a", "b", NONE),
                computeFingerprint("ab", "", NONE),
                computeFingerprint(
                    "a", "", new MessageProperties(false, -1, "x", null, null, List.of(), 0)),
                computeFingerprint(
                    "a", "", new MessageProperties(false, -1, null, "x", null, List.of(), 0)),
                computeFingerprint(
                    "a",
                    "",
                    new MessageProperties(false, -1, null, null, new byte[1], List.of(), 0)),
                computeFingerprint(
                    "a",
                    "",
                    new MessageProperties(
                        false, -1, null, null, null, List.of(new UserProperty("x", "")), 0))))
        .doesNotHaveDuplicates();
  }

  private static long computeFingerprint(
      String topic, String payload, MessageProperties properties) {
    return new Publication()
        .setMessage(new MqttMessage(topic, 2, false, payload.getBytes(UTF_8), properties))
        .computeFingerprint();
  }
}
