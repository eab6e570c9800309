package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.SHARD_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.server.migration.RetiredOperation;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  @CsvSource({
    TOPIC + ", true",
    TOPIC + ", false",
    "devices/+/commands, true",
    "$share/chargers/" + TOPIC + ", false"
  })
  void shouldDeliverExactlyTheMessagesAfterSuback(String filter, boolean isFirstSubscription) {
    if (!isFirstSubscription) {
      device.subscribe("devices/other/commands", 1);
    }
    produceMessage(0, "announced");
    cluster.runForSeconds(2);
    produceMessage(0, "before outage");
    setAvailable(0, false);
    cluster.runForSeconds(5);
    produceMessage(0, "during outage");

    subscribeAndProduceAtSuback(filter);
    cluster.runForSeconds(30);
    setAvailable(0, true);
    cluster.runForSeconds(4);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldDeliverOtherStreamsWhileWaitingMessageIsUnreadable(int qos) {
    InMemoryShard source = cluster.getShard(new ShardId(SessionCluster.COMMANDS, 0));
    cluster.activateNewestVersion();
    device.subscribe(TOPIC, 1).subscribe("alarms/d1", qos).disconnect();
    produceMessage(0, "first");
    produceMessage(0, "second");
    cluster.settle();
    setAvailable(0, false);
    cluster.startElection(source);
    device.connect(0);
    cluster.publish("alarms/d1", qos, "alarm");
    cluster.runForSeconds(2);
    assertThat(device.payloads).containsExactly("alarm");

    setAvailable(0, true);
    cluster.failOver(source, 0);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("alarm", "first", "second");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "0, true"})
  void shouldKeepExactStartAcrossFailoversAndRestarts(int failoverCount, boolean restartsNodes) {
    device.subscribe("devices/other/commands", 1);
    cluster.runForSeconds(2);
    setAvailable(0, false);
    produceMessage(0, "before");

    subscribeAndProduceAtSuback(TOPIC);
    cluster.runForSeconds(3);
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(3);
    }
    if (restartsNodes) {
      restartAllNodes();
    }
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  @ParameterizedTest
  @CsvSource({
    TOPIC + ", false",
    TOPIC + ", true",
    "devices/+/commands, true",
    "$share/chargers/" + TOPIC + ", true"
  })
  void shouldKeepStartIfShardAndSessionLeaderFailAfterSuback(String filter, boolean restartsNodes) {
    commitMessage("before");
    device.handle.subscribe(List.of(Subscription.of(filter, 1)), results::addAll);
    cluster.runUntil(() -> !results.isEmpty());
    assertThat(results).containsExactly(SubscribeResult.GRANTED);

    setAvailable(0, false);
    IntStream.range(0, SHARD_COUNT).forEach(index -> produceMessage(index, "p" + index));
    if (restartsNodes) {
      restartAllNodes();
    } else {
      cluster.runForSeconds(2);
      assertThat(device.payloads).containsExactlyInAnyOrder("p1", "p2", "p3");
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    setAvailable(0, true);
    cluster.runForSeconds(restartsNodes ? 6 : 3);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  /** The sources still serve the previous poll, which lacks the key, when they become available. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 500", "false, 0", "false, 500"})
  void shouldMissNothingAfterSubackIfBarrierIsDelayed(boolean isKnownUnavailable, int phaseMs) {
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
    List<InMemoryShard> unavailableShards =
        IntStream.range(0, nodeCount)
            .filter(index -> isKnownUnavailable || index == 1)
            .mapToObj(index -> large.getShard(new ShardId(COMMANDS, index)))
            .toList();
    unavailableShards.forEach(shard -> shard.setAvailable(false, true));
    subscriber.handle.subscribe(List.of(Subscription.of("devices/b/commands", 1)), _ -> {});
    large.getSimulator().runFor(Duration.ofMillis(4050 + phaseMs));

    replicaIds.forEach(
        id -> large.getSimulator().getNetwork().blockLink("host" + sessionNodeId, "host" + id));
    subscriber.handle.subscribe(
        List.of(Subscription.of(TOPIC, 1)),
        _ -> large.produce(source, List.of(createMessage(TOPIC, 1, "after"))));
    large.runForSeconds(2);
    unavailableShards.forEach(shard -> shard.setAvailable(true, true));
    large.getSimulator().runFor(Duration.ofMillis(10));
    large.getSimulator().getNetwork().heal();
    large.runForSeconds(10);

    assertThat(subscriber.payloads).containsExactly("after");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void shouldKeepStartOfEachFilterAcrossFailovers(int failoverCount) {
    commitMessage("before first");
    device.subscribe(TOPIC, 1);
    setAvailable(0, false);
    produceMessage(0, "after first");
    produceForOtherDevice("before second");
    cluster.runForSeconds(1);

    device.handle.subscribe(
        List.of(Subscription.of("devices/+/commands", 1)),
        _ -> produceForOtherDevice("after second"));
    cluster.getSimulator().runFor(Duration.ofMillis(50));
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(2);
    }
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("after first", "after second");
  }

  @Test
  void shouldKeepExactStartIfEveryNodeRestartsBeforeSubscribe() {
    device.subscribe("devices/other/commands", 1);
    cluster.runForSeconds(2);
    setAvailable(0, false);
    produceMessage(0, "before");
    restartAllNodes();

    subscribeAndProduceAtSuback(TOPIC);
    cluster.runForSeconds(3);
    restartAllNodes();
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  @Test
  void shouldMissNothingWhileUnreachableShardKeepsCommitting() {
    cluster.runForSeconds(2);
    setAvailable(0, false);
    subscribeAndWait("devices/d2/commands", Duration.ofSeconds(3));
    produceMessage(0, "before");

    subscribeAndProduceAtSuback(TOPIC);
    for (int count = 0; count < 600; count++) {
      cluster.getSimulator().runFor(Duration.ofMillis(100));
      produceForOtherDevice("unrelated");
    }
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  @Test
  void shouldMissNothingPublishedAfterSubackWhenClusterTimeStepsBack() {
    cluster.runForSeconds(2);
    setAvailable(0, false);
    cluster.failOver(cluster.getShard(new ShardId(COMMANDS, 0)), 0);
    subscribeAndProduceAtSuback(TOPIC);
    cluster.runForSeconds(3);

    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      ClusterClock clock = cluster.getNodeProcess(nodeId).getClock();
      long offsetMillis = clock.getTimeMillis() - clock.getMonotonicMillis() - 60_000;
      clock.setCalibration(new Calibration(offsetMillis, 0, 0, 0, Long.MAX_VALUE, 0, true, false));
    }
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  @Test
  void shouldNotWaitForShardToRepeatSubscription() {
    device.subscribe(TOPIC, 1);
    setAvailable(0, false);

    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    subscribeAndWait(TOPIC, Duration.ofMillis(50));

    assertThat(results).hasSize(2);
  }

  @Test
  void shouldSendOnlyLatestRetainedMessageOnceItsShardReturns() {
    cluster.runForSeconds(2);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, false));
    cluster.publishRetained(TOPIC, 1, "replaced");
    cluster.publishRetained(TOPIC, 1, "latest");
    device.handle.subscribe(
        List.of(Subscription.of(TOPIC, 1)), _ -> cluster.publish(TOPIC, 1, "live"));
    cluster.runForSeconds(3);

    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, true));
    cluster.runForSeconds(4);

    assertThat(device.payloads).containsExactly("latest", "live");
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
    setAvailable(0, true);
    cluster.runForSeconds(3);

    assertThat(results).hasSize(1);

    assertThat(device.payloads).containsExactly("command");
  }

  @Test
  void shouldRefillFromOtherStreamsWhileScanWaitsForItsShard() {
    cluster.publishRetained("devices/d1/readings", 1, "retained");
    device.subscribe(TOPIC, 1);
    IntStream.range(0, SHARD_COUNT).forEach(index -> setAvailable(index, false));
    subscribeAndWait(TOPIC, Duration.ofSeconds(3));
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(3);

    subscribeAndWait("devices/d1/readings", Duration.ofSeconds(1));

    assertThat(device.payloads).containsExactly("retained");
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

    subscribeAndProduceAtSuback(filter);
    cluster.runForSeconds(10);
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactlyInAnyOrder("p0", "p1", "p2", "p3");
  }

  /**
   * A session that resumes before routing has reached the start gets the records in between too.
   */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "4, true", "1, false", "2, false", "4, false"})
  void shouldMigrateDeferredStartOfPreviousRelease(int failoverCount, boolean isRouted) {
    device.subscribe(TOPIC, 1).disconnect();
    cluster.runForSeconds(2);
    setAvailable(0, false);
    produceMessage(0, "before");
    produceMessage(0, "after");
    cluster.runForSeconds(2);
    cluster
        .getSessionShard("d1")
        .appendReleasedOperation(
            RetiredOperation.class,
            new RetiredOperation.DeferStart(
                device.session.sessionId(),
                TOPIC,
                Map.of(new ShardId(COMMANDS, 0), new RetiredOperation.StartPosition(1, 1))));
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(
          cluster.getSessionShard("d1"), cluster.getSessionShard("d1").getUncommittedCount());
      cluster.runForSeconds(2);
    }

    setAvailable(0, isRouted);
    cluster.runForSeconds(6);
    device.connect(0);
    cluster.runForSeconds(3);
    setAvailable(0, true);
    cluster.runForSeconds(6);

    assertThat(device.payloads).containsExactly("after");
  }

  private void subscribeAndProduceAtSuback(String filter) {
    device.handle.subscribe(
        List.of(Subscription.of(filter, 1)),
        _ -> IntStream.range(0, SHARD_COUNT).forEach(index -> produceMessage(index, "p" + index)));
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

  private void commitMessage(String payload) {
    produceMessage(0, payload);
    cluster.runUntil(() -> cluster.getShard(new ShardId(COMMANDS, 0)).getUncommittedCount() == 0);
  }

  private void produceForOtherDevice(String payload) {
    cluster.produce(
        new ShardId(COMMANDS, 0), List.of(createMessage("devices/other/commands", 1, payload)));
  }

  private void produceMessage(int shardIndex, String payload) {
    cluster.produce(new ShardId(COMMANDS, shardIndex), List.of(createMessage(TOPIC, 1, payload)));
  }
}
