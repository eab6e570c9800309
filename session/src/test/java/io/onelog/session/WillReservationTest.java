package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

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
