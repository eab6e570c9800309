package io.onelog.session;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device with a session expiry of 10 s is disconnected while its session shard cannot commit. */
class OutageExpiryTest {
  private final SessionCluster cluster = new SessionCluster();
  private final InMemoryShard shard = cluster.getSessionShard("d1");
  private final Device device = new Device(cluster, "d1");

  @BeforeEach
  void connectDevice() {
    device.expirySeconds = 10;
    device.connect(0);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 9", "false, 0, 11", "false, 3, 7", "true, 0, 7", "true, 0, 13"})
  void shouldCountExpiryFromRecovery(boolean hasNewLeader, int failoverCount, int offlineSeconds) {
    disconnectDuringOutage(false);
    if (hasNewLeader) {
      cluster.failOver(shard, shard.getUncommittedCount());
    }
    endOutage();
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(shard, 0);
      cluster.settle();
    }
    cluster.runForSeconds(offlineSeconds);

    assertThat(device.connect(1).session.sessionPresent()).isEqualTo(offlineSeconds < 10);
  }

  @ParameterizedTest
  @CsvSource({"false, 9", "false, 11", "true, 9", "true, 11"})
  void shouldCountExpiryFromStalledCommit(boolean hasNewLeader, int offlineSeconds) {
    disconnectDuringOutage(true);
    if (hasNewLeader) {
      cluster.failOver(shard, 0);
    }
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertThat(device.connect(1).session.sessionPresent()).isEqualTo(offlineSeconds < 10);
  }

