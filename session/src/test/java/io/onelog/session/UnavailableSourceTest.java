package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribes while no replica of some stream shards answers. */
class UnavailableSourceTest {
  private static final String TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0);
  private final List<SubscribeResult> results = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSubscribeAndMissNothingPublishedAfterSuback(boolean isFirstSubscription) {
    if (!isFirstSubscription) {
      device.subscribe("devices/other/commands", 1);
    }
    produceMessage(0, "before");
    cluster.runForSeconds(2);
    setAvailable(0, false);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).containsExactly(SubscribeResult.GRANTED);
    IntStream.range(0, SHARD_COUNT).forEach(index -> produceMessage(index, "p" + index));
    cluster.runForSeconds(2);
    assertThat(device.payloads).containsExactlyInAnyOrder("p1", "p2", "p3");
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    setAvailable(0, true);
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  /** The sources still serve the previous poll, which lacks the key, when the message commits. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 500", "false, 0", "false, 500"})
  void shouldMissNothingPublishedBetweenSubackAndADelayedBarrier(
      boolean isKnownUnavailable, int phaseMs) {
    int nodeCount = 5;
    SessionCluster large =
        new SessionCluster(
            1, SessionConfig.DEFAULT, new SessionCluster.Shape(nodeCount, 0, nodeCount, 1));
    ShardId source = new ShardId(COMMANDS, 0);
    List<Integer> replicaIds = large.getMetadata().getShard(source).replicas();
    int sessionNodeId =
        IntStream.range(0, nodeCount)
            .filter(id -> !replicaIds.contains(id))
            .findFirst()
            .orElseThrow();
    Device subscriber = new Device(large, large.findClientIdOnNode(sessionNodeId)).connect(0);
    subscriber.subscribe("devices/a/commands", 1);
    large.getShard(new ShardId(COMMANDS, 1)).setAvailable(false, true);
    if (isKnownUnavailable) {
      IntStream.range(0, nodeCount)
          .forEach(index -> large.getShard(new ShardId(COMMANDS, index)).setAvailable(false, true));
    }
    subscriber.handle.subscribe(List.of(Subscription.of("devices/b/commands", 1)), results::addAll);
    large.getSimulator().runFor(Duration.ofMillis(4050 + phaseMs));

    replicaIds.forEach(
        id -> large.getSimulator().getNetwork().blockLink("host" + sessionNodeId, "host" + id));
    subscriber.handle.subscribe(List.of(Subscription.of(TOPIC, 1)), results::addAll);
    large.runUntil(() -> results.size() == 2);
    large.getShard(source).setAvailable(true, true);
    large.produce(source, List.of(createMessage(TOPIC, 1, "after")));
    large.getSimulator().runFor(Duration.ofMillis(10));
    large.getSimulator().getNetwork().heal();
    large.runForSeconds(10);

    assertThat(subscriber.payloads).containsExactly("after");
  }

  @Test
  void shouldDeliverNoMessageThatWasCommittedJustBeforeOutage() {
    cluster.runForSeconds(2);
    produceMessage(0, "before");
    setAvailable(0, false);
    cluster.runForSeconds(1);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    setAvailable(0, true);
    cluster.runForSeconds(4);

    assertThat(results).containsExactly(SubscribeResult.GRANTED);
    expectFailure(
        "subscription-starts-early-in-unavailable-shard",
        () -> assertThat(device.payloads).isEmpty());
  }

  @Test
  void shouldWaitForTimeoutOnlyOnce() {
    device.subscribe("devices/a/commands", 1);
    setAvailable(0, false);
    subscribeAndWait("devices/b/commands", Duration.ofSeconds(3));

    subscribeAndWait(TOPIC, Duration.ofMillis(50));

    assertThat(results).hasSize(2);
  }

  @Test
  void shouldSendRetainedMessageOnceItsShardReturns() {
    cluster.publishRetained(TOPIC, 1, "retained");
    cluster.runForSeconds(2);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, false));

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, true));
    cluster.publish(TOPIC, 1, "live");
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("retained", "live");
  }

  @Test
  void shouldWaitForShardThatHasNeverAnnouncedAnOffset() {
    setAvailable(0, false);
    produceMessage(0, "before");

    subscribeAndWait(TOPIC, Duration.ofSeconds(5));
    assertThat(results).isEmpty();
    setAvailable(0, true);
    cluster.runForSeconds(3);

    assertThat(results).hasSize(1);
    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldDeliverNoEarlierMessageWhileFollowerOfShardIsReachable() {
    int sessionNodeId = cluster.getSessionShard("d1").getLeaderId();
    InMemoryShard source = cluster.getShard(new ShardId(COMMANDS, 0));
    if (source.getLeaderId() == sessionNodeId) {
      cluster.failOver(source, 0);
    }
    device.subscribe("devices/other/commands", 1);
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("host" + sessionNodeId), List.of("host" + source.getLeaderId()));
    produceMessage(0, "before");
    cluster.runForSeconds(60);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);
    produceMessage(0, "after");
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(10);

    assertThat(device.payloads).containsExactly("after");
  }

  @Test
  void shouldNotRepeatMessageOfEarlierSubscription() {
    device.subscribe(TOPIC, 1);
    cluster.runForSeconds(2);
    produceMessage(0, "command");
    cluster.runUntil(() -> !device.payloads.isEmpty());
    setAvailable(0, false);
    device.handle.unsubscribe(List.of(TOPIC), _ -> {});
    cluster.runForSeconds(5);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);
    setAvailable(0, true);
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("command");
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, "devices/+/commands", "$share/chargers/" + TOPIC})
  void shouldSkipOnlyMessagesWhoseCommitWasAnnounced(String filter) {
    produceMessage(0, "announced");
    cluster.runForSeconds(2);
    produceMessage(0, "before outage");
    setAvailable(0, false);
    cluster.runForSeconds(5);
    produceMessage(0, "during outage");
    cluster.runForSeconds(5);

    subscribeAndWait(filter, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);
    produceMessage(0, "after");
    cluster.runForSeconds(30);
    setAvailable(0, true);
    cluster.runForSeconds(4);

    assertThat(device.payloads).containsExactly("before outage", "during outage", "after");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void shouldKeepStartOfEachFilterAcrossFailovers(int failoverCount) {
    String otherTopic = "devices/other/commands";
    ShardId source = new ShardId(COMMANDS, 0);
    produceMessage(0, "announced");
    cluster.runForSeconds(3);
    setAvailable(0, false);
    produceMessage(0, "before first");
    cluster.runForSeconds(1);
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    produceMessage(0, "after first");
    cluster.produce(source, List.of(createMessage(otherTopic, 1, "before second")));
    cluster.runForSeconds(1);

    subscribeToWildcardAndRecover(otherTopic, failoverCount);

    assertThat(device.payloads)
        .containsExactly("before first", "after first", "before second", "after second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void shouldKeepDifferentStartsOfTwoFiltersAcrossFailovers(int failoverCount) {
    String otherTopic = "devices/other/commands";
    ShardId source = new ShardId(COMMANDS, 0);
    cluster.runForSeconds(2);
    // The replicas keep announcing commits, but no barrier is confirmed.
    cluster.getShard(source).setAvailable(false, true);
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    produceMessage(0, "after first");
    cluster.produce(source, List.of(createMessage(otherTopic, 1, "before second")));
    cluster.runForSeconds(2);

    subscribeToWildcardAndRecover(otherTopic, failoverCount);

    assertThat(device.payloads).containsExactly("after first", "after second");
  }

  @Test
  void shouldSendMessagesRetainedDuringOutageInOrder() {
    cluster.runForSeconds(2);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, false));
    cluster.publishRetained(TOPIC, 1, "replaced");
    cluster.publishRetained(TOPIC, 1, "latest");
    cluster.runForSeconds(1);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    subscribeAndWait(TOPIC, Duration.ofSeconds(1));
    cluster.publish(TOPIC, 1, "live");
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, true));
    cluster.runForSeconds(4);

    assertThat(device.payloads).containsExactly("replaced", "latest", "live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepStartWhenEveryNodeRestarts(boolean restartsBeforeSubscribe) {
    produceMessage(0, "announced");
    device.subscribe("devices/other/commands", 1);
    cluster.runForSeconds(2);
    setAvailable(0, false);
    produceMessage(0, "before");
    cluster.getSimulator().runFor(Duration.ofMillis(5));
    if (restartsBeforeSubscribe) {
      restartAllNodes();
    }
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);
    produceMessage(0, "after");
    restartAllNodes();

    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("before", "after");
  }

  @Test
  void shouldMissNothingWhileUnreachableShardKeepsCommitting() {
    cluster.runForSeconds(2);
    setAvailable(0, false);
    subscribeAndWait("devices/other/commands", Duration.ofSeconds(3));
    produceMessage(0, "before");
    cluster.getSimulator().runFor(Duration.ofMillis(20));
    device.handle.subscribe(List.of(Subscription.of(TOPIC, 1)), _ -> produceMessage(0, "after"));
    for (int count = 0; count < 600; count++) {
      cluster.getSimulator().runFor(Duration.ofMillis(100));
      cluster.produce(
          new ShardId(COMMANDS, 0), List.of(createMessage("devices/d2/commands", 1, "unrelated")));
    }

    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("before", "after");
  }

  @Test
  void shouldRefillFromOtherStreamsWhileNewLeaderCannotResolveStarts() {
    cluster.publishRetained("devices/d1/readings", 1, "retained");
    cluster.runForSeconds(2);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, false));
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(3);

    subscribeAndWait("devices/d1/readings", Duration.ofSeconds(1));

    assertThat(device.payloads).containsExactly("retained");
  }

  @Test
  void shouldMissNothingPublishedAfterSubackWhenClusterTimeStepsBack() {
    cluster.runForSeconds(2);
    setAvailable(0, false);
    cluster.failOver(cluster.getShard(new ShardId(COMMANDS, 0)), 0);
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    assertThat(results).hasSize(1);

    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      ClusterClock clock = cluster.getNodeProcess(nodeId).getClock();
      long offsetMillis = clock.getTimeMillis() - clock.getMonotonicMillis() - 60_000;
      clock.setCalibration(new Calibration(offsetMillis, 0, 0, 0, Long.MAX_VALUE, 0, true, false));
    }
    produceMessage(0, "after");
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("after");
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, "devices/+/commands", "$share/chargers/" + TOPIC})
  void shouldSkipAnnouncedMessagesThatRoutingHasNotReached(String filter) {
    device.subscribe("devices/other/commands", 1);
    cluster.getSessionShard("d1").setWritable(false);
    produceMessage(0, "announced");
    cluster.runForSeconds(2);
    setAvailable(0, false);
    cluster.getSessionShard("d1").setWritable(true);
    subscribeAndWait(filter, Duration.ofSeconds(10));
    assertThat(results).hasSize(1);
    produceMessage(0, "after");
    restartAllNodes();

    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("after");
  }

  private void subscribeToWildcardAndRecover(String otherTopic, int failoverCount) {
    subscribeAndWait("devices/+/commands", Duration.ofMillis(50));
    assertThat(results).hasSize(2);
    cluster.produce(
        new ShardId(COMMANDS, 0), List.of(createMessage(otherTopic, 1, "after second")));
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(2);
    }
    setAvailable(0, true);
    cluster.runForSeconds(6);
  }

  private void restartAllNodes() {
    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      cluster.restartNode(nodeId);
      cluster.runForSeconds(1);
    }
  }

  private void subscribeAndWait(String filter, Duration duration) {
    device.handle.subscribe(List.of(Subscription.of(filter, 1)), results::addAll);
    cluster.getSimulator().runFor(duration);
  }

  private void setAvailable(int shardIndex, boolean available) {
    cluster.getShard(new ShardId(COMMANDS, shardIndex)).setAvailable(available, available);
  }

  private void produceMessage(int shardIndex, String payload) {
    cluster.produce(new ShardId(COMMANDS, shardIndex), List.of(createMessage(TOPIC, 1, payload)));
  }
}
