package io.onelog.mqtt;

import static io.onelog.mqtt.FakePublishClient.getShard;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.client.PublishOutcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway learns of a topic's new stream while a write to the former one is pending. */
class StreamCreationOrderTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final FakePublishClient publisher = fixture.publisher;
  private final TestClient client = fixture.connectDurably(MQTT_5, getShard("a"));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldNotOvertakePublishThatFormerStreamRefuses(int firstQos) {
    publishAcrossCreation(firstQos);

    publisher.writes.getFirst().complete(PublishOutcome.OWNERSHIP_EXPIRED);
    fixture.settleNetwork();

    assertThat(publisher.getTopics()).containsExactly("a/1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldPipelineToNewStreamOnceEarlierWriteIsCommitted(int firstQos) {
    publishAcrossCreation(firstQos);
    assertThat(publisher.getTopics()).containsExactly("a/1");

    publisher.writes.getFirst().commit();
    fixture.settleNetwork();

    assertThat(publisher.getTopics()).containsExactly("a/1", "a/2", "a/3");
  }

  @Test
  void shouldNotOvertakeWriteToDeletedStream() {
    client.publish("a/1", 1, 1);
    publisher.deletedStreamCount++;
    publisher.isCatchAll = true;
    client.publish("a/2", 1, 2);

    publisher.writes.getFirst().complete(PublishOutcome.STREAM_DELETED);
    fixture.settleNetwork();

    assertThat(publisher.getTopics()).containsExactly("a/1");
  }

  private void publishAcrossCreation(int firstQos) {
    client.publish("a/1", firstQos, 1);
    publisher.streamId++;
    client.publish("a/2", 1, 2);
    client.publish("a/3", 1, 3);
  }
}
