package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.InMemoryStreams.OpenSession;
import io.onelog.session.testing.SessionCluster;
import io.onelog.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectTest {
  private static final ShardId READINGS_SHARD = new ShardId(SessionCluster.READINGS, 2);

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");
  private final InMemoryShard sessionShard = cluster.getSessionShard("d1");

  @Test
  void shouldResumeSessionThroughAnotherGatewayWithGreaterEpoch() {
    SessionInfo first = device.connect(0).session;
    device.disconnect();
    SessionInfo second = device.connect(1).session;

    assertThat(first.sessionPresent()).isFalse();
    assertThat(second.sessionPresent()).isTrue();
    assertThat(second.sessionId()).isEqualTo(first.sessionId());
    assertThat(second.connectionEpoch()).isGreaterThan(first.connectionEpoch());
  }

  @Test
  void shouldDiscardSubscriptionsAndInboxOnCleanStart() {
    long firstId = device.connect(0).subscribe("a", 1).session.sessionId();
    device.disconnect();
    cluster.publish("a", 1, "before");
    cluster.settle();
    device.cleanStart = true;
    device.connect(0);
    cluster.publish("a", 1, "after");
    cluster.settle();

    assertThat(device.session.sessionPresent()).isFalse();
    assertThat(device.session.sessionId()).isGreaterThan(firstId);
    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldCloseOlderConnectionOnTakeover() {
    device.connect(0);
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.settle();

    assertThat(device.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
    assertThat(successor.session.sessionPresent()).isTrue();
    assertThat(successor.closeReason).isNull();
  }

  @Test
  void shouldTakeOverOnceFrozenGatewayIsLost() {
    device.connect(0);
    cluster.getGateway(0).getProcess().pause();
    Device successor = new Device(cluster, "d1");
    successor.startConnect(1);
    cluster.runForSeconds(4);
    cluster.settle();
    assertThat(successor.session).isNotNull();

    cluster.runForSeconds(10);
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(2);
    assertThat(device.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
    assertThat(successor.closeReason).isNull();
  }

  @Test
  void shouldRefuseConnectThatWaitedInFrozenGateway() {
    device.cleanStart = true;
    device.startConnect(0);
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(2);
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(device.closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(successor.closeReason).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void shouldIgnoreConnectThatNetworkDelayedPastNewerConnect(
      boolean isCancelled, boolean cleanStart) {
    device.connect(0).disconnect();
    cluster.runForSeconds(1);
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.blockLink(
        "host" + SessionCluster.STORAGE_NODE_COUNT, "host" + sessionShard.getLeaderId());
    device.cleanStart = cleanStart;
    device.startConnect(0);
    cluster.runForSeconds(1);
    if (isCancelled) {
      device.disconnect();
    }
    Device successor = new Device(cluster, "d1").connect(1).subscribe("a", 1);
    network.heal();
    cluster.runForSeconds(2);
    cluster.publish("a", 1, "after");
    cluster.settle();

    assertThat(device.closeReason).isEqualTo(isCancelled ? null : CloseReason.SERVER_BUSY);
    assertThat(successor.closeReason).isNull();
    assertThat(successor.payloads).containsExactly("after");
  }

  @Test
  void shouldNotAcceptDisplacedConnectAgainUnderLeaderWithLaterClock() {
    int nextLeaderId = (sessionShard.getLeaderId() + 1) % SessionCluster.STORAGE_NODE_COUNT;
    cluster.getSimulator().getHost("host" + nextLeaderId).adjustClock(Duration.ofSeconds(11));

    Device successor = displaceConnectWithLostConfirmation();

    assertThat(device.closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(successor.session).isNotNull();
    assertThat(successor.closeReason).isNull();
  }

  @Test
  void shouldDiscardWillOfConnectThatIsDisplacedBeforeItsConfirmation() {
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "offline"), 0);

    displaceConnectWithLostConfirmation();
    cluster.runForSeconds(2);

    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
  }

  private Device displaceConnectWithLostConfirmation() {
    sessionShard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    cluster.getGateway(0).getProcess().pause();
    cluster.failOver(sessionShard, sessionShard.getUncommittedCount());
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();
    return successor;
  }

  @Test
  void shouldTakeOverThroughGatewayThatHasNotHeardOfLatestConnect() {
    device.connect(0).disconnect();
    Device second = new Device(cluster, "d1").connect(1);
    device.connect(0);
    cluster.settle();

    assertThat(device.closeReason).isNull();
    assertThat(device.session.sessionPresent()).isTrue();
    assertThat(second.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldConnectOnceWhenLeaderChangesBeforeCommit(int keptCount) {
    sessionShard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    assertThat(device.session).isNull();

    cluster.failOver(sessionShard, keptCount);
    cluster.settle();
    assertThat(device.session.sessionPresent()).isFalse();
    assertThat(device.closeReason).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldEndConnectionThatWasCancelledBeforeCommit(int keptCount) {
    device.expirySeconds = 0;
    sessionShard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    device.disconnect();
    cluster.failOver(sessionShard, keptCount);
    cluster.settle();

    assertThat(device.session).isNull();
    assertThat(device.connect(1).session.sessionPresent()).isFalse();
    assertThat(cluster.getCount("onelog.session.takeovers")).isZero();
  }

  @Test
  void shouldHoldConnectsWithoutWritingWhileShardIsNotWritable() {
    device.connect(0);
    sessionShard.setWritable(false);
    int entryCount = sessionShard.getEntryCount();
    Device cancelled = new Device(cluster, "d1");
    cancelled.cleanStart = true;
    cancelled.startConnect(1);
    cluster.settle();
    cancelled.disconnect();
    Device successor = new Device(cluster, "d1");
    successor.startConnect(1);
    cluster.runForSeconds(10);
    assertThat(sessionShard.getEntryCount()).isEqualTo(entryCount);
    assertThat(device.closeReason).isNull();

    sessionShard.setWritable(true);
    cluster.settle();
    assertThat(successor.session.sessionPresent()).isTrue();
  }

  @Test
  void shouldRefuseConnectsBeyondWaitingLimit() {
    SessionCluster tiny = new SessionCluster(1, SessionCluster.TINY_CONFIG);
    List<Device> devices =
        IntStream.range(0, 600).mapToObj(n -> new Device(tiny, "d" + n)).toList();
    devices.forEach(waiting -> waiting.startConnect(0));
    tiny.runForSeconds(2);

    // Each of the 4 shards takes 2 connects in flight and 100 waiting ones.
    assertThat(devices).filteredOn(each -> each.session != null).hasSize(408);
    assertThat(devices)
        .filteredOn(each -> each.closeReason == CloseReason.SERVER_BUSY)
        .hasSize(192);
  }

  @Test
  void shouldExpireSessionOnlyAfterItsInterval() {
    device.expirySeconds = 60;
    device.connect(0).disconnect();
    cluster.runForSeconds(58);
    assertThat(device.connect(0).session.sessionPresent()).isTrue();

    cluster.runForSeconds(120);
    device.disconnect();
    cluster.failOver(sessionShard, 0);
    cluster.runForSeconds(61);
    assertThat(device.connect(0).session.sessionPresent()).isFalse();
    assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(1);
  }

  @Test
  void shouldApplyExpiryFromDisconnectAndLimitIt() {
    device.expirySeconds = ConnectOptions.NEVER_EXPIRES;
    assertThat(device.connect(0).session.expirySeconds()).isEqualTo(30 * 24 * 3600);

    device.handle.disconnect(false, 0);
    assertThat(device.connect(0).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldKeepConnectionsThroughFailoverAndGracePeriod() {
    device.connect(0);
    cluster.restartNode(sessionShard.getLeaderId());
    cluster.runForSeconds(60);
    cluster.getGateway(0).getProcess().resetConnections();
    cluster.runForSeconds(60);

    assertThat(device.closeReason).isNull();
    assertThat(cluster.getCount("onelog.session.connections.lost")).isZero();
  }

  @Test
  void shouldCloseConnectionWhoseGatewayWasAbsentBeyondGracePeriod() {
    device.connect(0);
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(25);
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(2);

    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 10, 22, 24, 26, 40})
  void shouldOpenUsedShardWheneverLeaderChanges(int failoverDelayMs) {
    long sessionId = device.connect(0).session.sessionId();
    List<String> completions = new ArrayList<>();
    device.handle.useShard(READINGS_SHARD, () -> completions.add("opened"));
    cluster.getSimulator().runFor(Duration.ofMillis(failoverDelayMs));
    cluster.failOver(sessionShard, 0);
    cluster.settle();

    assertThat(completions).hasSize(1);
    assertThat(cluster.getStreams().getOpenSessions())
        .containsExactly(new OpenSession(READINGS_SHARD, sessionId));
    assertThat(device.connect(1).session.usedShards()).containsExactly(READINGS_SHARD);
  }

  @Test
  void shouldCloseUsedShardsOfEndedSessionAfterFailover() {
    device.connect(0).handle.useShard(READINGS_SHARD, () -> {});
    cluster.settle();
    device.cleanStart = true;
    device.connect(0);
    assertThat(cluster.getStreams().getOpenSessions()).hasSize(1);

    cluster.failOver(sessionShard, 0);
    cluster.settle();
    assertThat(cluster.getStreams().getOpenSessions()).isEmpty();
    assertThat(device.session.usedShards()).isEmpty();
  }
}
