package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.STORAGE_NODE_COUNT;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent gateway may keep its connections open until its lease expires. */
class LostGatewayTest {
  private static final int EXPIRY_SECONDS = 10;

  /** The lease, and the 5 s for which a closing connection may still be read. */
  private static final int MAX_CONNECTED_SECONDS = 35;

  /** How long a gateway with stale metadata keeps the connections of a silent leader. */
  private static final int MAX_SILENCE_SECONDS = 300;

  private static final List<String> STORAGE_HOSTS = List.of("host0", "host1", "host2");

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  @BeforeEach
  void connectDevice() {
    device.expirySeconds = EXPIRY_SECONDS;
    device.will = new Will(createMessage("status/d1", 1, "offline"), EXPIRY_SECONDS);
    device.connect(0).subscribe("commands", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 20})
  void shouldCountExpiryAndWillDelayFromEndOfLease(int failoverSecond) {
    cluster.getGateway(0).getProcess().pause();
    assertSessionResumesAfter(MAX_CONNECTED_SECONDS + EXPIRY_SECONDS - 1, failoverSecond);
  }

  @Test
  void shouldExpireSessionOfDeviceThatDoesNotReturn() {
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(42 + EXPIRY_SECONDS);

    assertThat(wills).hasSize(1);
    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldExpireOtherSessionWhileWillOfLostConnectionIsDelayed() {
    device.disconnect();
    device.expirySeconds = 3600;
    device.will = new Will(createMessage("status/d1", 1, "offline"), 3600);
    device.connect(0);
    String neighborId =
        IntStream.range(0, 100)
            .mapToObj(index -> "neighbor" + index)
            .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
            .findFirst()
            .orElseThrow();
    Device neighbor = new Device(cluster, neighborId);
    neighbor.expirySeconds = 60;
    neighbor.connect(1).disconnect();
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(61);

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @Test
  void shouldCloseConnectionWhileOnlyItsLeaderIsUnreachable() {
    int leaderId = cluster.getSessionShard("d1").getLeaderId();
    Device neighbor = new Device(cluster, findClientIdOnOtherNode()).connect(0);
    separateGateway(List.of("host" + leaderId));

    cluster.runForSeconds(28);
    assertThat(device.closeReason).isNull();
    cluster.runForSeconds(MAX_CONNECTED_SECONDS - 28);

    assertThat(neighbor.closeReason).isNull();
    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);
  }

  @ParameterizedTest
  @CsvSource({"false, 4", "false, 25", "true, 4", "true, 25"})
  void shouldCloseConnectionIfMetadataBecomesStaleAfterLeaderIsUnreachable(
      boolean isCutPartial, int staleSecond) {
    separateGateway(isCutPartial ? List.of(getLeaderHost()) : STORAGE_HOSTS);
    cluster.runForSeconds(staleSecond);
    cluster.setStaleGateway(0);
    cluster.runForSeconds(28 - staleSecond);
    assertThat(device.closeReason).isNull();

    cluster.runForSeconds(3);

    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);
  }

