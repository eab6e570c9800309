package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscribeTest {
  private static final String TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0);
  private final InMemoryShard sessionShard = cluster.getSessionShard("d1");

  @Test
  void shouldDeliverRecordsFromEveryPartition() {
    device.subscribe(TOPIC + "/#", 1);
    for (int index = 0; index < SHARD_COUNT; index++) {
      cluster.produce(
          new ShardId(COMMANDS, index),
          List.of(
              createMessage("devices/d2/commands", 2, "other"),
              createMessage(TOPIC, 2, "p" + index)));
    }
    cluster.settle();

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
    assertThat(cluster.getCount("onelog.session.reads")).isZero();
  }

  @Test
  void shouldMatchWildcardsAcrossStreams() {
    device.subscribe("devices/d1/#", 1);
    for (String topic :
        List.of(TOPIC, "devices/d1/readings/power", "devices/d1/other", "devices/d2/readings")) {
      cluster.publish(topic, 1, topic);
    }
    cluster.settle();

    assertThat(device.payloads)
        .containsExactlyInAnyOrder(TOPIC, "devices/d1/readings/power", "devices/d1/other");
  }

  @Test
  void shouldStartAfterAcknowledgedRecordsThatRoutingHasNotReached() {
    device.subscribe("devices/other/commands", 1);
    sessionShard.setWritable(false);
    cluster.publish(TOPIC, 1, "before");
    cluster.settle();
    cluster.getSimulator().schedule(Duration.ofMillis(50), () -> sessionShard.setWritable(true));
    device.subscribe(TOPIC, 1);
    cluster.publish(TOPIC, 1, "after");
    cluster.settle();

    assertThat(device.payloads).containsExactly("after");
  }

  @Test
  void shouldRepeatLargeSubscribeOnceShardIsWritable() {
    String topic = "large/" + "x".repeat(2000);
    sessionShard.setWritable(false);
    cluster.getSimulator().schedule(Duration.ofMillis(50), () -> sessionShard.setWritable(true));
    device.subscribe(topic, 1);
    cluster.publish(topic, 1, "after");
    cluster.settle();

    assertThat(device.payloads).containsExactly("after");
  }

  @Test
  void shouldLeaveNoGapWhenShardFallsBehindAnotherOnItsNode() {
    InMemoryShard neighbor = cluster.getSessionShard("d3");
    assertThat(neighbor).isNotSameAs(sessionShard);
    while (neighbor.getLeaderId() != sessionShard.getLeaderId()) {
      cluster.failOver(neighbor, 0);
    }
    new Device(cluster, "d3").connect(0).subscribe(TOPIC, 1);
    device.subscribe(TOPIC, 1);
    sessionShard.setWritable(false);
    cluster.publish(TOPIC, 1, "first");
    cluster.settle();
    sessionShard.setWritableWithoutNotification();
    cluster.publish(TOPIC, 1, "second");
    cluster.settle();

    assertThat(device.payloads).containsExactly("first", "second");
  }

  @Test
  void shouldNotDeliverEarlierRecordsAfterFailover() {
    device.subscribe("devices/other/commands", 1);
    cluster.publish(TOPIC, 1, "before");
    cluster.getSimulator().runFor(Duration.ofMillis(5));
    device.subscribe(TOPIC, 1);
    cluster.failOver(sessionShard, 0);
    cluster.publish(TOPIC, 1, "after");
    cluster.settle();

    assertThat(device.payloads).containsExactly("after");
  }

  @Test
  void shouldWriteNothingForUnchangedSubscriptionOrIdleSession() {
    device.subscribe(TOPIC, 1);
    int entryCount = sessionShard.getEntryCount();
    device.subscribe(TOPIC, 1);
    cluster.publish("devices/d1/readings", 1, "no subscriber");
    cluster.runForSeconds(30);

    assertThat(sessionShard.getEntryCount()).isEqualTo(entryCount);
  }

  @Test
  void shouldStopDeliveringAfterUnsubscribe() {
    device.subscribe(TOPIC, 1);
    List<Boolean> existed = new ArrayList<>();
    device.handle.unsubscribe(List.of(TOPIC, "unknown"), existed::addAll);
    cluster.settle();
    cluster.publish(TOPIC, 1, "late");
    cluster.settle();

    assertThat(existed).containsExactly(true, false);
    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldMergeOverlappingSubscriptionsIntoOneDelivery() {
    device.subscribe(
        new Subscription("a/+", 1, false, false, 0, 7),
        new Subscription("a/#", 2, false, true, 0, 9),
        Subscription.of("a/b", 0));
    cluster.publish(new MqttMessage("a/b", 2, true, new byte[1], MessageProperties.NONE));
    cluster.settle();

    assertThat(device.deliveries).hasSize(1);
    Delivery delivery = device.deliveries.getFirst();
    assertThat(delivery.qos()).isEqualTo(2);
    assertThat(delivery.retain()).isTrue();
    assertThat(delivery.subscriptionIds()).containsExactly(7, 9);
  }

  @Test
  void shouldClearRetainFlagAndUseLowerQos() {
    device.subscribe("a", 2);
    cluster.publish(new MqttMessage("a", 1, true, new byte[1], MessageProperties.NONE));
    cluster.settle();

    assertThat(device.deliveries.getFirst().retain()).isFalse();
    assertThat(device.deliveries.getFirst().qos()).isEqualTo(1);
  }

  @Test
  void shouldWithholdOwnMessagesFromNoLocalSubscription() {
    device.subscribe(new Subscription("chat", 1, true, false, 0, 0));
    device.connect(1);
    assertThat(device.handle.hasNoLocalSubscription()).isTrue();

    MessageProperties own = MessageProperties.NONE.withPublisherId(device.session.sessionId());
    cluster.publish(createMessage("chat", 1, "own").withProperties(own));
    cluster.publish("chat", 1, "other");
    cluster.settle();
    assertThat(device.payloads).containsExactly("other");
  }

  @Test
  void shouldRefuseSubscriptionsBeyondLimit() {
    Device limited = new Device(new SessionCluster(1, SessionCluster.TINY_CONFIG), "d1").connect(0);
    limited.subscribe("a", 1).subscribe("b", 1).subscribe("c", 1);

    assertThat(
            limited.subscribe(
                Subscription.of("$share/group/d", 1),
                Subscription.of("d", 1),
                Subscription.of("e", 1),
                Subscription.of("a", 2)))
        .containsExactly(
            SubscribeResult.GRANTED,
            SubscribeResult.QUOTA_EXCEEDED,
            SubscribeResult.QUOTA_EXCEEDED,
            SubscribeResult.GRANTED);
  }

  @Test
  void shouldFollowTopicIntoNewStreamAndBack() {
    device.subscribe("$streams/orders/+", 1);
    cluster.publish("$streams/orders/k", 1, "catch-all");
    cluster.createStream(4, "orders", "$streams/orders/{key}/#");
    cluster.publish("$streams/orders/k", 1, "orders");
    cluster.settle();
    cluster.deleteStream(4);
    cluster.publish("$streams/orders/k", 1, "catch-all again");
    cluster.settle();

    assertThat(device.payloads).containsExactlyInAnyOrder("catch-all", "orders", "catch-all again");
  }

  @Test
  void shouldMoveToCatchAllStreamWhenInitialStreamIsDeleted() {
    device.subscribe(TOPIC, 1).disconnect();
    cluster.publish(TOPIC, 1, "deleted");
    cluster.settle();
    cluster.deleteStream(COMMANDS);
    cluster.settle();
    cluster.publish(TOPIC, 1, "kept");
    device.connect(0);
    cluster.settle();

    assertThat(device.payloads).containsExactly("kept");
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "deleted")).isOne();
  }

  @Test
  void shouldReplaceSubscriptionWithoutLosingMessages() {
    device.subscribe("a", 2);
    cluster.publish("a", 2, "before");
    device.subscribe("a", 1);
    cluster.publish("a", 2, "after");
    cluster.settle();

    assertThat(device.payloads).containsExactly("before", "after");
    assertThat(device.deliveries.getLast().qos()).isOne();
  }

  @Test
  void shouldFinishStartedExchangeAfterUnsubscribe() {
    device.subscribe("a", 2).acknowledging = false;
    cluster.publish("a", 2, "started");
    cluster.settle();

    device.handle.unsubscribe(List.of("a"), _ -> {});
    cluster.settle();
    device.handle.markReceived(device.deliveries.getFirst().packetId());
    cluster.settle();

    assertThat(device.releases).containsExactly(device.deliveries.getFirst().packetId());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldReportRemovedFiltersWhetherOrNotFailoverKeepsUnsubscribe(int keptCount) {
    Device client = new Device(cluster, "c1").connect(0);
    client.subscribe("a", 1).subscribe("$share/g/b", 1);
    cluster.runForSeconds(2);
    InMemoryShard sessionShard = cluster.getSessionShard("c1");
    sessionShard.setCommitsHeld(true);
    List<String> filters = List.of("a", "unknown", "$share/g/b");
    List<List<Boolean>> results = new ArrayList<>();
    client.handle.unsubscribe(filters, results::add);
    client.handle.unsubscribe(filters, results::add);
    cluster.settle();

    cluster.failOver(sessionShard, keptCount);
    sessionShard.setCommitsHeld(false);
    cluster.runForSeconds(2);

    assertThat(results).containsExactly(List.of(true, false, true), List.of(false, false, false));
  }
}
