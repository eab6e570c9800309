package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WillReservationTest {
  private SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);

  @Test
  void shouldHoldOneReservationUntilTheWillIsGone() {
    Device device = createDevice("a").connect(0);
    Set<Long> firstIds = Set.copyOf(getReservationIds());
    assertThat(firstIds).hasSize(1);

    device.connect(1);
    cluster.failOver(cluster.getSessionShard("d1"), 100);
    cluster.runForSeconds(6);
    assertThat(getReservationIds()).isEqualTo(firstIds);

    Device successor = createDevice("b").connect(0);
    cluster.runForSeconds(6);
    assertThat(getReservationIds()).hasSize(1).doesNotContainAnyElementsOf(firstIds);

    successor.disconnect();
    cluster.runForSeconds(2);
    assertThat(getReservationIds()).isEmpty();
  }

  @Test
  void shouldRefuseConnectWithoutDisplacingTheSessionsConnection() {
    Device owner = new Device(cluster, "d1").connect(0).subscribe("t", 1);
    cluster.getStreams().maxWillReservationCount = 0;

    Device refused = createDevice("a");
    refused.startConnect(1);
    cluster.runForSeconds(1);
    cluster.publish("t", 1, "later");
    cluster.runForSeconds(1);

    assertThat(refused.closeReason).isEqualTo(CloseReason.RETAINED_QUOTA_EXCEEDED);
    assertThat(owner.payloads).containsExactly("later");
  }

  @Test
  void shouldNeitherLeakNorLoseReservationWhenLeaderChangesAtEachInstant() {
    for (int delayMicros = 0; delayMicros < 15_000; delayMicros += 300) {
      cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
      Device device = createDevice("a");
      device.startConnect(0);
      cluster.getSimulator().runFor(Duration.ofNanos(delayMicros * 1000L));
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(6);
      assertThat(getReservationIds()).as("delayMicros=%d", delayMicros).hasSize(1);

      device.disconnect();
      cluster.getSimulator().runFor(Duration.ofNanos(delayMicros * 10_000L));
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(6);
      assertThat(getReservationIds()).as("delayMicros=%d", delayMicros).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WAITING", "DISCONNECTING"})
  void shouldKeepSessionWhoseConnectWaitsForReservationBeyondItsExpiry(ClientState clientState) {
    Device device = startStalledResume(null, clientState);

    cluster.runForSeconds(25);
    cluster.getStreams().areWillReservationsStalled = false;
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("command");
  }

  @Test
  void shouldCancelDelayedWillWhoseSuccessorWaitsForReservation() {
    Will will = new Will(SessionCluster.createMessage("status", 1, "offline"), 5);
    Device device = startStalledResume(will, ClientState.WAITING);

    cluster.runForSeconds(8);
    cluster.getStreams().areWillReservationsStalled = false;
    cluster.runForSeconds(8);

    assertThat(device.payloads).containsExactly("command");
    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
  }

  @Test
  void shouldKeepSessionForRetryOfConnectThatTimesOutBehindReservation() {
    Device device = startStalledResume(null, ClientState.WAITING);

    cluster.runForSeconds(7);
    device.dropConnection();
    cluster.getStreams().areWillReservationsStalled = false;
    cluster.runForSeconds(5);
    device.connect(0);
    cluster.runForSeconds(1);

    assertThat(device.payloads).containsExactly("command");
  }

  @Test
  void shouldExpireSessionOneIntervalAfterItsWaitingConnectHasEnded() {
    Device device = startStalledResume(null, ClientState.WAITING);

    cluster.runForSeconds(25);
    device.dropConnection();
    cluster.runForSeconds(9);
    assertThat(cluster.getCount("onelog.session.expired")).isZero();
    cluster.runForSeconds(3);

    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  /** Returns a device that has come back after 2 s of an expiry interval of 10 s. */
  private Device startStalledResume(Will previousWill, ClientState clientState) {
    cluster.activateNewestVersion();
    cluster.runForSeconds(20);
    Device previous = new Device(cluster, "d1");
    previous.expirySeconds = 10;
    previous.will = previousWill;
    previous.connect(0).subscribe("t", 1).dropConnection();
    cluster.publish("t", 1, "command");
    cluster.runForSeconds(2);
    cluster.getStreams().areWillReservationsStalled = true;
    Device device = createDevice("a");
    device.clientState = clientState;
    device.startConnect(0);
    return device;
  }

  private Device createDevice(String willTopic) {
    Device device = new Device(cluster, "d1");
    device.will =
        new Will(new MqttMessage(willTopic, 1, true, new byte[1], MessageProperties.NONE), 0);
    return device;
  }

  private Set<Long> getReservationIds() {
    return cluster.getStreams().willReservationIds;
  }
}