  @Test
  void shouldCountPauseOfGatewayAsSilenceOfUnreachableLeader() {
    separateGateway(List.of(getLeaderHost()));
    cluster.runForSeconds(1);
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(25);
    cluster.getGateway(0).getProcess().resume();

    cluster.runForSeconds(5);

    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepSessionWhileStaleGatewayReachesOnlyOtherLeaders(boolean isLeaderStale) {
    Device neighbor = new Device(cluster, findClientIdOnOtherNode()).connect(0);
    cluster.setStaleGateway(0);
    if (isLeaderStale) {
      cluster.setStaleNode(cluster.getSessionShard("d1").getLeaderId());
    } else {
      cluster.startElection(cluster.getSessionShard(findClientIdOnOtherNode()));
    }
    separateGateway(List.of(getLeaderHost()));

    assertSessionResumesAfter(200, -1);

    assertThat(neighbor.closeReason).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPublishDelayedWillOfCrashedGatewayDuringEndlessOutage(boolean isLeaderStale) {
    // A will for the catch-all stream would also wait for up-to-date metadata.
    device.will = new Will(createMessage("devices/d1/readings", 1, "offline"), EXPIRY_SECONDS);
    device.connect(0);
    if (isLeaderStale) {
      cluster.setStaleNode(cluster.getSessionShard("d1").getLeaderId());
    } else {
      cluster.startElection(cluster.getSessionShard(findClientIdOnOtherNode()));
    }
    cluster.restartGateway(0);

    cluster.runForSeconds(MAX_SILENCE_SECONDS + 25 + EXPIRY_SECONDS);

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldCloseConnectionBeforeSessionExpiresDuringEndlessOutage() {
    cluster.startElection(cluster.getSessionShard(findClientIdOnOtherNode()));
    separateStaleGateway();
    cluster.runForSeconds(MAX_SILENCE_SECONDS - 2);
    assertThat(device.closeReason).isNull();
    cluster.runForSeconds(3);
    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);

    cluster.runForSeconds(5 + EXPIRY_SECONDS - 1);

    assertThat(wills).isEmpty();
    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, -1", "false, -1", "false, 10", "false, 25", "false, 100"})
  void shouldKeepSessionWhileGatewayMayRenewLease(boolean isLeaderStale, int failoverSecond) {
    if (isLeaderStale) {
      cluster.setStaleNode(cluster.getSessionShard("d1").getLeaderId());
    } else {
      cluster.startElection(cluster.getSessionShard(findClientIdOnOtherNode()));
    }
    separateStaleGateway();
    assertSessionResumesAfter(200, failoverSecond);
  }

  @Test
  void shouldCountExpiryAndWillDelayFromEndOfLastPossibleRenewal() {
    InMemoryShard otherShard = cluster.getSessionShard(findClientIdOnOtherNode());
    cluster.startElection(otherShard);
    separateStaleGateway();
    cluster.runForSeconds(100);

    cluster.failOver(otherShard, 0);
    cluster.runForSeconds(MAX_CONNECTED_SECONDS + EXPIRY_SECONDS);
    assertThat(wills).isEmpty();
    cluster.runForSeconds(4);

    assertThat(wills).hasSize(1);
    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldKeepSessionThroughLongElectionWhileGatewayMayRenewLease() {
    cluster.startElection(cluster.getSessionShard(findClientIdOnOtherNode()));
    separateStaleGateway();
    cluster.runForSeconds(30);
    cluster.getSessionShard("d1").setWritable(false);
    cluster.runForSeconds(100);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.getSessionShard("d1").setWritable(true);
    cluster.runForSeconds(100);
    assertThat(device.closeReason).isNull();

    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldApplyDisconnectThatIsReportedAfterGracePeriod(boolean hasFailover) {
    separateGateway(STORAGE_HOSTS);
    cluster.runForSeconds(3);
    device.handle.disconnect(false, 3600);
    cluster.runForSeconds(19);
    if (hasFailover) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(100);

    assertThat(wills).isEmpty();
    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {SessionHandle.KEEP_EXPIRY, 0, 3600})
  void shouldPublishWillOfAbnormalEndThatIsReportedAfterGracePeriod(long expirySeconds) {
    separateGateway(STORAGE_HOSTS);
    device.handle.disconnect(true, expirySeconds);
    cluster.runForSeconds(22);
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(20 + EXPIRY_SECONDS);

    assertThat(wills).hasSize(1);
    assertThat(new Device(cluster, "d1").connect(1).session.sessionPresent())
        .isEqualTo(expirySeconds > 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 3600", "60, 0"})
  void shouldDiscardUndelayedWillAtDisconnectReportedInGracePeriod(
      int delaySeconds, int expirySeconds) {
    disconnectDuringPartition(delaySeconds, expirySeconds, 10);

    assertThat(wills).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 3600", "60, 0"})
  void shouldPublishUndelayedWillIfDisconnectIsReportedAfterGracePeriod(
      int delaySeconds, int expirySeconds) {
    disconnectDuringPartition(delaySeconds, expirySeconds, 22);

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldNotAwaitLeaseForReleasedConnection() {
    device.handle.release();
    cluster.runForSeconds(16 + EXPIRY_SECONDS);

    assertThat(wills).hasSize(1);
  }

  private void disconnectDuringPartition(
      int delaySeconds, int expirySeconds, int partitionSeconds) {
    device.disconnect();
    device.expirySeconds = expirySeconds;
    device.will = new Will(createMessage("status/d1", 1, "offline"), delaySeconds);
    device.connect(0);
    separateGateway(STORAGE_HOSTS);
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    cluster.runForSeconds(partitionSeconds);
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(100);
  }

  private void assertSessionResumesAfter(int seconds, int failoverSecond) {
    cluster.publish("commands", 1, "stop");
    for (int second = 0; second < seconds; second++) {
      if (second == failoverSecond) {
        cluster.failOver(cluster.getSessionShard("d1"), 0);
      }
      cluster.runForSeconds(1);
    }
    assertThat(device.closeReason).isNull();

    Device successor = new Device(cluster, "d1").connect(1);
    cluster.runForSeconds(1);

    assertThat(successor.session.sessionPresent()).isTrue();
    assertThat(successor.payloads).containsExactly("stop");
    assertThat(wills).isEmpty();
  }

  private String findClientIdOnOtherNode() {
    int leaderId = cluster.getSessionShard("d1").getLeaderId();
    return cluster.findClientIdOnNode((leaderId + 1) % STORAGE_NODE_COUNT);
  }

  private String getLeaderHost() {
    return "host" + cluster.getSessionShard("d1").getLeaderId();
  }

  private void separateStaleGateway() {
    cluster.setStaleGateway(0);
    separateGateway(STORAGE_HOSTS);
  }

  private void separateGateway(List<String> hosts) {
    cluster.getSimulator().getNetwork().partition(List.of("host" + STORAGE_NODE_COUNT), hosts);
  }
}
