package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.session.Delivery;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.UserProperty;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The code points for which MQTT 5, section 1.5.4, lets a receiver close its connection. */
class DisallowedCharacterTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final TestClient client = fixture.connect(MQTT_5);

  @ParameterizedTest
  @CsvSource({
    "0x01, %01",
    "0x0A, %0A",
    "0x1F, %1F",
    "0x7F, %7F",
    "0x9F, %C2%9F",
    "0xFDD0, %EF%B7%90",
    "0xFDEF, %EF%B7%AF",
    "0xFFFE, %EF%BF%BE",
    "0x1FFFF, %F0%9F%BF%BF",
    "0x10FFFE, %F4%8F%BF%BE"
  })
  void shouldEscapeCodePointInEveryStringOfDelivery(int codePoint, String escape) {
    String expected = "a" + escape + "é";

    MqttPublishVariableHeader header = deliverText("a" + Character.toString(codePoint) + "é");

    assertThat(header.topicName()).isEqualTo(expected);
    assertThat(header.properties().getProperty(MqttProperties.CONTENT_TYPE).value())
        .isEqualTo(expected);
    assertThat(header.properties().getProperty(MqttProperties.RESPONSE_TOPIC).value())
        .isEqualTo(expected);
    assertThat(listUserProperties(header))
        .containsExactly(
            new MqttProperties.StringPair(expected, expected),
            new MqttProperties.StringPair("onelog.escaped", "0:1,1:1,2:1,3:1,4:1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {' ', '%', '~', 0xA0, 0xFDCF, 0xFDF0, 0xFEFF, 0xFFFD, 0x1F600, 0x1FDD0})
  void shouldKeepAllowedCodePoint(int codePoint) {
    String text = Character.toString(codePoint);

    assertThat(deliverText(text).topicName()).isEqualTo(text);
    client.publish("a" + text, 1, 1);
    assertThat(fixture.publisher.getTopics()).containsExactly("a" + text);
  }

  @Test
  void shouldSubstituteQuestionMarksIfEscapesExceedStringLimit() {
    assertThat(deliverText("\n".repeat(30_000)).topicName()).isEqualTo("?".repeat(30_000));
  }

  @Test
  void shouldRefuseOnlyTheFilterThatNoDeliveredTopicCanMatch() {
    client.send(
        MqttMessageBuilders.subscribe()
            .messageId(1)
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "a\nb")
            .addSubscription(MqttQoS.AT_LEAST_ONCE, "a")
            .build());
    fixture.getSession().completeRequest();

    assertThat(client.takeEvents()).containsExactly("SUBACK [143, 1]");
  }

  @Test
  void shouldMarkOnlyTheEscapedCharactersOverMqtt5() {
    assertThat(listUserProperties(deliverText("%0A\n")).getLast())
        .isEqualTo(new MqttProperties.StringPair("onelog.escaped", "0:3,1:3,2:3,3:3,4:3"));
    assertThat(listUserProperties(deliverText("%0A%0A"))).hasSize(1);
    assertThat(listUserProperties(deliverText("onelog.escaped")))
        .extracting(pair -> pair.value)
        .containsExactly("onelog.escaped", "");
    assertThat(listUserProperties(deliverText("\n".repeat(30_000))).getLast().value).endsWith(",*");
  }

  @ParameterizedTest
  @ValueSource(ints = {0x01, 0x0A, 0x1F, 0x7F, 0x9F, 0xFDD0, 0xFFFE, 0x10FFFF})
  void shouldRefuseTopicNameBeforeAnyAcknowledgment(int codePoint) {
    TestClient version311 = fixture.connect(ProtocolVersion.MQTT_3_1_1);
    String topic = "a/é" + Character.toString(codePoint);

    client.publish(topic, 1, 1);
    version311.publish(topic, 2, 1);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x90", "closed");
    assertThat(version311.takeEvents()).containsExactly("closed");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @Test
  void shouldRefuseWillTopic() {
    FakeSession earlierSession = fixture.getSession();
    TestClient refused = fixture.openSocket(MQTT_5);

    // The will topic is "a" and a newline.
    refused.sendHex("10 15 0004 4d515454 05 06 003c 00 0001 63 00 0002 610a 0000");

    assertThat(refused.takeEvents()).containsExactly("CONNACK 0x90", "closed");
    assertThat(fixture.getSession()).isSameAs(earlierSession);
  }

  private static List<MqttProperties.StringPair> listUserProperties(
      MqttPublishVariableHeader header) {
    return ((MqttProperties.UserProperties)
            header.properties().getProperty(MqttProperties.USER_PROPERTY))
        .value();
  }

  private MqttPublishVariableHeader deliverText(String text) {
    var properties =
        new MessageProperties(
            false,
            MessageProperties.NO_EXPIRY,
            text,
            text,
            null,
            List.of(new UserProperty(text, text)),
            MessageProperties.NO_PUBLISHER);
    var message = new MqttMessage(text, 1, false, new byte[1], properties);
    fixture.getSession().listener.onDeliver(new Delivery(1, 1, false, false, List.of(), message));
    fixture.advanceSeconds(1);
    return (MqttPublishVariableHeader) client.packets.getLast().variableHeader();
  }
}
