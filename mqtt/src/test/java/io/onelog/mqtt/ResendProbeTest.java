package io.onelog.mqtt;

import static io.onelog.mqtt.FakePublishClient.getShard;
import static io.onelog.mqtt.TestClient.createPublish;
import static io.onelog.mqtt.codec.PacketType.PUBREL;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.mqtt.FakePublishClient.Write;
import io.onelog.stream.client.PublishOutcome;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stream of shard "b" has taken over a topic from that of shard "a". */
class ResendProbeTest {
  private static final int DUPLICATE_FLAG = 0x08;

  private final GatewayFixture fixture = new GatewayFixture();
  private final FakePublishClient publisher = fixture.publisher;
  private final TestClient client =
      fixture.connectDurably(MQTT_5, getShard("a"), getShard("b"), getShard("c"));

  @BeforeEach
  void resendBeforeNewPublish() {
    publisher.olderShards.add(getShard("a"));
    resendPublish("b/resent");
    client.publish("b/new", 1, 8);
    assertThat(publisher.probes).map(Write::shard).containsExactly(getShard("a"));
    assertThat(publisher.writes).isEmpty();
  }

  @Test
  void shouldAcknowledgeWithoutAppendIfFirstAttemptIsFound() {
    publisher.probes.removeFirst().complete(PublishOutcome.PACKET_ID_HELD);

    assertThat(client.takeEvents()).containsExactly("PUBREC 7");
    assertThat(publisher.getTopics()).containsExactly("b/new");
    publisher.writes.removeFirst().commit();
    client.sendAcknowledgment(PUBREL, 7);
    assertThat(publisher.writes).map(Write::shard).contains(getShard("a"));
  }

  @Test
  void shouldAppendInOrderIfFirstAttemptIsNotFound() {
    publisher.probes.removeFirst().commit();

    assertThat(publisher.getTopics()).containsExactly("b/resent", "b/new");
    assertThat(client.takeEvents()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"COMMITTED, b/resent b/new b/last", "PACKET_ID_HELD, b/new b/last"})
  void shouldKeepNewQos2PublishBehindResend(PublishOutcome outcome, String expectedTopics) {
    client.publish("b/last", 2, 9);
    assertThat(publisher.writes).isEmpty();

    publisher.probes.removeFirst().complete(outcome);
    completeProbes(PublishOutcome.COMMITTED);

    assertThat(publisher.getTopics()).containsExactly(expectedTopics.split(" ", -1));
  }

  @Test
  void shouldAppendNothingIfProbeIsFenced() {
    publisher.probes.removeFirst().complete(PublishOutcome.FENCED);

    assertThat(publisher.writes).isEmpty();
    assertThat(client.takeEvents()).doesNotContain("PUBREC 7");
  }

  @Test
  void shouldFindFirstAttemptOfPublishWithoutDuplicateFlag() {
    finishFirstPublishes();

    client.publish("b/resent-without-flag", 2, 9);
    completeProbes(PublishOutcome.PACKET_ID_HELD);
    client.sendAcknowledgment(PUBREL, 9);

    assertThat(client.takeEvents()).containsExactly("PUBREC 9");
    assertThat(publisher.getTopics()).isEmpty();
    assertThat(publisher.writes).map(Write::shard).contains(getShard("a"));
    client.publish("b/next", 2, 10);
    assertThat(publisher.probes).isNotEmpty();
  }

  @Test
  void shouldStopProbingShardThatAwaitsNoResend() {
    finishFirstPublishes();

    client.publish("b/first", 2, 9);
    client.publish("b/second", 2, 10);
    assertThat(publisher.writes).isEmpty();
    completeProbes(PublishOutcome.COMMITTED);

    assertThat(publisher.getTopics()).containsExactly("b/first", "b/second");
    assertThat(publisher.probes).isEmpty();
  }

  @Test
  void shouldReleaseInheritedPacketIdInOtherShardsWithoutWaitingForThem() {
    finishFirstPublishes();
    publisher.olderShards.clear();
    client.publish("b/first", 2, 9);
    publisher.writes.removeFirst().commit();
    client.sendAcknowledgment(PUBREL, 9);

    assertThat(publisher.writes)
        .map(Write::shard)
        .containsExactly(getShard("b"), getShard("a"), getShard("c"));
    publisher.writes.removeFirst().commit();
    assertThat(client.takeEvents()).containsExactly("PUBREC 9", "PUBCOMP 9");
  }

  @Test
  void shouldExcludeOwnPacketIdsFromQueryForInheritedOnes() {
    finishFirstPublishes();
    publisher.olderShards.clear();
    client.publish("b/first", 2, 9);
    client.publish("b/second", 2, 10);
    assertThat(publisher.countProbes).map(Write::packetId).containsExactly(0, 0, 0);
    completeProbes(PublishOutcome.PACKET_ID_HELD);

    client.publish("c/third", 2, 11);

    assertThat(publisher.countProbes).map(Write::packetId).containsExactly(0, 2, 0);
  }

  private void finishFirstPublishes() {
    completeProbes(PublishOutcome.COMMITTED);
    publisher.commitAll();
    publisher.writes.clear();
    assertThat(client.takeEvents()).containsExactly("PUBREC 7", "PUBACK 8");
  }

  private void completeProbes(PublishOutcome outcome) {
    while (!publisher.countProbes.isEmpty()) {
      publisher.countProbes.removeFirst().complete(outcome);
    }
    for (int count = publisher.probes.size(); count > 0; count--) {
      publisher.probes.removeFirst().complete(outcome);
    }
  }

  private void resendPublish(String topic) {
    ByteBuffer packet = client.codec.encode(createPublish(topic, 2, 7).build());
    client.send(packet.put(0, (byte) (packet.get(0) | DUPLICATE_FLAG)));
  }
}
