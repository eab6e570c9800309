package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Session expiry with real replication, disks and clock agreement. */
@Tag("slow")
class SessionClockTest {
  private static final int EXPIRY_SECONDS = 60;

  /** Just below the simulated {@code storage.min_free_bytes}. */
  private static final int RESERVE_BYTES = 63 << 10;

  private ScriptedScenario scenario = new ScriptedScenario();
  private List<SimulatedNode> storageNodes = scenario.cluster.getNodes(NodeRole.STORAGE);

  @ParameterizedTest
  @ValueSource(ints = {40, 75})
  void shouldExcludeOutageOnDiskReserve(int availableSeconds) {
    fillDisks();
    connectDevice(EXPIRY_SECONDS).abort();
    runForSeconds(1);
    storageNodes.forEach(node -> node.getProcess().pause());
    runForSeconds(70);
    storageNodes.forEach(node -> node.getProcess().resume());
    runForSeconds(availableSeconds);

    assertThat(connectDevice(0).isSessionPresent()).isEqualTo(availableSeconds < EXPIRY_SECONDS);
  }

  /** The voters keep running, so nothing but the session shard has an outage. */
  @ParameterizedTest
  @ValueSource(ints = {40, 75})
  void shouldExcludeOutageOfShardAloneOnDiskReserve(int availableSeconds) {
    List<List<NodeRole>> nodeRoles = new ArrayList<>();
    nodeRoles.addAll(Collections.nCopies(3, List.of(NodeRole.STORAGE)));
    nodeRoles.add(List.of(NodeRole.GATEWAY));
    nodeRoles.addAll(Collections.nCopies(3, List.of(NodeRole.CONTROLLER)));
    scenario =
        new ScriptedScenario(
            new ClusterShape(nodeRoles, 1, 1, 0, ClusterShape.createFixedShape().tuning()));
    storageNodes = scenario.cluster.getNodes(NodeRole.STORAGE);

    shouldExcludeOutageOnDiskReserve(availableSeconds);
  }

  @Test
  void shouldNotResumeExpiredSessionAfterRollingRestartOnDiskReserve() {
    connectDevice(10).abort();
    fillDisks();
    storageNodes.forEach(node -> node.getHost().getDisk().setCapacityBytes(Long.MAX_VALUE));
    for (int count = 0; count < 4; count++) {
      restartLeader();
      runForSeconds(3);
    }

    assertThat(connectDevice(0).isSessionPresent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {55, 70})
  void shouldIgnoreFastClockOfLeader(int offlineSeconds) {
    connectDevice(EXPIRY_SECONDS).abort();
    getLeader().getHost().setClockRate(1.5);
    runForSeconds(offlineSeconds);

    assertThat(connectDevice(0).isSessionPresent()).isEqualTo(offlineSeconds < EXPIRY_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.5, 10})
  void shouldKeepSessionForWholeIntervalDespiteFastClock(double clockRate) {
    connectDevice(EXPIRY_SECONDS).disconnect(false);
    getLeader().getHost().setClockRate(clockRate);
    scenario.simulator.runFor(Duration.ofSeconds(EXPIRY_SECONDS).minusMillis(300));

    assertThat(connectDevice(0).isSessionPresent()).isTrue();
  }

  @Test
  void shouldEndSessionOnTimeWithRightClocks() {
    runForSeconds(30);
    connectDevice(EXPIRY_SECONDS).disconnect(false);
    scenario.simulator.runFor(Duration.ofSeconds(EXPIRY_SECONDS).plusMillis(300));

    assertThat(connectDevice(0).isSessionPresent()).isFalse();
  }

  /**
   * An idle shard logs this clock every 10 s, so each leader would otherwise lose up to as much.
   */
  @Test
  void shouldPassClockOnAtHandover() {
    connectDevice(1024).abort();
    long deadlineNanos = scenario.simulator.getNowNanos() + Duration.ofSeconds(1024 + 10).toNanos();
    for (int count = 0; count < 6; count++) {
      runForSeconds(8);
      restartLeader();
    }
    scenario.simulator.runFor(Duration.ofNanos(deadlineNanos - scenario.simulator.getNowNanos()));

    assertThat(connectDevice(0).isSessionPresent()).isFalse();
  }

  private void restartLeader() {
    SimulatedNode leader = getLeader();
    leader.stopGracefully();
    scenario.simulator.runUntil(() -> leader.getNode() == null, Duration.ofMinutes(1));
    leader.start();
  }

  private SimulatedNode getLeader() {
    StreamInfo sessions = scenario.cluster.getMetadata().getSessionStream();
    int shardIndex = ClientIdPartitioner.getShardIndex("d1", sessions.getShardCount());
    return scenario.cluster.getNodes().get(sessions.shards().get(shardIndex).leaderId());
  }

  private void fillDisks() {
    for (SimulatedNode node : storageNodes) {
      var disk = node.getHost().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES);
    }
    runForSeconds(3);
  }

  private ScriptedDevice connectDevice(int expirySeconds) {
    ScriptedDevice device =
        scenario.openSocket(ScriptedScenario.GATEWAY_ID, ClusterShape.MQTT_PORT);
    device.setExpirySeconds(expirySeconds);
    assertThat(device.connect("d1", false, null)).isZero();
    return device;
  }

  private void runForSeconds(int seconds) {
    scenario.simulator.runFor(Duration.ofSeconds(seconds));
  }
}
