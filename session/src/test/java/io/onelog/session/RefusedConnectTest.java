package io.onelog.session;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The session shard commits a CONNECT after its gateway has refused it. */
class RefusedConnectTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndSessionThatRefusedConnectHasCreated(boolean hasFailover) {
    refuseConnect(hasFailover);

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepSessionThatRefusedConnectHasResumed(boolean hasFailover) {
    device.connect(0).subscribe("commands", 1).disconnect();
    cluster.publish("commands", 1, "stop");
    refuseConnect(hasFailover);

    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    cluster.settle();
    assertThat(device.payloads).containsExactly("stop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPublishDelayedWillOfEarlierConnection(boolean hasFailover) {
    connectWithWill(0, 60).dropConnection();
    cluster.runForSeconds(20);
    refuseConnect(hasFailover);
    refuseConnect(hasFailover);
    cluster.runForSeconds(30);
    assertThat(listWills()).isEmpty();

    cluster.runForSeconds(12);
    assertThat(listWills()).containsExactly("earlier");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "3600,false", "3600,true"})
  void shouldPublishWillOfLostConnectionAfterGracePeriod(long expirySeconds, boolean hasFailover) {
    device.expirySeconds = expirySeconds;
    connectWithWill(1, 0);
    cluster.restartGateway(1);
    cluster.runForSeconds(6);
    refuseConnect(hasFailover);
    cluster.runForSeconds(5);
    assertThat(listWills()).isEmpty();

    cluster.runForSeconds(15);
    assertThat(listWills()).containsExactly("earlier");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3600})
  void shouldCancelRestoredWillAtAcceptedConnect(long expirySeconds) {
    device.expirySeconds = expirySeconds;
    connectWithWill(1, 0).handle.release();
    cluster.settle();
    device.expirySeconds = 3600;
    refuseConnect(false);

    assertThat(device.connect(0).session.sessionPresent()).isEqualTo(expirySeconds > 0);
    cluster.runForSeconds(100);
    assertThat(listWills()).isEmpty();
    assertThat(device.closeReason).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPublishWillOnceIfRefusalIsReplayed(boolean isReportKept) {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    int connectEntryCount = shard.getUncommittedCount();
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    cluster.settle();
    cluster.failOver(shard, isReportKept ? shard.getUncommittedCount() : connectEntryCount);
    shard.setCommitsHeld(false);
    cluster.runForSeconds(60);

    assertThat(listWills()).containsExactly("earlier");
  }

  @Test
  void shouldRestoreWillIfPausedGatewayRefusesCommittedConnect() {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    device.isGatewayPaused = true;
    device.startConnect(0);
    cluster.runForSeconds(35);

    assertThat(listWills()).containsExactly("earlier");
  }

  @Test
  void shouldRestoreWillIfRefusalIsReportedAfterGracePeriod() {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    refuseConnectDuringPartition();

    assertThat(listWills()).containsExactly("earlier");
  }

  /** The refusal of the first attempt is reported after the second one has committed. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 3"})
  void shouldRestoreWillAfterTwoOverlappingRefusals(
      boolean isRetryReportedFirst, int failoverCount) {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    refuseConnectWithoutReport();
    InMemoryShard shard = cluster.getSessionShard("d1");
    Device retry = new Device(cluster, "d1");
    retry.will = device.will;
    retry.isGatewayPaused = true;
    shard.setCommitsHeld(!isRetryReportedFirst);
    retry.startConnect(1);
    cluster.runForSeconds(6);
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(shard, 0);
      cluster.settle();
    }
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(8);
    shard.setCommitsHeld(false);
    cluster.runForSeconds(100);

    assertThat(listWills()).containsExactly("earlier");
  }

  @Test
  void shouldNotReportSessionOfUnreportedRefusalAsPresent() {
    new Device(cluster, "d1").connect(0).handle.disconnect(false, 0);
    cluster.settle();
    refuseConnectWithoutReport();

    Device retry = new Device(cluster, "d1").connect(1);

    expectFailure(
        "retry-overtakes-refusal", () -> assertThat(retry.session.sessionPresent()).isFalse());
  }

  /** The gateway closes the socket without CONNACK, and makes the same call as for a refusal. */
  @Test
  void shouldNotPublishWillOfUnansweredConnect() {
    connectWithWill(0, 0).disconnect();
    refuseConnectDuringPartition();

    expectFailure("unanswered-connect-publishes-will", () -> assertThat(listWills()).isEmpty());
  }

  @Test
  void shouldEndSecondRefusedConnectionWithoutMemoryForSuspendedWill() {
    device.expirySeconds = 60;
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    refuseConnect(false);
    cluster.setShareBytes(HeapShare.SESSIONS, 100);
    refuseConnect(false);
    cluster.runForSeconds(100);

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  private void refuseConnectDuringPartition() {
    refuseConnectWithoutReport();
    cluster.runForSeconds(25);
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(100);
  }

  private void refuseConnectWithoutReport() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("host3"), List.of("host0", "host1", "host2"));
    shard.setCommitsHeld(false);
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDiscardWillAtLateDisconnectOfEarlierConnection(boolean isRefusalFirst) {
    SessionHandle earlier = connectWithWill(1, 30).handle;
    InMemoryShard shard = cluster.getSessionShard("d1");
    Device successor = new Device(cluster, "d1");
    successor.isGatewayPaused = true;
    shard.setCommitsHeld(!isRefusalFirst);
    successor.startConnect(0);
    cluster.settle();
    earlier.disconnect(false, SessionHandle.KEEP_EXPIRY);
    cluster.settle();
    shard.setCommitsHeld(false);
    cluster.runForSeconds(100);

    assertThat(cluster.getCount("onelog.session.takeovers")).isEqualTo(1);
    assertThat(listWills()).isEmpty();
  }

  @Test
  void shouldLogDiscardOfSuspendedWillAfterConnAck() {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    int connectEntryCount = shard.getEntryCount();

    shard.setCommitsHeld(false);
    cluster.runForSeconds(60);
    assertThat(shard.getEntryCount()).isEqualTo(connectEntryCount + 1);
    assertThat(listWills()).isEmpty();
  }

  @Test
  void shouldKeepSessionAfterRefusedCleanStart() {
    device.connect(0).disconnect();
    device.cleanStart = true;
    refuseConnect(false);
    device.cleanStart = false;
    device.connect(1);

    expectFailure(
        "refused-connect-ends-session", () -> assertThat(device.session.sessionPresent()).isTrue());
  }

  /** Later connections of the device have a will with another payload. */
  private Device connectWithWill(int gatewayIndex, long delaySeconds) {
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "earlier"), delaySeconds);
    device.connect(gatewayIndex);
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "later"), delaySeconds);
    return device;
  }

  private List<String> listWills() {
    return cluster.getStreams().getPublishedWills();
  }

  private void refuseConnect(boolean hasFailover) {
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    if (hasFailover) {
      cluster.failOver(shard, shard.getUncommittedCount());
    }
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    shard.setCommitsHeld(false);
    cluster.settle();
  }
}
