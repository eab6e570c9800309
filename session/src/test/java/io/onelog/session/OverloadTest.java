package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A storm of connects or of lost connections waits in the gateway, and wastes no work. */
class OverloadTest {
  private static final int DEVICE_COUNT = 300;
  private static final int WAITING_COUNT = SessionCluster.TINY_CONFIG.limits().maxWaitingConnects();
  private static final int WINDOW_SIZE = SessionCluster.TINY_CONFIG.limits().maxConnectsInFlight();

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
  private final InMemoryShard shard = cluster.getSessionShard("d0");
  private final List<String> wills = cluster.getStreams().getPublishedWills();
  private final List<Device> devices = new ArrayList<>();
  private final List<String> clientIds =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "d" + index)
          .filter(clientId -> cluster.getSessionShard(clientId).equals(shard))
          .limit(DEVICE_COUNT)
          .toList();

  @BeforeEach
  void connectDevices() {
    cluster.activateNewestVersion();
    for (String clientId : clientIds) {
      Device device = new Device(cluster, clientId);
      device.will = new Will(createMessage("status/" + clientId, 1, clientId), 0);
      devices.add(device.connect(0));
    }
    cluster.settle();
  }

  @Test
  void shouldReportLostConnectionsWithinWindow() {
    shard.setCommitsHeld(true);
    devices.forEach(Device::dropConnection);
    cluster.runForSeconds(3);
    assertThat(cluster.getMessageCount(SessionRequest.Disconnect.class)).isEqualTo(WINDOW_SIZE);

    shard.setCommitsHeld(false);
    cluster.runForSeconds(5);
    assertThat(wills).hasSize(DEVICE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void shouldReportNormalDisconnectAheadOfLostConnections() {
    shard.setCommitsHeld(true);
    devices.subList(1, DEVICE_COUNT).forEach(Device::dropConnection);

    devices.getFirst().disconnect();

    assertThat(cluster.getMessageCount(SessionRequest.Disconnect.class)).isEqualTo(WINDOW_SIZE + 1);
  }

  @Test
  void shouldPublishQueuedWillBeforeItsDeviceResumes() {
    devices.forEach(Device::dropConnection);

    Device returned = new Device(cluster, clientIds.getLast()).connect(1);

    assertThat(returned.session.sessionPresent()).isTrue();
    assertThat(wills)
        .hasSizeLessThan(DEVICE_COUNT / 2)
        .anyMatch(will -> will.contains(clientIds.getLast()));
  }

  @Test
  void shouldKeepQueuedWillsThroughFailover() {
    devices.forEach(Device::dropConnection);

    cluster.failOver(shard, 0);
    new Device(cluster, clientIds.getLast()).connect(1);
    cluster.runForSeconds(5);

    assertThat(wills).hasSize(DEVICE_COUNT).doesNotHaveDuplicates();
    assertThat(cluster.getCount("onelog.session.connections.lost")).isZero();
  }

  @Test
  void shouldPublishWillOfConnectionWhoseGatewayReachesNewLeaderLate() {
    cluster.runForSeconds(2);
    cluster.getGateway(0).getProcess().pause();
    cluster.failOver(shard, 0);
    cluster.runForSeconds(2);
    cluster.getGateway(0).getProcess().resume();
    cluster.getSimulator().runFor(Duration.ofMillis(50));

    new Device(cluster, clientIds.getLast()).connect(1);
    cluster.runForSeconds(1);

    assertThat(wills).singleElement().asString().contains(clientIds.getLast());
  }

  @Test
  void shouldPaceReplayOfGatewayThatWasFrozenBeyondGracePeriod() {
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(20);
    shard.setCommitsHeld(true);
    cluster.getGateway(0).getProcess().resume();

    devices.forEach(Device::dropConnection);
    cluster.runForSeconds(3);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class))
        .isLessThanOrEqualTo(2L * WINDOW_SIZE);
    shard.setCommitsHeld(false);
    cluster.runForSeconds(5);
    assertThat(cluster.getMessageCount(SessionRequest.Disconnect.class))
        .isGreaterThanOrEqualTo(DEVICE_COUNT);
    assertThat(wills).hasSize(DEVICE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void shouldSpreadWillsOfLostGatewayOverTicks() {
    cluster.restartGateway(0);

    cluster.getSimulator().runUntil(() -> !wills.isEmpty(), Duration.ofMinutes(1));
    cluster.getSimulator().runFor(Duration.ofMillis(50));
    assertThat(wills).hasSizeLessThan(DEVICE_COUNT / 2);

    cluster.runForSeconds(1);
    assertThat(wills).hasSize(DEVICE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void shouldKeepSessionsWhoseConnectsWaitBeyondTheirExpiry() {
    List<Device> returning = createLeftDevices(3, null);

    returning.forEach(device -> device.startConnect(1));
    runWithSlowCommits(() -> returning.stream().allMatch(device -> device.session != null));

    assertThat(returning).allMatch(device -> device.session.sessionPresent());
  }

  @Test
  void shouldKeepSessionWhoseConnectWaitsInFrontOfSessionClient() {
    Device returning = createLeftDevices(3, null).getFirst();
    Cancellable report = returning.reportQueuedConnect(1);
    cluster.runForSeconds(10);

    returning.queueTime = Duration.ofSeconds(10);
    assertThat(returning.connect(1).session.sessionPresent()).isTrue();

    report.cancel();
    cluster.runForSeconds(3);
    assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(WAITING_COUNT - 1);
  }

  @Test
  void shouldCancelDelayedWillsWhoseConnectsWaitThroughOutage() {
    List<Device> returning =
        createLeftDevices(3600, new Will(createMessage("status/d", 1, "late"), 5));
    int willCount = wills.size();
    shard.setWritable(false);

    returning.forEach(device -> device.startConnect(1));
    cluster.runForSeconds(8);
    shard.setWritable(true);
    runWithSlowCommits(() -> returning.stream().allMatch(device -> device.session != null));

    cluster.runForSeconds(5);
    assertThat(wills).hasSize(willCount);
  }

  @Test
  void shouldKeepQueuedWillsThroughLongOutageOfLeader() {
    SimulatedProcess leader = cluster.getNodeProcess(shard.getLeaderId());
    leader.pause();
    cluster.runForSeconds(3);
    devices.forEach(Device::dropConnection);
    cluster.runForSeconds(17);
    shard.setCommitsHeld(true);
    leader.resume();
    cluster.runForSeconds(3);

    new Device(cluster, clientIds.getLast()).startConnect(1);
    cluster.runForSeconds(2);
    shard.setCommitsHeld(false);
    cluster.runForSeconds(5);

    assertThat(wills).hasSize(DEVICE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void shouldReportConnectsOfUnwritableShardAsBlocked() {
    List<Device> returning = createLeftDevices(3600, null);
    shard.setWritable(false);

    returning.subList(1, WAITING_COUNT).forEach(device -> device.startConnect(1));
    cluster.runForSeconds(3);
    returning.getFirst().startConnect(1);

    assertThat(returning).allMatch(device -> device.isConnectBlocked);
  }

  @Test
  void shouldSendAllQueuedEndReportsBeforeStop() {
    shard.setCommitsHeld(true);
    devices.forEach(Device::dropConnection);

    assertThat(cluster.getGateway(0).flushEndReports()).isFalse();
    cluster.runForSeconds(1);
    assertThat(cluster.getMessageCount(SessionRequest.Disconnect.class)).isEqualTo(DEVICE_COUNT);

    shard.setCommitsHeld(false);
    cluster.runForSeconds(1);
    assertThat(cluster.getGateway(0).flushEndReports()).isTrue();
  }

  @Test
  void shouldAwaitReportOfNormalDisconnectThroughFailoverBeforeStop() {
    devices.subList(1, DEVICE_COUNT).forEach(Device::disconnect);
    shard.setCommitsHeld(true);
    devices.getFirst().disconnect();
    assertThat(cluster.getGateway(0).flushEndReports()).isFalse();

    cluster.failOver(shard, 0);
    shard.setCommitsHeld(false);
    cluster.runUntil(() -> cluster.getGateway(0).flushEndReports());
    cluster.restartGateway(0);
    cluster.runForSeconds(60);

    assertThat(wills).isEmpty();
  }

  @Test
  void shouldWidenWindowAgainOnceCommitsStaySlow() {
    SessionCluster defaultCluster = new SessionCluster(1, SessionConfig.DEFAULT);
    defaultCluster.activateNewestVersion();
    List<Device> lost =
        clientIds.stream().map(id -> new Device(defaultCluster, id).connect(0)).toList();
    lost.getFirst().dropConnection();
    defaultCluster.runForSeconds(2);
    defaultCluster.getSessionShard("d0").commitDelay = Duration.ofMillis(100);

    lost.subList(1, DEVICE_COUNT).forEach(Device::dropConnection);
    defaultCluster.runForSeconds(6);

    assertThat(defaultCluster.getMessageCount(SessionRequest.Disconnect.class))
        .isEqualTo(DEVICE_COUNT);
  }

  @Test
  void shouldAdmitConnectBehindThoseThatWaitForStreamShard() {
    cluster.runForSeconds(2);
    cluster.getStreams().areWillReservationsStalled = true;
    for (String clientId : clientIds.subList(0, 2 * WINDOW_SIZE)) {
      Device charger = new Device(cluster, clientId);
      charger.will =
          new Will(
              new MqttMessage("status/" + clientId, 1, true, new byte[1], MessageProperties.NONE),
              0);
      charger.startConnect(1);
    }

    Device meter = new Device(cluster, clientIds.getLast());
    meter.startConnect(1);
    cluster.runForSeconds(3);

    assertThat(meter.closeReason).isNull();
    assertThat(meter.session).isNotNull();
  }

  /**
   * Makes as many devices as may wait in a gateway lose a connection, and returns their unconnected
   * successors.
   */
  private List<Device> createLeftDevices(long expirySeconds, Will will) {
    List<Device> leaving =
        clientIds.stream().limit(WAITING_COUNT).map(id -> new Device(cluster, id)).toList();
    for (Device device : leaving) {
      device.expirySeconds = expirySeconds;
      device.will = will;
      device.connect(0);
    }
    leaving.forEach(Device::dropConnection);
    cluster.runForSeconds(1);
    return clientIds.stream().limit(WAITING_COUNT).map(id -> new Device(cluster, id)).toList();
  }

  private void runWithSlowCommits(BooleanSupplier isDone) {
    for (int round = 0; round < DEVICE_COUNT && !isDone.getAsBoolean(); round++) {
      shard.setCommitsHeld(true);
      cluster.getSimulator().runFor(Duration.ofMillis(400));
      shard.setCommitsHeld(false);
      cluster.getSimulator().runFor(Duration.ofMillis(20));
    }
    assertThat(isDone.getAsBoolean()).isTrue();
  }

  @Test
  void shouldAdmitNewestConnectAfterClientHasTimedOut() {
    List<Device> returning =
        clientIds.stream().limit(50).map(id -> new Device(cluster, id)).toList();
    shard.setCommitsHeld(true);
    for (Device device : returning) {
      device.startConnect(1);
      cluster.getSimulator().runFor(Duration.ofMillis(20));
    }
    returning.get(WINDOW_SIZE).dropConnection();

    shard.setCommitsHeld(false);
    cluster.runUntil(() -> returning.getLast().session != null);

    assertThat(returning.get(WINDOW_SIZE + 1).session).isNull();
  }
}
