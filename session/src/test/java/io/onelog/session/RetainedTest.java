package io.onelog.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.Tombstones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedTest {
  private SessionCluster cluster = new SessionCluster();
  private Device device = new Device(cluster, "d1").connect(0);

  private List<String> subscribe(Subscription subscription) {
    cluster.settle();
    device.payloads.clear();
    device.subscribe(subscription);
    cluster.runForSeconds(2);
    return device.payloads;
  }

  @Test
  void shouldDeliverLatestRetainedMessageOfEachMatchingTopic() {
    cluster.publishRetained("devices/k1/commands", 2, "replaced");
    cluster.publishRetained("devices/k1/commands", 2, "k1");
    cluster.publish("devices/k1/commands", 2, "not retained");
    cluster.publishRetained("devices/k2/commands/limit", 0, "k2");
    cluster.publishRetained("devices/k3/readings", 1, "k3");
    cluster.publishRetained("devices", 1, "parent");
    cluster.publishRetained("devices2", 1, "sibling");

    assertThat(subscribe(Subscription.of("devices/k1/commands", 1))).containsExactly("k1");
    assertThat(subscribe(Subscription.of("devices/+/commands/#", 1)))
        .containsExactlyInAnyOrder("k1", "k2");
    assertThat(subscribe(Subscription.of("devices/#", 1)))
        .containsExactlyInAnyOrder("k1", "k2", "k3", "parent");
    assertThat(device.deliveries).allMatch(delivery -> delivery.retain() && delivery.qos() <= 1);
  }

  @Test
  void shouldKeepRetainedMessageUntilNewStreamOfItsTopicReplacesIt() {
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      cluster.publishRetained("alarms/" + index, 1, "old" + index);
    }
    cluster.publishRetained("alarms/7/detail", 1, "other stream");
    expected.add("other stream");
    cluster.createStream(4, "alarms", "alarms/{key}");
    for (int index = 0; index < 40; index += 4) {
      cluster.publish("alarms/" + index, 1, "not retained");
      cluster.publishRetained("alarms/" + (index + 1), 1, "new" + index);
      cluster.publishRetained("alarms/" + (index + 2), 1, "");
      MessageProperties expiring = MessageProperties.NONE.withExpirySeconds(1);
      cluster.publish(new MqttMessage("alarms/" + (index + 3), 1, true, new byte[1], expiring));
      expected.addAll(List.of("old" + index, "new" + index));
    }
    cluster.runForSeconds(2);

    assertThat(subscribe(Subscription.of("alarms/#", 1)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(subscribe(Subscription.of("alarms/0", 1))).containsExactly("old0");
    assertThat(subscribe(Subscription.of("alarms/1", 1))).containsExactly("new0");
    assertThat(subscribe(Subscription.of("alarms/2", 1))).isEmpty();
  }

  @Test
  void shouldNotDeliverDeletedMessageWhoseTombstoneIsCollectedDuringScan() {
    List<String> topics = IntStream.range(0, 40).mapToObj(index -> "alarms/" + index).toList();
    topics.forEach(topic -> cluster.publishRetained(topic, 1, "deleted"));
    cluster.createStream(4, "alarms", "alarms/{key}");
    topics.forEach(topic -> cluster.publishRetained(topic, 1, ""));
    cluster.runForSeconds(2);
    device.subscribe(new Subscription("alarms/#", 1, false, false, 2, 0));
    int probedNodeId =
        (cluster.getSessionShard("d1").getLeaderId() + 1) % SessionCluster.STORAGE_NODE_COUNT;
    cluster.getNodeProcess(probedNodeId).pause();
    assertThat(subscribe(Subscription.of("alarms/#", 1))).isEmpty();

    int catchAllId = cluster.getMetadata().getStreamByName("mqtt").id();
    for (int index = 0; index < SessionCluster.SHARD_COUNT; index++) {
      cluster
          .getShard(new ShardId(catchAllId, index))
          .applyRetainedChange(new RetainedChange.Supersession(0, Long.MAX_VALUE, topics));

      cluster
          .getShard(new ShardId(4, index))
          .applyRetainedChange(
              new RetainedChange.TombstoneCollection(
                  0, Long.MAX_VALUE, Tombstones.hashTopics(topics), new long[0]));
    }
    cluster.getNodeProcess(probedNodeId).resume();
    cluster.runForSeconds(5);

    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldNotSendLiveMessageAgainAsRetainedWhenSubscribeIsReplayed() {
    cluster.settle();
    cluster.getSessionShard("d1").setCommitsHeld(true);
    device.handle.subscribe(List.of(Subscription.of("a", 2)), _ -> {});
    cluster.settle();
    cluster.publishRetained("a", 2, "value");
    cluster.settle();

    cluster.failOver(cluster.getSessionShard("d1"), 100);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("value");
  }

  @Test
  void shouldDeleteRetainedMessageAndForwardEmptyPayload() {
    cluster.publishRetained("a", 1, "value");
    subscribe(Subscription.of("a", 1));
    cluster.publishRetained("a", 1, "");
    cluster.settle();

    assertThat(device.payloads).containsExactly("value", "");
    assertThat(device.deliveries).extracting(Delivery::retain).containsExactly(true, false);
    assertThat(subscribe(Subscription.of("a", 1))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "1, 1, 0", "2, 0, 0"})
  void shouldFollowRetainHandling(int retainHandling, int firstCount, int secondCount) {
    cluster.publishRetained("a", 1, "value");
    Subscription subscription = new Subscription("a", 1, false, false, retainHandling, 7);

    assertThat(subscribe(subscription)).hasSize(firstCount);
    assertThat(subscribe(subscription)).hasSize(secondCount);
    assertThat(device.deliveries)
        .allMatch(delivery -> delivery.subscriptionIds().equals(List.of(7)));
  }

  @Test
  void shouldNotDeliverExpiredRetainedMessage() {
    cluster.publish(
        new MqttMessage("a", 1, true, new byte[1], MessageProperties.NONE.withExpirySeconds(5)));

    assertThat(subscribe(Subscription.of("a", 1))).hasSize(1);
    cluster.runForSeconds(5);
    assertThat(subscribe(Subscription.of("a", 1))).isEmpty();
  }

  @Test
  void shouldRedeliverRetainedMessageWhoseRecordRetentionHasDeleted() {
    cluster.publishRetained("a", 1, "value");
    cluster.settle();
    cluster
        .getShard(cluster.getStreams().resolveShard(SessionCluster.createMessage("a", 1, "")))
        .deleteRecords();
    device.acknowledging = false;
    subscribe(Subscription.of("a", 1));

    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("value", "value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", ""})
  void shouldDeliverMessagesThatAreReplacedDuringScan(String replacement) {
    startBlockedScan();
    IntStream.range(0, 20).forEach(index -> cluster.publishRetained("t/" + index, 1, replacement));

    finishScan();

    assertThat(device.deliveries).hasSize(40).filteredOn(Delivery::retain).hasSize(20);
  }

  @Test
  void shouldDeliverMessagesThatAreReplacedLongBeforeScanResumes() {
    startBlockedScan();
    IntStream.range(0, 20).forEach(index -> cluster.publishRetained("t/" + index, 1, "new"));
    replaceOtherMessages();

    finishScan();

    assertThat(device.deliveries).filteredOn(Delivery::retain).hasSize(20);
  }

  /** Each topic's first value must arrive with RETAIN, and then each later one, once. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void shouldJoinReplacedAndLiveMessagesWhileScanAdvancesSlowly(long seed) {
    cluster = new SessionCluster(seed, SessionCluster.TINY_CONFIG);
    device = new Device(cluster, "d1").connect(0);
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, List<String>> expected = new TreeMap<>();
    for (int index = 0; index < 80; index++) {
      cluster.publishRetained("t/" + index, 2, "first");
      expected.put("t/" + index, new ArrayList<>(List.of("retained first")));
    }
    device.handle.setWritable(false);
    subscribe(Subscription.of("t/+", 2));

    for (int step = 0; step < 160; step++) {
      String topic = "t/" + random.nextInt(expected.size());
      String payload = random.nextInt(4) == 0 ? "" : "v" + step;
      cluster.publishRetained(topic, 2, payload);
      expected.get(topic).add(payload);
      if (step % 40 == 20) {
        replaceOtherMessages();
        cluster.failOver(cluster.getSessionShard("d1"), 100);
      }
      device.handle.setWritable(step % 8 == 0);
      cluster.getSimulator().runFor(Duration.ofMillis(5));
    }
    finishScan();
    cluster.runForSeconds(20);

    Map<String, List<String>> received = new TreeMap<>();
    for (Delivery delivery : device.deliveries) {
      received
          .computeIfAbsent(delivery.message().topic(), _ -> new ArrayList<>())
          .add(
              (delivery.retain() ? "retained " : "")
                  + new String(delivery.message().payload(), UTF_8));
    }
    assertThat(received).isEqualTo(expected);
  }

  @Test
  void shouldDeliverReplacedMessagesWhoseRecordsRetentionHasDeleted() {
    startBlockedScan();
    deleteCatchAllRecords();
    IntStream.range(0, 20).forEach(index -> cluster.publishRetained("t/" + index, 1, "new"));
    replaceOtherMessages();

    finishScan();

    assertThat(device.deliveries).filteredOn(delivery -> !delivery.retain()).hasSize(20);
    assertThat(device.deliveries).filteredOn(Delivery::retain).hasSize(20);
  }

  @Test
  void shouldRedeliverMessagesThatAreReplacedWhileOnlyTheInboxRefersToThem() {
    List<String> topics = IntStream.range(0, 20).mapToObj(index -> "t/" + index).toList();
    topics.forEach(topic -> cluster.publishRetained(topic, 1, topic));
    cluster.settle();
    deleteCatchAllRecords();
    device.acknowledging = false;
    subscribe(Subscription.of("t/+", 1));
    device.disconnect();
    replaceOtherMessages();
    topics.reversed().forEach(topic -> cluster.publishRetained(topic, 1, "new"));
    cluster.failOver(cluster.getSessionShard("d1"), 100);

    device.payloads.clear();
    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(40).containsAll(topics);
  }

  /** An endless search would not let the simulated time advance. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldEndSearchForCopiesInDeletedStream() {
    cluster.publishRetained("devices/d1/commands", 1, "retained");
    cluster.settle();
    device.acknowledging = false;
    subscribe(Subscription.of("devices/d1/commands", 1));
    subscribe(Subscription.of("t/0", 1));
    device.disconnect();
    cluster.failOver(cluster.getSessionShard("d1"), 100);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.settle();

    device.payloads.clear();
    device.acknowledging = true;
    device.connect(1);
    cluster.publishRetained("t/0", 1, "later");
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("later");
  }

  @ParameterizedTest
  @CsvSource({"3600, 40", "30, 20"})
  void shouldSweepReplacedMessagesOfOfflineSessionOnlyAfterTheirExpiry(
      long expirySeconds, int expectedCount) {
    List<String> topics = IntStream.range(0, 20).mapToObj(index -> "t/" + index).toList();
    MessageProperties properties = MessageProperties.NONE.withExpirySeconds(expirySeconds);
    topics.forEach(
        topic -> cluster.publish(new MqttMessage(topic, 1, true, new byte[1], properties)));
    cluster.settle();
    deleteCatchAllRecords();
    device.acknowledging = false;
    subscribe(Subscription.of("t/+", 1));
    device.disconnect();
    topics.reversed().forEach(topic -> cluster.publishRetained(topic, 1, "new"));
    cluster.failOver(cluster.getSessionShard("d1"), 100);

    int catchAllId = cluster.getMetadata().getStreamByName("mqtt").id();
    long[] heldOffsets = new long[SessionCluster.SHARD_COUNT];
    for (int round = 0; round < 12; round++) {
      IntStream.range(0, SessionCluster.SHARD_COUNT)
          .forEach(
              index ->
                  cluster
                      .getRetentionGuard()
                      .limitLogStart(
                          new ShardId(catchAllId, index),
                          1_000,
                          offset -> heldOffsets[index] = offset));
      cluster.runForSeconds(5);
    }
    device.payloads.clear();
    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(expectedCount);
    assertThat(LongStream.of(heldOffsets).sum()).isEqualTo(40 - expectedCount);
  }

  /** The deletion is committed at each instant between the subscription's barrier and its start. */
  @Test
  void shouldDeliverMessageBeforeItsDeletionDuringSubscribe() {
    Set<List<String>> outcomes = new HashSet<>();
    for (int delayMicros = 0; delayMicros < 20_000; delayMicros += 250) {
      cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
      device = new Device(cluster, "d1").connect(0);
      cluster.publishRetained("a", 1, "old");
      device.handle.subscribe(List.of(Subscription.of("a", 1)), _ -> {});
      cluster.getSimulator().runFor(Duration.ofNanos(delayMicros * 1000L));
      cluster.publishRetained("a", 1, "");
      cluster.runForSeconds(2);
      outcomes.add(List.copyOf(device.payloads));
    }

    assertThat(outcomes)
        .contains(List.of("old", ""))
        .isSubsetOf(List.of(List.of(), List.of("old", "")));
  }

  private void deleteCatchAllRecords() {
    int catchAllId = cluster.getMetadata().getStreamByName("mqtt").id();
    IntStream.range(0, SessionCluster.SHARD_COUNT)
        .forEach(index -> cluster.getShard(new ShardId(catchAllId, index)).deleteRecords());
  }

  private void replaceOtherMessages() {
    String payload = "x".repeat(100_000);
    IntStream.range(0, 400)
        .forEach(index -> cluster.publishRetained("other/" + index % 20, 1, payload));
  }

  private void startBlockedScan() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    device = new Device(cluster, "d1").connect(0);
    IntStream.range(0, 20).forEach(index -> cluster.publishRetained("t/" + index, 1, "old"));
    device.handle.setWritable(false);
    subscribe(Subscription.of("t/+", 1));
  }

  private void finishScan() {
    cluster.runForSeconds(2);
    device.handle.setWritable(true);
    cluster.runForSeconds(5);
  }

  @Test
  void shouldStopScanOnUnsubscribe() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    device = new Device(cluster, "d1").connect(0).subscribe("live", 1);
    IntStream.range(0, 50).forEach(index -> cluster.publishRetained("t/" + index, 1, "retained"));
    device.acknowledging = false;
    subscribe(Subscription.of("t/#", 1));

    device.handle.unsubscribe(List.of("t/#"), _ -> {});
    cluster.settle();
    device.acknowledging = true;
    List.copyOf(device.deliveries)
        .forEach(delivery -> device.handle.acknowledge(delivery.packetId()));
    cluster.publish("live", 1, "live");
    cluster.runForSeconds(2);

    assertThat(device.payloads).hasSize(5).endsWith("live");
  }

  @Test
  void shouldDeliverBacklogBeforeRetainedMessageOfRepeatedSubscribe() {
    cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    device = new Device(cluster, "d1").connect(0).subscribe("t", 1);
    device.disconnect();
    IntStream.range(0, 50).forEach(version -> cluster.publishRetained("t", 1, "" + version));
    cluster.settle();

    device.acknowledging = false;
    device.connect(0).subscribe("t", 1);
    device.acknowledging = true;
    List.copyOf(device.deliveries)
        .forEach(delivery -> device.handle.acknowledge(delivery.packetId()));
    cluster.runForSeconds(2);

    assertThat(device.payloads.stream().map(Integer::valueOf).toList()).hasSize(51).isSorted();
    assertThat(device.deliveries.getLast().retain()).isTrue();
  }

  /**
   * Each topic's values must arrive once each, in order, without a gap, and end with the latest.
   */
  @ParameterizedTest
  @MethodSource("io.onelog.session.RandomFaultTest#listSeeds")
  void shouldJoinRetainedAndLiveMessagesUnderFailovers(long seed) {
    cluster = new SessionCluster(seed, SessionCluster.TINY_CONFIG);
    device = new Device(cluster, "d1").connect(0);
    SplittableRandom random = new SplittableRandom(seed);
    int[] versions = new int[30];
    for (int step = 0; step < 200; step++) {
      int topic = step < versions.length ? step : random.nextInt(versions.length);
      cluster.publishRetained("t/" + topic, 2, Integer.toString(++versions[topic]));
      if (step == 40) {
        device.handle.subscribe(List.of(Subscription.of("t/+", 2)), _ -> {});
      } else if (step > 40 && random.nextInt(12) == 0) {
        cluster.failOver(cluster.getSessionShard("d1"), random.nextInt(3));
      } else if (random.nextInt(40) == 0) {
        cluster.restartNode(random.nextInt(SessionCluster.STORAGE_NODE_COUNT));
      }
      cluster.getSimulator().runFor(Duration.ofNanos(random.nextLong(4_000_000)));
    }
    cluster.runForSeconds(10);

    for (int topic = 0; topic < versions.length; topic++) {
      String name = "t/" + topic;
      List<Integer> received =
          device.deliveries.stream()
              .map(Delivery::message)
              .filter(message -> message.topic().equals(name))
              .map(message -> Integer.valueOf(new String(message.payload(), UTF_8)))
              .toList();
      assertThat(received)
          .as(name)
          .isNotEmpty()
          .isEqualTo(IntStream.rangeClosed(received.getFirst(), versions[topic]).boxed().toList());
    }
  }
}
