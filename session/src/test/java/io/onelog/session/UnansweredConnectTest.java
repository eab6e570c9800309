package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The session shard commits a CONNECT whose socket its gateway closes without CONNACK. */
class UnansweredConnectTest {
  private final SessionCluster cluster = new SessionCluster();
  private final InMemoryShard shard = cluster.getSessionShard("d1");
  private final Device device = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndSessionThatUnansweredConnectHasCreated(boolean hasFailover) {
    abortConnect(hasFailover);

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 28", "false, 32", "true, 28", "true, 32"})
  void shouldKeepWillDelayOfSessionThatUnansweredConnectHasCreated(
      boolean hasFailover, int offlineSeconds) {
    setWill("later", 30);
    abortConnect(hasFailover);
    cluster.runForSeconds(offlineSeconds);

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
    cluster.runForSeconds(60);
    assertThat(wills).hasSize(offlineSeconds < 30 ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepSessionThatUnansweredConnectHasResumed(boolean hasFailover) {
    device.connect(0).subscribe("commands", 1).disconnect();
    cluster.publish("commands", 1, "stop");
    abortConnect(hasFailover);

    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    cluster.settle();
    assertThat(device.payloads).containsExactly("stop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReplaceDelayedWillOfEarlierConnection(boolean hasFailover) {
    connectWithWill(0, 60).dropConnection();
    cluster.runForSeconds(20);
    abortConnect(hasFailover);
    abortConnect(hasFailover);

    cluster.runForSeconds(58);
    assertThat(wills).isEmpty();
    cluster.runForSeconds(3);
    assertThat(wills).containsExactly("later");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "3600,false", "3600,true"})
  void shouldReplaceWillOfLostConnection(long expirySeconds, boolean hasFailover) {
    device.expirySeconds = expirySeconds;
    connectWithWill(1, 0);
    cluster.restartGateway(1);
    cluster.runForSeconds(6);
    abortConnect(hasFailover);
    cluster.runForSeconds(60);

    assertThat(wills).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPublishWillOnceIfReportIsReplayed(boolean isReportKept) {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    int connectEntryCount = shard.getUncommittedCount();
    device.dropConnection();
    cluster.settle();
    cluster.failOver(shard, isReportKept ? shard.getUncommittedCount() : connectEntryCount);
    shard.setCommitsHeld(false);
    cluster.runForSeconds(60);

    assertThat(wills).containsExactly("later");
  }

  @Test
  void shouldPublishWillIfPausedGatewayClosesCommittedConnect() {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    device.isGatewayPaused = true;
    device.startConnect(0);
    cluster.runForSeconds(35);

    assertThat(wills).containsExactly("later");
  }

  @Test
  void shouldPublishWillIfGatewayNeverReports() {
    connectWithWill(0, 0).disconnect();
    abortConnectWithoutReport();
    cluster.runForSeconds(25);

    assertThat(wills).containsExactly("later");
  }

  /** MQTT-3.2.2-3: the first CONNECT was accepted, as if its CONNACK had been lost. */
  @Test
  void shouldResumeSessionIfRetryOvertakesReport() {
    cluster.settle();
    abortConnectWithoutReport();
    Device retry = new Device(cluster, "d1").connect(1).subscribe("commands", 1);
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(10);
    cluster.publish("commands", 1, "stop");
    cluster.settle();

    assertThat(retry.session.sessionPresent()).isTrue();
    assertThat(retry.payloads).containsExactly("stop");
  }

  /** MQTT-3.1.4-4: Clean Start precedes CONNACK. */
  @Test
  void shouldApplyCleanStart() {
    device.connect(0).disconnect();
    device.cleanStart = true;
    abortConnect(false);
    device.cleanStart = false;

    assertThat(device.connect(1).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldLogNothingAfterConnAck() {
    connectWithWill(0, 30).dropConnection();
    cluster.settle();
    device.connect(0);
    int entryCount = shard.getEntryCount();
    cluster.runForSeconds(60);

    assertThat(shard.getEntryCount()).isEqualTo(entryCount);
    assertThat(wills).isEmpty();
  }

  /** Later connections of the device have a will with another payload. */
  private Device connectWithWill(int gatewayIndex, long delaySeconds) {
    setWill("earlier", delaySeconds);
    device.connect(gatewayIndex);
    setWill("later", delaySeconds);
    return device;
  }

  private void setWill(String payload, long delaySeconds) {
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, payload), delaySeconds);
  }

  private void abortConnectWithoutReport() {
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("host3"), List.of("host0", "host1", "host2"));
    shard.setCommitsHeld(false);
    device.dropConnection();
  }

  private void abortConnect(boolean hasFailover) {
    shard.setCommitsHeld(true);
    device.startConnect(0);
    cluster.settle();
    if (hasFailover) {
      cluster.failOver(shard, shard.getUncommittedCount());
    }
    device.dropConnection();
    shard.setCommitsHeld(false);
    cluster.settle();
  }
}
