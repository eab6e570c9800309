package io.onelog.mqtt.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RefusalEncodingTest {
  @Test
  void shouldReportExceededQuotaAsServerUnavailableOverMqtt311() {
    assertThat(
            new PacketEncoder()
                .encodeRefusal(ProtocolVersion.MQTT_3_1_1, ReasonCode.QUOTA_EXCEEDED, null))
        .isEqualTo(ByteBuffer.wrap(new byte[] {0x20, 2, 0, 3}));
  }
}
