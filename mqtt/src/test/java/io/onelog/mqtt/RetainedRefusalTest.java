package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static io.onelog.stream.client.PublishOutcome.RETAINED_QUOTA_EXCEEDED;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedRefusalTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldRefuseInOrderAndFreeThePacketId() {
    TestClient client = fixture.connect(MQTT_5);
    publishRetained(client, 1, 1);
    publishRetained(client, 2, 2);
    publishRetained(client, 2, 2);
    fixture.publisher.writes.reversed().forEach(write -> write.complete(RETAINED_QUOTA_EXCEEDED));
    assertThat(client.takeEvents())
        .containsExactly("PUBACK 1 0x97", "PUBREC 2 0x97", "PUBREC 2 0x97");

    client.publish("b", 2, 2);
    fixture.publisher.writes.getLast().commit();

    assertThat(client.takeEvents()).containsExactly("PUBREC 2");
    assertThat(fixture.publisher.getTopics()).containsExactly("a", "a", "b");
  }

  @Test
  void shouldCloseMqtt311ConnectionWithoutAcknowledgment() {
    TestClient client = fixture.connect(MQTT_3_1_1);
    publishRetained(client, 1, 1);
    fixture.publisher.writes.getLast().complete(RETAINED_QUOTA_EXCEEDED);

    assertThat(client.takeEvents()).containsExactly("closed");
    assertThat(fixture.getCount("connections.closed", "cause", "retained_quota_exceeded")).isOne();
  }

  @Test
  void shouldDisconnectAfterRefusedQos0Message() {
    TestClient client = fixture.connect(MQTT_5);
    publishRetained(client, 0, 0);
    fixture.publisher.writes.getLast().complete(RETAINED_QUOTA_EXCEEDED);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x97", "closed");
  }

  @Test
  void shouldAcknowledgeReadingOfMqtt311DeviceThatResendsRetainedMessageAboveQuota() {
    List<String> events = new ArrayList<>();
    for (int attempt = 0; attempt < 5; attempt++) {
      TestClient client = fixture.connect(MQTT_3_1_1);
      publishRetained(client, 1, 1);
      var retainedWrite = fixture.publisher.writes.getLast();
      client.publish("reading", 1, 2);
      fixture.publisher.writes.getLast().commit();
      retainedWrite.complete(RETAINED_QUOTA_EXCEEDED);
      events.addAll(client.takeEvents());
    }

    expectFailure(
        "retained-quota-blocks-mqtt311-device", () -> assertThat(events).contains("PUBACK 2"));
  }

  private static void publishRetained(TestClient client, int qos, int packetId) {
    client.send(TestClient.createPublish("a", qos, packetId).retained(true).build());
  }
}
