package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
  private static final String TOPIC = "devices/d1/commands";
  private static final ShardId SOURCE = new ShardId(SessionCluster.COMMANDS, 1);

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);

  private void produce(MqttMessage... messages) {
    cluster.produce(SOURCE, List.of(messages));
    cluster.settle();
  }

  private static MqttMessage createExpiringMessage(int qos, String payload, long expirySeconds) {
    return createMessage(TOPIC, qos, payload)
        .withProperties(MessageProperties.NONE.withExpirySeconds(expirySeconds));
  }

  @Test
  void shouldDeliverOfflineMessagesFromDiskExceptQos0() {
    device.disconnect();
    produce(createMessage(TOPIC, 0, "a"), createMessage(TOPIC, 1, "b"));
    produce(createMessage(TOPIC, 2, "c"));
    cluster.getShard(SOURCE).setCached(false);
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("b", "c");
    assertThat(device.deliveries).noneMatch(Delivery::duplicate);
  }

  @Test
  void shouldRepeatOnlyUnacknowledgedMessagesWithTheirPacketIds() {
    device.acknowledging = false;
    produce(
        createMessage(TOPIC, 1, "a"), createMessage(TOPIC, 1, "b"), createMessage(TOPIC, 0, "c"));
    device.handle.acknowledge(2);
    device.disconnect();
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("a", "b", "c", "a");
    assertThat(device.deliveries).extracting(Delivery::packetId).containsExactly(1, 2, 0, 1);
    assertThat(device.deliveries.getLast().duplicate()).isTrue();
  }

  @Test
  void shouldKeepWithinReceiveMaximumUntilExchangeEnds() {
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    produce(createMessage(TOPIC, 2, "a"), createMessage(TOPIC, 1, "b"));
    device.handle.markReceived(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a");

    device.handle.complete(1);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a", "b");
  }

  @Test
  void shouldKeepWithinQos2MaximumAcrossFailover() {
    device.qos2Maximum = 2;
    device.acknowledging = false;
    device.connect(0);
    produce(
        createMessage(TOPIC, 2, "a"),
        createMessage(TOPIC, 1, "b"),
        createMessage(TOPIC, 2, "c"),
        createMessage(TOPIC, 2, "d"));
    device.handle.markReceived(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a", "b", "c");

    device.handle.complete(1);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a", "b", "c", "d");
  }

  @Test
  void shouldSendNoQos1MessageWhileQos2WindowIsFull() {
    device.qos2Maximum = 1;
    device.acknowledging = false;
    device.connect(0);
    produce(createMessage(TOPIC, 2, "a"), createMessage(TOPIC, 1, "b"));
    device.handle.markReceived(1);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a");

    device.handle.complete(1);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a", "b");
  }

  @Test
  void shouldIgnoreAcknowledgmentsOfWrongTypeOrUnknownId() {
    device.acknowledging = false;
    produce(createMessage(TOPIC, 2, "a"));
    device.handle.acknowledge(1);
    device.handle.complete(1);
    device.handle.markReceived(2);
    device.disconnect();
    device.connect(0);
    cluster.settle();

    assertThat(device.deliveries).hasSize(2);
    assertThat(device.releases).isEmpty();
  }

  @Test
  void shouldEndExchangeOnNegativePubrecOrDiscard() {
    device.acknowledging = false;
    produce(createMessage(TOPIC, 2, "a"), createMessage(TOPIC, 1, "b"));
    device.handle.reject(1, 2, 0x80);
    device.handle.discard(device.deliveries.get(1));
    device.disconnect();
    device.connect(0);
    cluster.settle();

    assertThat(device.deliveries).hasSize(2);
    assertThat(device.releases).isEmpty();
  }

  @Test
  void shouldStayPausedAcrossFailover() {
    device.handle.setWritable(false);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    produce(createMessage(TOPIC, 0, "a"));
    assertThat(device.payloads).isEmpty();

    device.handle.setWritable(true);
    cluster.settle();
    assertThat(device.payloads).containsExactly("a");
  }

  @Test
  void shouldDropExpiredMessageAndForwardRemainingTime() {
    device.disconnect();
    produce(createExpiringMessage(2, "stale", 5), createExpiringMessage(2, "fresh", 100));
    cluster.runForSeconds(10);
    device.connect(0);
    cluster.settle();

    assertThat(device.payloads).containsExactly("fresh");
    assertThat(device.deliveries.getFirst().message().properties().expirySeconds()).isEqualTo(90);
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "expired")).isOne();
  }

  @Test
  void shouldCountExpiryOfRecordWithoutTimestampFromItsAppend() {
    device.disconnect();
    cluster.produceWithoutTimestamp(SOURCE, createExpiringMessage(2, "stale", 5));
    cluster.produceWithoutTimestamp(SOURCE, createExpiringMessage(2, "fresh", 100));
    cluster.runForSeconds(10);
    device.connect(0);
    cluster.settle();

    assertThat(device.payloads).containsExactly("fresh");
  }

  @Test
  void shouldFinishStartedQos2ExchangeOfExpiredMessage() {
    device.acknowledging = false;
    produce(createExpiringMessage(2, "a", 5));
    device.disconnect();
    cluster.runForSeconds(10);
    device.acknowledging = true;
    device.connect(0);
    cluster.settle();

    assertThat(device.releases).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void shouldOnlyReleaseExpiredQos2ExchangesThatPreviousLeaderMayHaveStarted(int offlineSeconds) {
    device.acknowledging = false;
    produce(createExpiringMessage(2, "started", 3));
    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(1);
    produce(createExpiringMessage(2, "unsent", 3));
    produce(createExpiringMessage(2, "also unsent", 3), createExpiringMessage(2, "fresh", 100));
    cluster.runForSeconds(offlineSeconds);
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("started", "fresh");
    assertThat(device.deliveries).extracting(Delivery::packetId).containsExactly(1, 4);
    assertThat(device.releases).containsExactly(1, 2, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldExpireQos2MessageThatPreviousLeaderRoutedWithoutChannel(boolean isInherited) {
    device.acknowledging = false;
    produce(createExpiringMessage(2, "started", 3));
    cluster.restartGateway(0);
    if (isInherited) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.runForSeconds(1);
    produce(createExpiringMessage(2, "unsent", 3), createExpiringMessage(2, "fresh", 100));
    cluster.runForSeconds(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(10);
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("started", "fresh");
  }

  @Test
  void shouldFinishQos2ExchangeThatStartedAfterChannelWasRestored() {
    device.acknowledging = false;
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("host3"), List.of("host0", "host1", "host2"));
    cluster.runForSeconds(5);
    produce(createExpiringMessage(2, "started", 20));
    cluster.getSimulator().getNetwork().heal();
    cluster.runUntil(() -> !device.deliveries.isEmpty());
    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(30);
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();

    assertThat(device.deliveries).hasSize(1);
    assertThat(device.releases).containsExactly(1);
  }

  @Test
  void shouldReleaseStartedQos2ExchangeOfDeletedRecord() {
    device.acknowledging = false;
    produce(createMessage(TOPIC, 2, "a"));
    device.disconnect();
    cluster.getShard(SOURCE).deleteRecords();
    device.connect(0);
    cluster.settle();

    assertThat(device.deliveries).hasSize(1);
    assertThat(device.releases).containsExactly(1);
  }

  @Test
  void shouldWrapPacketIdsWithoutSkippingAcrossFailovers() {
    int messageCount = 70_000;
    List<String> expected = IntStream.range(0, messageCount).mapToObj(Integer::toString).toList();
    for (int start = 0; start < messageCount; start += 1000) {
      cluster.produce(
          SOURCE,
          expected.subList(start, start + 1000).stream()
              .map(payload -> createMessage(TOPIC, 2, payload))
              .toList());
    }
    cluster.runUntil(() -> device.payloads.size() > 65_000);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runUntil(() -> device.payloads.size() > 65_600);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runUntil(() -> device.releases.size() == messageCount);

    assertThat(device.payloads).isEqualTo(expected);
    assertThat(device.deliveries.stream().map(Delivery::packetId).toList())
        .isEqualTo(IntStream.range(0, messageCount).mapToObj(n -> n % 65_535 + 1).toList());
  }

  @Test
  void shouldCountUnsentQos0EntriesAtDisconnect() {
    device.subscribe("news", 0);
    device.handle.setWritable(false);
    cluster.settle();
    cluster.publish("news", 0, "unsent");
    cluster.settle();

    device.disconnect();

    assertThat(device.payloads).isEmpty();
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "offline-qos0"))
        .isOne();
  }

  @Test
  void shouldApplyDefaultExpiryOfStreamUnlessMessageHasItsOwn() {
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 10);
    device.disconnect();
    produce(createMessage(TOPIC, 2, "stale"), createExpiringMessage(2, "own", 60));
    cluster.runForSeconds(8);
    produce(createMessage(TOPIC, 2, "fresh"));
    cluster.runForSeconds(3);

    device.connect(0);
    cluster.settle();

    assertThat(device.payloads).containsExactly("own", "fresh");
    assertThat(device.deliveries.getLast().message().properties().expirySeconds()).isEqualTo(7);
  }

  @Test
  void shouldAnswerRequestsWhileReceiveMaximumIsReached() {
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    produce(createMessage(TOPIC, 2, "sent"), createMessage(TOPIC, 2, "held"));

    device.handle.markReceived(device.deliveries.getFirst().packetId());

    assertThat(device.subscribe(Subscription.of("other", 1)))
        .containsExactly(SubscribeResult.GRANTED);
    assertThat(device.releases).hasSize(1);
    assertThat(device.payloads).containsExactly("sent");
  }
}
