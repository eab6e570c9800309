package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A closed client's CONNECT meets a conflict after a pause of its gateway. */
class DelayedClosedConnectTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device delayed = new Device(cluster, "d1");
  private final Device other = new Device(cluster, "d1");

  @ParameterizedTest
  @CsvSource({
    "WAITING, -100, true",
    "CLOSED, -100, true",
    "CLOSED, 10, true",
    "CLOSED, 300, false",
    "WAITING, 10, false"
  })
  void shouldRefuseOnlyAfterNewerConnection(
      ClientState otherState, int otherOffsetMs, boolean isAccepted) {
    cluster.settle();
    delayed.clientState = ClientState.CLOSED;
    other.clientState = otherState;
    other.expirySeconds = 0;
    cluster.getGateway(0).getProcess().pause();
    if (otherOffsetMs < 0) {
      other.connect(1);
      cluster.getSimulator().runFor(Duration.ofMillis(-otherOffsetMs));
      delayed.startConnect(0);
    } else {
      delayed.startConnect(0);
      cluster.getSimulator().runFor(Duration.ofMillis(otherOffsetMs));
      other.connect(1);
    }
    other.disconnect();
    cluster.getSimulator().runFor(Duration.ofMillis(300));

    cluster.getGateway(0).getProcess().resume();
    cluster.runUntil(() -> delayed.session != null || delayed.closeReason != null);

    assertThat(delayed.closeReason).isEqualTo(isAccepted ? null : CloseReason.SERVER_BUSY);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "0, 5000"})
  void shouldRefuseAfterLeaderHasForgottenNewerConnection(int failoverCount, int otherClientCount) {
    cluster.settle();
    delayed.clientState = ClientState.CLOSED;
    delayed.cleanStart = true;
    cluster.getGateway(0).getProcess().pause();
    delayed.startConnect(0);
    cluster.settle();
    other.connect(1).disconnect();
    for (int count = 0; count < failoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.settle();
    }
    for (int index = 0; index < otherClientCount; index++) {
      new Device(cluster, "c" + index).startConnect(1);
    }
    cluster.runForSeconds(1);

    cluster.getGateway(0).getProcess().resume();
    cluster.runUntil(() -> delayed.session != null || delayed.closeReason != null);

    assertThat(delayed.closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(other.connect(1).session.sessionPresent()).isTrue();
  }
}