  @Test
  void shouldExpireSessionWhileAnotherDisconnectStalls() {
    Device other =
        new Device(
            cluster,
            IntStream.range(0, 100)
                .mapToObj(index -> "client" + index)
                .filter(id -> cluster.getSessionShard(id).equals(shard))
                .findFirst()
                .orElseThrow());
    other.expirySeconds = 10;
    other.connect(0).disconnect();
    cluster.runForSeconds(1);
    disconnectDuringOutage(true);
    endOutage();

    assertThat(other.connect(1).session.sessionPresent()).isFalse();
    assertSessionResumes(device);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldResumeSessionForConnectThatAwaitsRecovery(boolean isWritable) {
    disconnectDuringOutage(isWritable);
    device.startConnect(1);
    cluster.runForSeconds(1);
    endOutage();
    cluster.runUntil(() -> device.session != null);

    assertThat(device.session.sessionPresent()).isTrue();
  }

  @Test
  void shouldExpireSessionThatIsNotResumed() {
    disconnectDuringOutage(false);
    endOutage();
    cluster.runForSeconds(11);

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @Test
  void shouldNotExtendExpiryOfNextDisconnect() {
    disconnectDuringOutage(false);
    endOutage();
    device.connect(0).disconnect();
    cluster.runForSeconds(11);

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 7", "false, 11", "true, 0", "true, 7", "true, 11"})
  void shouldDeferExpiryOfDisconnectBeforeOutage(boolean hasNewLeader, int offlineSeconds) {
    disconnectBeforeOutage(20);
    if (hasNewLeader) {
      cluster.failOver(shard, 0);
    }
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertThat(device.connect(1).session.sessionPresent()).isEqualTo(offlineSeconds < 10);
  }

  @Test
  void shouldExpireSessionDespiteRepeatedOutages() {
    disconnectBeforeOutage(20);
    for (int count = 0; count < 7; count++) {
      endOutage();
      cluster.runForSeconds(5);
      shard.setWritable(false);
      cluster.runForSeconds(5);
    }

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @Test
  void shouldExcludeWholeOutageFromExpiryOfEarlierDisconnect() {
    device.disconnect();
    device.expirySeconds = 60;
    device.connect(0);
    disconnectBeforeOutage(70);
    endOutage();
    cluster.runForSeconds(20);
    device.connect(1);

    assertThat(device.session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 7", "1, 13", "3, 13"})
  void shouldExcludeOutageFromExpiryDespiteCanceledConnects(int connectCount, int offlineSeconds) {
    reconnectWithDelayedWill();
    disconnectDuringOutage(true);
    for (int count = 0; count < connectCount; count++) {
      abortConnectAfterTimeout();
    }
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertResumeOutcome(offlineSeconds < 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 11})
  void shouldRestartExpiryAtEndOfUnansweredConnection(int offlineSeconds) {
    reconnectWithDelayedWill();
    device.dropConnection();
    cluster.runForSeconds(6);
    shard.setCommitsHeld(true);
    abortConnectAfterTimeout();
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertResumeOutcome(offlineSeconds < 10);
  }

  /** The shard is available for 1 s of the session's 60 s before the outage. */
  @ParameterizedTest
  @CsvSource({"false, 53", "false, 65", "true, 53", "true, 65"})
  void shouldExcludeOutageBeforeAndBetweenCanceledConnects(boolean isWritable, int offlineSeconds) {
    device.expirySeconds = 60;
    reconnectWithDelayedWill();
    device.dropConnection();
    cluster.runForSeconds(1);
    shard.setCommitsHeld(true);
    shard.setWritable(isWritable);
    for (int count = 0; count < 2; count++) {
      cluster.runForSeconds(10);
      abortConnectAfterTimeout();
    }
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertResumeOutcome(offlineSeconds < 59);
  }

  /** A new leader checks inherited deadlines only after its grace period of 15 s. */
  @ParameterizedTest
  @CsvSource({"false, 7", "false, 11", "true, 7", "true, 16"})
  void shouldDeferWillTogetherWithExpiry(boolean hasNewLeader, int offlineSeconds) {
    reconnectWithDelayedWill();
    disconnectBeforeOutage(6);
    if (hasNewLeader) {
      cluster.failOver(shard, 0);
    }
    endOutage();
    cluster.runForSeconds(offlineSeconds);

    assertThat(cluster.getStreams().getPublishedWills()).hasSize(offlineSeconds < 10 ? 0 : 1);
    assertResumeOutcome(offlineSeconds < 10);
  }

  @Test
  void shouldPublishWillAfterItsOwnDelayDespiteDeferredExpiry() {
    device.disconnect();
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "offline"), 12);
    device.connect(0);
    disconnectBeforeOutage(6);
    endOutage();
    cluster.runForSeconds(7);

    assertThat(cluster.getStreams().getPublishedWills()).hasSize(1);
  }

  @Test
  void shouldExpireSessionDespiteChangesOfLeader() {
    device.disconnect();
    reconnectAfterFailovers();

    assertThat(device.session.sessionPresent()).isFalse();
  }

  private void reconnectAfterFailovers() {
    for (int count = 0; count < 3; count++) {
      cluster.runForSeconds(7);
      cluster.failOver(shard, 0);
      cluster.settle();
    }
    device.connect(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 35", "0, 42", "3, 35", "3, 42"})
  void shouldCountOnlyAvailableTimeTowardExpiryAndWill(int failoverCount, int offlineSeconds) {
    device.expirySeconds = 60;
    reconnectWithDelayedWill();
    disconnectBeforeOutage(70);
    endOutage();
    cluster.runForSeconds(20);
    shard.setWritable(false);
    cluster.runForSeconds(70);
    endOutage();
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(shard, 0);
      cluster.settle();
    }
    cluster.runForSeconds(offlineSeconds);

    assertThat(cluster.getCount("onelog.session.expired")).isEqualTo(offlineSeconds < 39 ? 0 : 1);
    assertResumeOutcome(offlineSeconds < 39);
  }

  @Test
  void shouldNotExcludeOutageThatFollowsUnloggedExpiry() {
    device.disconnect();
    cluster.failOver(shard, 0);
    cluster.runForSeconds(13);
    shard.setWritable(false);
    cluster.runForSeconds(30);
    endOutage();

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldKeepSessionWhileOnlyGatewayIsPartitioned() {
    cluster.runForSeconds(20);
    var network = cluster.getSimulator().getNetwork();
    network.partition(List.of("host3"), List.of("host0", "host1", "host2"));
    device.dropConnection();
    cluster.runForSeconds(12);
    network.heal();
    cluster.runForSeconds(4);

    assertThat(device.connect(0).session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 11", "7, 3", "2, 25", "11, 11"})
  void shouldCreditConnectThatWaitsInPartitionedGateway(int offlineSeconds, int partitionSeconds) {
    reconnectWithDelayedWill();
    cluster.runForSeconds(20);
    device.dropConnection();
    cluster.runForSeconds(offlineSeconds - 1);
    var network = cluster.getSimulator().getNetwork();
    network.partition(List.of("host4"), List.of("host0", "host1", "host2"));
    cluster.runForSeconds(1);
    device.startConnect(1);
    cluster.runForSeconds(partitionSeconds + 1);
    network.heal();
    cluster.runUntil(() -> device.session != null);
    cluster.runForSeconds(20);

    assertThat(device.session.sessionPresent()).isEqualTo(offlineSeconds < 10);
    assertThat(cluster.getStreams().getPublishedWills()).hasSize(offlineSeconds < 10 ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 3000})
  void shouldResumeSessionForRetryOfConnectThatFencedGatewayCloses(int retryDelayMs) {
    closeConnectInFencedGateway();
    cluster.getSimulator().runFor(Duration.ofMillis(retryDelayMs));

    assertResumeOutcome(true);
  }

  @Test
  void shouldNotCreditSilenceOfGatewayThatHasLongReturned() {
    closeConnectInFencedGateway();
    cluster.runForSeconds(10);

    assertResumeOutcome(false);
  }

  @Test
  void shouldResumeSessionForRetryInOtherGateway() {
    closeConnectInFencedGateway();

    device.connect(0);

    expectFailure(
        "closed-connect-loses-session", () -> assertThat(device.session.sessionPresent()).isTrue());
  }

  /** The device returns in time to gateway 1, which closes it at the end of a partition. */
  private void closeConnectInFencedGateway() {
    reconnectWithDelayedWill();
    cluster.runForSeconds(20);
    device.dropConnection();
    cluster.runForSeconds(1);
    var network = cluster.getSimulator().getNetwork();
    network.partition(List.of("host4"), List.of("host0", "host1", "host2"));
    cluster.runForSeconds(1);
    device.startConnect(1);
    cluster.runForSeconds(12);
    device.dropConnection();
    network.heal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldExpireSessionAfterRestartOrLeaseOfSilentGateway(boolean isRestarted) {
    cluster.runForSeconds(20);
    device.dropConnection();
    if (isRestarted) {
      cluster.restartGateway(1);
    } else {
      cluster
          .getSimulator()
          .getNetwork()
          .partition(List.of("host4"), List.of("host0", "host1", "host2"));
    }
    cluster.runForSeconds(isRestarted ? 11 : 35);

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @Test
  void shouldLogClockOnlyWhileSessionIsOffline() {
    device.disconnect();
    int entryCount = shard.getEntryCount();
    cluster.runForSeconds(5);
    assertThat(shard.getEntryCount() - entryCount).isBetween(4, 6);

    device.connect(0);
    cluster.runForSeconds(1);
    entryCount = shard.getEntryCount();
    cluster.runForSeconds(5);
    assertThat(shard.getEntryCount()).isEqualTo(entryCount);

    device.disconnect();
    cluster.runForSeconds(12);
    entryCount = shard.getEntryCount();
    cluster.runForSeconds(5);
    assertThat(shard.getEntryCount()).isEqualTo(entryCount);
  }

  @Test
  void shouldExcludeOutageDespiteCorrectedBackwardStep() {
    device.expirySeconds = 60;
    reconnectWithDelayedWill();
    disconnectBeforeOutage(70);
    endOutage();
    cluster.runForSeconds(5);
    calibrateLeaderClock(-3_600_000, ElapsedTimeline.INITIAL.withStep(-3_600_000));
    cluster.runForSeconds(12);
    calibrateLeaderClock(0, ElapsedTimeline.INITIAL);
    cluster.runForSeconds(5);

    assertSessionResumes(device);
  }

  /** The shard is available for 50 s of the session's 60 s. */
  @Test
  void shouldExcludeSecondOutageIfDisconnectWasDuringFirst() {
    String clientId =
        cluster.findClientIdOnNode((shard.getLeaderId() + 1) % SessionCluster.STORAGE_NODE_COUNT);
    InMemoryShard otherShard = cluster.getSessionShard(clientId);
    Device otherDevice = new Device(cluster, clientId);
    otherDevice.expirySeconds = 60;
    otherDevice.connect(0);
    otherShard.setCommitsHeld(true);
    otherShard.setWritable(false);
    otherDevice.dropConnection();
    cluster.runForSeconds(20);
    cluster.failOver(otherShard, 0);
    otherShard.setWritable(true);
    cluster.runForSeconds(5);
    otherShard.setWritable(false);
    cluster.runForSeconds(20);
    otherShard.setWritable(true);
    cluster.runForSeconds(45);

    assertSessionResumes(otherDevice);
  }

  /** Cluster time has advanced by more than the shard's outage, as after a restart of all nodes. */
  @ParameterizedTest
  @ValueSource(ints = {57, 61, 70})
  void shouldPublishWillExactlyIfSessionEndsAfterDowntime(int offlineSeconds) {
    device.expirySeconds = 60;
    reconnectWithDelayedWill();
    long startMs = cluster.getClock(shard.getLeaderId()).getTimeMillis() + 1000;
    disconnectBeforeOutage(28);
    endOutage();
    calibrateLeaderClock(0, ElapsedTimeline.INITIAL.withDowntime(startMs, startMs + 68_000));
    cluster.runForSeconds(offlineSeconds);

    assertResumeOutcome(offlineSeconds < 59);
  }

  @Test
  void shouldLogClockOfIdleShardOncePerPercentOfExpiry() {
    device.handle.disconnect(false, 4096);
    cluster.runForSeconds(1);
    int entryCount = shard.getEntryCount();
    cluster.runForSeconds(100);

    assertThat(shard.getEntryCount()).isEqualTo(entryCount + 2);
  }

  @Test
  void shouldExcludePauseOfLeader() {
    device.disconnect();
    cluster.getNodeProcess(shard.getLeaderId()).pause();
    cluster.runForSeconds(25);
    cluster.getNodeProcess(shard.getLeaderId()).resume();
    cluster.runForSeconds(5);

    assertSessionResumes(device);
  }

  @Test
  void shouldExpireSessionDespiteSlowCommits() {
    device.disconnect();
    for (int count = 0; count < 7; count++) {
      shard.setCommitsHeld(true);
      cluster.runForSeconds(4);
      shard.setCommitsHeld(false);
      cluster.runUntil(() -> shard.getUncommittedCount() == 0);
    }
    device.connect(1);

    assertThat(device.session.sessionPresent()).isFalse();
  }

  private static void assertSessionResumes(Device device) {
    device.connect(1);

    assertThat(device.session.sessionPresent()).isTrue();
  }

  private void calibrateLeaderClock(long errorMs, ElapsedTimeline timeline) {
    ClusterClock clock = cluster.getClock(shard.getLeaderId());
    long offsetMs = clock.getHostMillis() - clock.getMonotonicMillis() + errorMs;
    clock.setCalibration(
        new Calibration(
            offsetMs, 0, 0, 0, Long.MAX_VALUE, 0, true, false, Long.MAX_VALUE, timeline, 0, false));
  }

  private void reconnectWithDelayedWill() {
    device.disconnect();
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "offline"), 3600);
    device.connect(0);
  }

  private void abortConnectAfterTimeout() {
    device.startConnect(0);
    cluster.runForSeconds(12);
    device.dropConnection();
    cluster.settle();
  }

  private void assertResumeOutcome(boolean isPresent) {
    device.connect(1);
    cluster.runForSeconds(20);

    assertThat(cluster.getStreams().getPublishedWills()).hasSize(isPresent ? 0 : 1);
    assertThat(device.session.sessionPresent()).isEqualTo(isPresent);
  }

  private void disconnectBeforeOutage(int outageSeconds) {
    device.dropConnection();
    cluster.runForSeconds(1);
    shard.setWritable(false);
    cluster.runForSeconds(outageSeconds);
  }

  private void disconnectDuringOutage(boolean isWritable) {
    shard.setCommitsHeld(true);
    shard.setWritable(isWritable);
    device.dropConnection();
    cluster.runForSeconds(20);
  }

  private void endOutage() {
    shard.setWritable(true);
    shard.setCommitsHeld(false);
    cluster.settle();
  }
}
