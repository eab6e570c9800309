package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.onelog.core.ShardId;
import io.onelog.core.Stage;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 store the shards, 3 to 5 vote, and 6 and 7 are the gateways. */
class WriteRelayTest {
  private static final int GATEWAY_ID = 6;
  private static final int SHARD_COUNT = 3;
  private static final String CLIENT_ID = "meter";

  private ScriptedScenario scenario = new ScriptedScenario(createShape(true, 0));
  private ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, CLIENT_ID);
  private int readingCount;

  @Test
  void shouldForwardAllPublishesThroughOneStorageNode() {
    int relayId = findRelayId();
    long startCount = countRelayedBatches(relayId);

    IntStream.range(0, SHARD_COUNT).forEach(this::publishTo);

    assertThat(countRelayedBatches(relayId) - startCount).isEqualTo(SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStoreEachPublishOnceSoonAfterRelayFails(boolean isCrash) {
    SimulatedNode relay = getNode(findRelayId());
    int leaderId = (relay.getId() + 1) % 3;
    long startOffset = getCommitOffset(leaderId);

    if (isCrash) {
      relay.getProcess().crash();
    } else {
      relay.getProcess().pause();
    }
    for (int index = 0; index < 15; index++) {
      device.publishWithoutWaiting(findTopic(leaderId), "reading");
      scenario.simulator.runFor(Duration.ofMillis(16));
    }
    scenario.simulator.runFor(Duration.ofMillis(60));
    assertThat(getCommitOffset(leaderId) - startOffset).isEqualTo(15);

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(getCommitOffset(leaderId) - startOffset).isEqualTo(15);
  }

  @Test
  void shouldWriteDirectlyToLeaderThatRelayCannotReach() {
    int relayId = findRelayId();
    int leaderId = (relayId + 1) % 3;

    cutLink(relayId, leaderId);

    assertThat(measurePublish(leaderId)).isLessThan(Duration.ofMillis(1700));
  }

  @Test
  void shouldNotNoticeCutLinkToLeader() {
    int leaderId = (findRelayId() + 1) % 3;

    cutLink(GATEWAY_ID, leaderId);

    assertThat(measurePublish(leaderId)).isLessThan(Duration.ofMillis(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldUseRelayOnlyAroundCutLinkUnlessSparse(int leaderId) {
    restartWith(createShape(false, 0));
    runLoad(Duration.ofSeconds(2));
    assertThat(IntStream.range(0, 3).mapToLong(this::countRelayedBatches).sum()).isZero();

    cutLink(GATEWAY_ID, leaderId);

    assertThat(measurePublish(leaderId)).isLessThan(Duration.ofMillis(1700));
    assertThat(IntStream.range(0, 3).mapToLong(this::countRelayedBatches).sum()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldChooseNearestSiteWhateverTheGatewaysOwn(int nearestId) {
    restartWith(createShape(true, 3));
    IntStream.range(0, 3)
        .filter(id -> id != nearestId)
        .mapToObj(ClusterShape::getHostName)
        .forEach(host -> scenario.simulator.getNetwork().setHostDelay(host, Duration.ofMillis(5)));

    runLoad(Duration.ofSeconds(3));

    assertThat(findRelayId()).isEqualTo(nearestId);
  }

  /**
   * In simulated time, the hops and the commit of a publish to a remote leader take about 26 ms.
   * Timers with unrelated phases would add about 10 ms.
   */
  @Test
  void shouldHardlyWaitInRelayOrLeaderIfDevicesPublishRarely() {
    ClusterShape shape = createShape(true, 3);
    shape.tuning().put("replication.group_commit_interval", "1250us");
    shape.tuning().put("replication.max_flush_deferral", "10ms");
    restartWith(shape);
    scenario.simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofNanos(300_000));
    Duration hostDelay = Duration.ofNanos(2_500_000);
    IntStream.range(0, 3)
        .mapToObj(ClusterShape::getHostName)
        .forEach(host -> scenario.simulator.getNetwork().setHostDelay(host, hostDelay));
    List<ScriptedDevice> meters =
        IntStream.range(0, 150)
            .mapToObj(number -> scenario.resumeSession(GATEWAY_ID, CLIENT_ID + number))
            .toList();
    publishInTurn(meters, 3000);
    Timer roundTrips =
        getNode(GATEWAY_ID)
            .getProcess()
            .getEnvironment()
            .metrics()
            .get("onelog.stage")
            .tag("stage", Stage.PUBLISH_ROUND_TRIP.getLabel())
            .timer();
    long startCount = roundTrips.count();
    double startMillis = roundTrips.totalTime(MILLISECONDS);

    publishInTurn(meters, 3000);

    assertThat(
            (roundTrips.totalTime(MILLISECONDS) - startMillis) / (roundTrips.count() - startCount))
        .isLessThan(29);
  }

  @Test
  void shouldNotStorePublishThatRelayHoldsWhileRestartedGatewayConfirmsRevocation() {
    assertHeldPublishIsRefused(SimulatedNode::start);
  }

  @Test
  void shouldNotStorePublishThatRelayHoldsWhileGatewayIsDeclaredDead() {
    assertHeldPublishIsRefused(_ -> scenario.simulator.runFor(Duration.ofMillis(1200)));
  }

  /** The publish is delayed by less than the age at which a leader questions its clock. */
  private void assertHeldPublishIsRefused(Consumer<SimulatedNode> afterCrash) {
    int relayId = findRelayId();
    int leaderId = (relayId + 1) % 3;
    long startOffset = getCommitOffset(leaderId);
    long startCount = countRelayedBatches(relayId);
    scenario
        .simulator
        .getNetwork()
        .blockLink(ClusterShape.getHostName(relayId), ClusterShape.getHostName(leaderId));
    device.publishWithoutWaiting(findTopic(leaderId), "held");
    scenario.simulator.runFor(Duration.ofMillis(30));
    assertThat(countRelayedBatches(relayId)).isEqualTo(startCount + 1);

    getNode(GATEWAY_ID).getProcess().crash();
    afterCrash.accept(getNode(GATEWAY_ID));
    scenario.simulator.runFor(Duration.ofMillis(400));
    scenario.simulator.getNetwork().heal();
    scenario.simulator.runFor(Duration.ofSeconds(5));

    assertThat(getCommitOffset(leaderId)).isEqualTo(startOffset);
  }

  private void restartWith(ClusterShape shape) {
    scenario = new ScriptedScenario(shape);
    device = scenario.resumeSession(GATEWAY_ID, CLIENT_ID);
  }

  private int findRelayId() {
    runLoad(Duration.ofSeconds(2));
    long[] counts = IntStream.range(0, 3).mapToLong(this::countRelayedBatches).toArray();
    publishTo(0);
    List<Integer> relayIds =
        IntStream.range(0, 3).filter(id -> countRelayedBatches(id) > counts[id]).boxed().toList();
    assertThat(relayIds).hasSize(1);
    return relayIds.getFirst();
  }

  private void runLoad(Duration duration) {
    for (long step = 0; step < duration.toMillis() / 50; step++) {
      publishTo((int) (step % 3));
      scenario.simulator.runFor(Duration.ofMillis(50));
    }
  }

  private void publishInTurn(List<ScriptedDevice> meters, int publishCount) {
    List<String> topics = IntStream.range(0, 3).mapToObj(this::findTopic).toList();
    for (int index = 0; index < publishCount; index++) {
      meters.get(index % meters.size()).publishWithoutWaiting(topics.get(index % 3), "reading");
      scenario.simulator.runFor(Duration.ofNanos(2_900_000));
    }
  }

  private Duration measurePublish(int leaderId) {
    long startNanos = scenario.simulator.getNowNanos();
    publishTo(leaderId);
    return Duration.ofNanos(scenario.simulator.getNowNanos() - startNanos);
  }

  private void publishTo(int leaderId) {
    assertThat(device.publish(findTopic(leaderId), "reading" + readingCount++, false)).isZero();
  }

  /** Returns a topic of the shard whose preferred leader is {@code leaderId}. */
  private String findTopic(int leaderId) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "d" + number)
        .filter(
            key ->
                requireNonNull(scenario.cluster.getMetadata().getShard(getShardId(key)))
                        .replicas()
                        .getFirst()
                    == leaderId)
        .findFirst()
        .orElseThrow();
  }

  private ShardId getShardId(String key) {
    return scenario.cluster.getShardId(scenario.cluster.getShape().computePartition("mqtt", key));
  }

  private long getCommitOffset(int leaderId) {
    return requireNonNull(getNode(leaderId).getReplica(getShardId(findTopic(leaderId))))
        .getCommitOffset();
  }

  private long countRelayedBatches(int nodeId) {
    Counter counter =
        getNode(nodeId)
            .getProcess()
            .getEnvironment()
            .metrics()
            .counter("onelog.stream.relayed.batches");
    return (long) counter.count();
  }

  private void cutLink(int firstId, int secondId) {
    scenario
        .simulator
        .getNetwork()
        .partition(
            List.of(ClusterShape.getHostName(firstId)),
            List.of(ClusterShape.getHostName(secondId)));
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.getNodes().get(nodeId);
  }

  private static ClusterShape createShape(boolean isSparse, int siteCount) {
    ClusterShape separated = ClusterShape.createSeparatedShape(3);
    SortedMap<String, String> tuning = new TreeMap<>(separated.tuning());
    if (isSparse) {
      tuning.put("relay.min_publish_gap", "0ms");
      tuning.put("relay.min_batches_per_round", "0");
    }
    return new ClusterShape(separated.nodeRoles(), SHARD_COUNT, 1, siteCount, tuning);
  }
}
