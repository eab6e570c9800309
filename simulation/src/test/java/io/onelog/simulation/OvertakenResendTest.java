package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static io.onelog.simulation.ScriptedScenario.OTHER_GATEWAY_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.client.mqtt.ScriptedDevice;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A QoS 2 PUBLISH without DUP equals an interrupted one, and follows a new message. */
class OvertakenResendTest {
  private static final String STREAM = "orders";
  private static final String TOPIC = "orders/key";

  private final ScriptedScenario scenario = new ScriptedScenario();

  @ParameterizedTest
  @CsvSource({"1, 2", "65535, 1", "7, 5000"})
  void shouldStoreOvertakenResendOnce(int resentPacketId, int newPacketId) {
    ScriptedDevice device = resumeAfterInterruptedExchange(resentPacketId);

    assertThat(device.startExchange(TOPIC, "new", newPacketId, false)).isZero();
    assertThat(device.startExchange(TOPIC, "pulse", resentPacketId, false)).isZero();
    assertThat(scenario.kafka.readEndOffset(STREAM)).isEqualTo(2);

    assertThat(device.finishExchange(resentPacketId)).isZero();
    assertEqualMessageIsStored(device, resentPacketId);
  }

  @Test
  void shouldStoreOvertakenResendWhoseFirstAttemptWasLost() {
    ScriptedDevice device = resumeAfterInterruptedExchange(1);
    assertThat(device.startExchange(TOPIC, "new", 3, false)).isZero();

    assertEqualMessageIsStored(device, 2);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "65535, 1"})
  void shouldCompareMessageOfRestartedClient(int firstPacketId, int heldPacketId) {
    ScriptedDevice device = resumeAfterInterruptedExchange(heldPacketId);
    assertThat(device.startExchange(TOPIC, "new", firstPacketId, false)).isZero();

    assertOnlyEqualMessageIsResend(device, heldPacketId);
  }

  /** Paho Python numbers the messages from before CONNACK first, and sends them last. */
  @Test
  void shouldCompareOvertakenMessageOfRestartedClient() {
    ScriptedDevice device = resumeAfterInterruptedExchange(2);
    assertThat(device.startExchange(TOPIC, "new", 3, false)).isZero();
    assertThat(device.startExchange(TOPIC, "boot", 1, false)).isZero();

    assertOnlyEqualMessageIsResend(device, 2);
  }

  @Test
  void shouldCompareMessageAfterCompletedExchange() {
    ScriptedDevice device = resumeAfterInterruptedExchange(1);
    assertThat(device.startExchange(TOPIC, "new", 2, false)).isZero();
    assertThat(device.finishExchange(2)).isZero();

    assertOnlyEqualMessageIsResend(device, 1);
  }

  @Test
  void shouldCompareMessageAfterPacketIdsWrap() {
    ScriptedDevice device = resumeAfterInterruptedExchange(60_000);
    assertThat(device.startExchange(TOPIC, "new", 1, false)).isZero();
    assertThat(device.startExchange(TOPIC, "new", 30_000, false)).isZero();

    assertOnlyEqualMessageIsResend(device, 60_000);
  }

  @Test
  void shouldCompareMessageThatReusesPacketIdOfQos1Publish() {
    ScriptedDevice device = resumeAfterInterruptedExchange(1);
    assertThat(device.publish(TOPIC, "status", false)).isZero();
    assertThat(device.startExchange(TOPIC, "new", 2, false)).isZero();

    assertOnlyEqualMessageIsResend(device, 1);
  }

  @Test
  void shouldCompareMessageThatReusesPacketIdOfSubscribe() {
    ScriptedDevice device = resumeAfterInterruptedExchange(1);
    assertThat(device.subscribe("commands/#")).isEqualTo(2);
    assertThat(device.startExchange(TOPIC, "new", 2, false)).isZero();

    assertOnlyEqualMessageIsResend(device, 1);
  }

  @Test
  void shouldStoreEqualMessageAfterItsPacketIdWasReleasedInAnotherShard() {
    ScriptedDevice device = resumeAfterInterruptedExchange(1);
    assertThat(device.startExchange("site/door", "other", 1, false)).isZero();
    assertThat(device.finishExchange(1)).isZero();

    assertEqualMessageIsStored(device, 1);
  }

  private ScriptedDevice resumeAfterInterruptedExchange(int packetId) {
    scenario.kafka.createTopic(STREAM, 0, Map.of("mqtt.topic.template", "orders/{key}/#"));
    scenario.simulation.recover();
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, "publisher");
    assertThat(device.startExchange(TOPIC, "pulse", packetId, false)).isZero();
    device.abort();
    return scenario.resumeSession(OTHER_GATEWAY_ID, "publisher");
  }

  private void assertEqualMessageIsStored(ScriptedDevice device, int packetId) {
    long endOffset = scenario.kafka.readEndOffset(STREAM);
    assertThat(device.startExchange(TOPIC, "pulse", packetId, false)).isZero();
    assertThat(scenario.kafka.readEndOffset(STREAM)).isEqualTo(endOffset + 1);
  }

  /** MQTT-4.3.3-10 requires the first outcome. A different message cannot be a resend. */
  private void assertOnlyEqualMessageIsResend(ScriptedDevice device, int packetId) {
    long endOffset = scenario.kafka.readEndOffset(STREAM);
    assertThat(device.startExchange(TOPIC, "pulse", packetId, false)).isZero();
    assertThat(scenario.kafka.readEndOffset(STREAM)).isEqualTo(endOffset);
    assertThat(device.startExchange(TOPIC, "different", packetId, false)).isZero();
    assertThat(scenario.kafka.readEndOffset(STREAM)).isEqualTo(endOffset + 1);
    assertThat(device.finishExchange(packetId)).isZero();
    assertEqualMessageIsStored(device, packetId);
  }
}
