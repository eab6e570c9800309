package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader hears of an idle connection only when it needs it. */
class FailoverCostTest {
  private static final int DEVICE_COUNT = 200;

  /** Shorter than the time until a gateway sends the digest of its idle connections. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(200);

  private final SessionCluster cluster = new SessionCluster();
  private final List<Device> devices =
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(
              index ->
                  new Device(cluster, "d" + index)
                      .connect(0)
                      .subscribe("devices/d" + index + "/commands", 1))
          .toList();
  private final InMemoryShard shard = cluster.getSessionShard("d7");

  @BeforeEach
  void activateNewestVersion() {
    cluster.enableEvents();
    cluster.runForSeconds(2);
  }

  @Test
  void shouldAttachOnlyConnectionThatHasCommand() {
    cluster.failOver(shard, 0);
    cluster.publish("devices/d7/commands", 1, "stop");
    cluster.getSimulator().runFor(URGENT_PERIOD);

    assertThat(devices.get(7).payloads).containsExactly("stop");
    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();

    cluster.runForSeconds(120);
    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
  }

  @Test
  void shouldAttachOnlyConnectionThatIsTakenOver() {
    cluster.failOver(shard, 0);
    cluster.getSimulator().runFor(Duration.ofMillis(50));

    new Device(cluster, "d7").connect(1);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
  }

  @Test
  void shouldAttachOnlyConnectionThatSubscribes() {
    cluster.failOver(shard, 0);
    cluster.getSimulator().runFor(Duration.ofMillis(50));

    devices.get(7).subscribe("tariffs", 1);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
  }

  @Test
  void shouldDeliverToContinuedConnectionAfterTwoFailovers() {
    failOverAndIdle();
    failOverAndIdle();

    cluster.publish("devices/d7/commands", 1, "stop");
    cluster.settle();

    assertThat(devices.get(7).payloads).containsExactly("stop");
    assertThat(cluster.getMessageCount(SessionRequest.Attach.class)).isOne();
    assertThat(cluster.getCount("onelog.session.connections.lost")).isZero();
  }

  @Test
  void shouldDeliverRecordsThatWereQueuedBeforeFailover() {
    devices.forEach(device -> device.subscribe("tariffs", 1));
    devices.forEach(device -> device.handle.setWritable(false));
    cluster.settle();
    cluster.publish("tariffs", 1, "night");
    cluster.settle();
    cluster.failOver(shard, 0);
    cluster.runForSeconds(2);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class))
        .isEqualTo(countDevicesOfShard());
    devices.forEach(device -> device.handle.setWritable(true));
    cluster.runForSeconds(2);
    assertThat(devices).allSatisfy(device -> assertThat(device.payloads).containsExactly("night"));
  }

  @Test
  void shouldWaitForContinuedConnectionInTakeover() {
    failOverAndIdle();

    new Device(cluster, "d7").connect(1);
    cluster.settle();

    assertThat(devices.get(7).closeReason).isEqualTo(CloseReason.TAKEN_OVER);
    assertThat(cluster.getCount("onelog.session.takeovers")).isOne();
  }

  @Test
  void shouldDescribeAndDisconnectContinuedConnection() {
    failOverAndIdle();
    List<SessionAdministration.Report> reports = new ArrayList<>();

    ((SessionShard) shard.getLeaderStateMachine())
        .getAdministration()
        .applyAction("d7", SessionAdministration.Action.DISCONNECT, 0, reports::add, () -> {});
    cluster.settle();

    assertThat(reports.getFirst().session().gateway()).isNotNull();
    assertThat(devices.get(7).closeReason).isEqualTo(CloseReason.ADMINISTRATIVE_ACTION);
  }

  @Test
  void shouldLoseContinuedConnectionsOneGracePeriodAfterTheirGateway() {
    cluster.failOver(shard, 0);
    cluster.runForSeconds(10);

    cluster.restartGateway(0);
    cluster.runForSeconds(13);
    assertThat(cluster.getCount("onelog.session.connections.lost")).isZero();

    cluster.runForSeconds(10);
    assertThat(cluster.getCount("onelog.session.connections.lost")).isEqualTo(DEVICE_COUNT);
  }

  @Test
  void shouldCloseIdleConnectionThatWasDisplacedWhileItsGatewayWasCutOff() {
    cluster.getGateway(0).getProcess().pause();
    new Device(cluster, "d7").connect(1);
    cluster.failOver(shard, 0);

    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(3);

    assertThat(devices.get(7).closeReason).isEqualTo(CloseReason.TAKEN_OVER);
  }

  @Test
  void shouldAttachEveryConnectionAfterAcceptedLoss() {
    cluster.acceptLoss(shard, shard.getEntryCount());
    cluster.runForSeconds(2);

    assertThat(cluster.getMessageCount(SessionRequest.Attach.class))
        .isEqualTo(countDevicesOfShard());
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 31, 32, 33, 48, 100, 300})
  void shouldExpireInheritedAndOwnSessionsOnTime(int expirySeconds) {
    Device device = new Device(cluster, "d7");
    device.expirySeconds = expirySeconds;
    device.connect(0).disconnect();
    cluster.settle();
    cluster.failOver(shard, 0);

    for (int count = 1; count <= 2; count++) {
      cluster.runForSeconds(expirySeconds - 2);
      assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(count - 1);
      cluster.runForSeconds(4);
      assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(count);
      device.connect(0).disconnect();
    }
  }

  /** Fails over, and runs beyond the grace period of the inherited connections. */
  private void failOverAndIdle() {
    cluster.failOver(shard, 0);
    cluster.runForSeconds(60);
  }

  private long countDevicesOfShard() {
    return IntStream.range(0, DEVICE_COUNT)
        .filter(index -> cluster.getSessionShard("d" + index).equals(shard))
        .count();
  }
}
