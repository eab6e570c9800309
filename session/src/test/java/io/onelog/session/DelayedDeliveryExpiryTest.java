package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expiry of a message includes its transit from the session shard to the gateway. */
class DelayedDeliveryExpiryTest {
  private static final String TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldDropMessageThatExpiresWhileGatewayIsPaused(int qos) {
    cluster.getGateway(0).getProcess().pause();
    publishExpiringMessage(qos, "stale", 2);
    publishExpiringMessage(qos, "fresh", 100);
    cluster.runForSeconds(3);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(device.payloads).containsExactly("fresh");
    assertThat(device.deliveries.getFirst().message().properties().expirySeconds()).isEqualTo(97);
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "expired")).isOne();

    device.connect(1);
    cluster.settle();
    assertThat(device.deliveries).hasSize(1);
  }

  @Test
  void shouldKeepOrderIfShardEndsConnectionBeforeGatewayDropsQos2Message() {
    cluster.getGateway(0).getProcess().pause();
    publishExpiringMessage(2, "1", 2);
    publishExpiringMessage(2, "2", 100);
    cluster.runForSeconds(35);
    cluster.getGateway(0).getProcess().resume();
    cluster.runUntil(() -> device.closeReason != null);
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverMessagesBetweenExpiredQos2Messages(boolean hasFailover) {
    cluster.getGateway(0).getProcess().pause();
    for (int qos = 0; qos <= 2; qos++) {
      publishExpiringMessage(2, "stale", 2);
      publishExpiringMessage(2, "stale", 2);
      publishExpiringMessage(qos, "fresh" + qos, 100);
    }
    cluster.runForSeconds(3);
    cluster.getGateway(0).getProcess().resume();
    if (hasFailover) {
      cluster.runUntil(
          () -> cluster.getCount("onelog.session.messages.dropped", "reason", "expired") > 0);
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.runForSeconds(3);
    publishExpiringMessage(2, "last", 100);

    assertThat(device.payloads).containsExactly("fresh0", "fresh1", "fresh2", "last");
    assertThat(device.releases).hasSize(2);
    device.connect(1);
    cluster.settle();
    assertThat(device.deliveries).hasSize(4);
  }

  @Test
  void shouldKeepOrderIfLeaderAndGatewayFailBeforeDropOfQos2MessageIsCommitted() {
    device.handle.setWritable(false);
    cluster.settle();
    publishExpiringMessage(2, "1", 2);
    publishExpiringMessage(2, "2", 100);
    cluster.runForSeconds(3);
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.handle.setWritable(true);
    cluster.settle();
    cluster.restartGateway(0);
    cluster.failOver(shard, 0);
    shard.setCommitsHeld(false);
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("2");
  }

  /** The last failovers return to a replica that was rebuilt from a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void shouldDropQos2MessageThatHadExpiredBeforeLostConnectionBegan(int laterFailoverCount) {
    device.disconnect();
    publishExpiringMessage(2, "started", 10);
    publishExpiringMessage(2, "stale", 2);
    publishExpiringMessage(2, "fresh", 100);
    cluster.runForSeconds(8);
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    cluster.settle();
    InMemoryShard shard = cluster.getSessionShard("d1");
    cluster.restartGateway(0);
    cluster.failOver(shard, 0);
    cluster.runForSeconds(laterFailoverCount == 0 ? 5 : 20);
    for (int count = 0; count < laterFailoverCount; count++) {
      cluster.failOver(shard, 0);
      cluster.settle();
    }
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("started", "fresh");
    assertThat(device.deliveries).extracting(Delivery::packetId).containsExactly(1, 3);
    assertThat(device.releases).containsExactly(1, 2, 3);
  }

  @Test
  void shouldDropQos2MessagesThatHadExpiredBeforeEachOfTwoLostConnections() {
    device.disconnect();
    publishExpiringMessage(2, "started", 100);
    device.receiveMaximum = 1;
    device.acknowledging = false;
    for (int crashCount = 0; crashCount < 2; crashCount++) {
      publishExpiringMessage(2, "stale", 2);
      cluster.runForSeconds(8);
      device.connect(0);
      cluster.settle();
      cluster.restartGateway(0);
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(20);
    }
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("started");
  }

  /** An outage of 25 s exceeds the grace period. The failovers rebuild the leader's state. */
  @ParameterizedTest
  @CsvSource({"1, 0", "8, 0", "25, 0", "25, 3"})
  void shouldDropQos2MessageThatFollowsUnreportedDisconnect(int outageSeconds, int failoverCount) {
    device.acknowledging = false;
    publishExpiringMessage(2, "started", 2);
    disconnectDuringOutage(outageSeconds, failoverCount);

    assertThat(device.payloads).containsExactly("started");
    assertThat(device.deliveries).extracting(Delivery::duplicate).containsExactly(false, true);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "25, 0", "25, 3"})
  void shouldFinishExchangeOfEarlierConnectionAfterLateDisconnect(
      int outageSeconds, int failoverCount) {
    device.acknowledging = false;
    publishExpiringMessage(2, "first", 2);
    publishExpiringMessage(2, "second", 2);
    device.receiveMaximum = 1;
    device.connect(0);
    cluster.settle();
    disconnectDuringOutage(outageSeconds, failoverCount);

    assertThat(device.deliveries).extracting(Delivery::packetId).containsExactly(1, 2, 1, 1, 2);
  }

  @Test
  void shouldDropQos2MessageIfReconnectPrecedesReportOfDisconnect() {
    cluster.getGateway(0).getProcess().pause();
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    publishExpiringMessage(2, "stale", 2);
    publishExpiringMessage(2, "fresh", 100);
    cluster.runForSeconds(8);
    device.connect(1);
    cluster.runForSeconds(5);

    assertThat(device.payloads).endsWith("fresh");
    assertThat(device.payloads).doesNotContain("stale");
  }

  /** Publishes a message before the disconnect is reported, and resumes after its expiry. */
  private void disconnectDuringOutage(int outageSeconds, int failoverCount) {
    cluster.getGateway(0).getProcess().pause();
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    publishExpiringMessage(2, "stale", 2);
    cluster.runForSeconds(outageSeconds);
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.settle();
    }
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(5);
    device.acknowledging = true;
    device.connect(1);
    cluster.settle();
  }

  @Test
  void shouldDropUnsentQos2MessageOfReleasedConnectionAfterFailover() {
    device.will = new Will(createMessage("devices/d1/status", 1, "offline"), 0);
    device.connect(0).handle.setWritable(false);
    cluster.settle();
    publishExpiringMessage(2, "stale", 2);
    publishExpiringMessage(2, "fresh", 100);
    device.handle.release();
    cluster.settle();
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(5);
    device.connect(1);
    cluster.settle();

    assertThat(device.payloads).containsExactly("fresh");
  }

  /** One message expires per millisecond, and a commit takes two. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverUnexpiredPartOfDenseQos2Backlog(boolean isDroppedByGateway) {
    if (isDroppedByGateway) {
      cluster.getGateway(0).getProcess().pause();
    } else {
      device.handle.setWritable(false);
      cluster.settle();
    }
    for (int index = 100; index < 300; index++) {
      cluster.publish(createExpiringMessage(2, Integer.toString(index), 1));
      cluster.getSimulator().runFor(Duration.ofMillis(1));
    }
    cluster.getSimulator().runFor(Duration.ofMillis(850));
    if (isDroppedByGateway) {
      cluster.getGateway(0).getProcess().resume();
    } else {
      device.handle.setWritable(true);
    }
    cluster.runForSeconds(1);

    assertThat(device.payloads).isSorted().hasSizeBetween(147, 151).endsWith("299");
  }

  @Test
  void shouldDeliverWhileClusterTimeOfGatewayIsAhead() {
    ClusterClock clock = cluster.getGateway(0).getProcess().getClock();
    long offsetMillis = clock.getTimeMillis() - clock.getMonotonicMillis() + 3_600_000;
    clock.setCalibration(new Calibration(offsetMillis, 0, 0, 0, Long.MAX_VALUE, 0, true, false));
    publishExpiringMessage(1, "fresh", 5);

    assertThat(device.payloads).containsExactly("fresh");
  }

  private void publishExpiringMessage(int qos, String payload, long expirySeconds) {
    cluster.publish(createExpiringMessage(qos, payload, expirySeconds));
    cluster.settle();
  }

  private static MqttMessage createExpiringMessage(int qos, String payload, long expirySeconds) {
    return createMessage(TOPIC, qos, payload)
        .withProperties(MessageProperties.NONE.withExpirySeconds(expirySeconds));
  }
}
