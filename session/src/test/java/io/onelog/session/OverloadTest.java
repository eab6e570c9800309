package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A storm of connects or of lost connections waits in the gateway, and wastes no work. */
class OverloadTest {
  private static final int DEVICE_COUNT = 300;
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
