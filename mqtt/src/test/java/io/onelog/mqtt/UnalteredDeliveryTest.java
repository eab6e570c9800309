package io.onelog.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.session.Delivery;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A valid message at which a Paho client stops reading is delivered as it was published. */
class UnalteredDeliveryTest {
  private static final String TOPIC = "a/" + Character.toString(0x1F600);
  private static final String CONTENT_TYPE = Character.toString(0xFEFF) + "text/plain";
  private static final byte[] CORRELATION_DATA = new byte[40_000];

  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @EnumSource
  void shouldNotAlterMessageAfterConnectionsEndWithoutAcknowledgment(ProtocolVersion version) {
    var properties =
        new MessageProperties(
            false,
            MessageProperties.NO_EXPIRY,
            CONTENT_TYPE,
            null,
            CORRELATION_DATA,
            List.of(),
            MessageProperties.NO_PUBLISHER);
    var message = new MqttMessage(TOPIC, 1, false, new byte[1], properties);
    for (int connectionCount = 0; connectionCount < 4; connectionCount++) {
      TestClient client = fixture.connect(version);

      fixture.getSession().listener.onDeliver(new Delivery(1, 1, false, false, List.of(), message));
      fixture.advanceSeconds(1);

      var header = (MqttPublishVariableHeader) client.packets.getLast().variableHeader();
      assertThat(header.topicName()).isEqualTo(TOPIC);
      if (version == ProtocolVersion.MQTT_5) {
        assertThat(header.properties().getProperty(MqttProperties.CONTENT_TYPE).value())
            .isEqualTo(CONTENT_TYPE);
        assertThat(header.properties().getProperty(MqttProperties.CORRELATION_DATA).value())
            .isEqualTo(CORRELATION_DATA);
      }
      client.closeSocket();
    }
  }
}
