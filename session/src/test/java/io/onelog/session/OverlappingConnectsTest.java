package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.loop.Cancellable;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overlapping connections of one client id, each of which disconnects once it is accepted. */
class OverlappingConnectsTest {
  private final SessionCluster cluster = new SessionCluster();
  private final List<Device> connections = new ArrayList<>();
  private final List<Integer> acceptedIndexes = new ArrayList<>();

  @BeforeEach
  void openChannels() {
    cluster.settle();
  }

  @ParameterizedTest
  @CsvSource({"CLOSED, 100", "CLOSED, 400", "DISCONNECTING, 100", "DISCONNECTING, 400"})
  void shouldAcceptAllInArrivalOrderAfterSlowCommit(ClientState oddState, int intervalMs) {
    cluster.getSessionShard("d1").setCommitsHeld(true);
    for (int index = 0; index < 8; index++) {
      startConnect(index % 2, index % 2 == 0 ? ClientState.CLOSED : oddState);
      runForMillis(intervalMs);
    }

    cluster.getSessionShard("d1").setCommitsHeld(false);
    runForMillis(1000);

    assertThat(acceptedIndexes).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void shouldAcceptConnectsThatWaitedForPausedLeader() {
    SimulatedProcess leader = cluster.getNodeProcess(cluster.getSessionShard("d1").getLeaderId());
    leader.pause();
    startConnect(0, ClientState.CLOSED);
    runForMillis(10);
    startConnect(1, ClientState.CLOSED);
    runForMillis(700);

    leader.resume();
    runForMillis(200);

    assertThat(acceptedIndexes).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void shouldKeepQueuePositionDuringShortPause() {
    pauseGatewayOfQueuedConnect();
    startConnect(1, ClientState.CLOSED);
    runForMillis(300);

    resumeGateway();

    assertThat(acceptedIndexes).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({"CLOSED, 600", "WAITING, 20"})
  void shouldRefuseQueuedConnectThatWasOvertakenDuringPause(ClientState state, int maxWaitMs) {
    pauseGatewayOfQueuedConnect();
    startConnect(1, state);
    runForMillis(maxWaitMs);
    assertThat(acceptedIndexes).containsExactly(0, 2);

    resumeGateway();

    assertThat(connections.get(1).closeReason).isEqualTo(CloseReason.SERVER_BUSY);
  }

  @ParameterizedTest
  @CsvSource({"850, true", "1000, false"})
  void shouldWaitForAnnouncedConnectUntilTimeout(int authenticationMs, boolean isAccepted) {
    new Device(cluster, "d1").announceConnect(0);
    runForMillis(300);
    startConnect(1, ClientState.CLOSED);
    runForMillis(authenticationMs - 300);

    startConnect(0, ClientState.CLOSED, Duration.ofMillis(authenticationMs), Duration.ZERO);
    runForMillis(200);

    assertThat(acceptedIndexes).isEqualTo(isAccepted ? List.of(1, 0) : List.of(0));
  }

  @Test
  void shouldNotWaitForCanceledAnnouncement() {
    Cancellable announcement = new Device(cluster, "d1").announceConnect(0);
    runForMillis(300);
    announcement.cancel();

    startConnect(1, ClientState.CLOSED);
    runForMillis(30);

    assertThat(acceptedIndexes).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"d1, 1", "other%d, 1100"})
  void shouldKeepQueuePositionWhileOtherLoginsFail(String clientIdFormat, int loginCount) {
    new Device(cluster, "d1").announceConnect(0);
    runForMillis(100);
    List<Cancellable> announcements =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(clientIdFormat::formatted)
            .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
            .limit(loginCount)
            .map(id -> new Device(cluster, id).announceConnect(0))
            .toList();
    announcements.forEach(Cancellable::cancel);
    runForMillis(200);
    startConnect(1, ClientState.CLOSED);
    runForMillis(200);

    startConnect(0, ClientState.CLOSED, Duration.ofMillis(500), Duration.ZERO);
    runForMillis(200);

    assertThat(acceptedIndexes).containsExactly(1, 0);
  }

  /** The leader cannot queue a CONNECT that a stalled gateway has not announced. */
  @ParameterizedTest
  @CsvSource({
    "CLOSED, 240, true",
    "CLOSED, 260, false",
    "DISCONNECTING, 240, true",
    "DISCONNECTING, 260, false"
  })
  void shouldRefuseDelayedRequestOnlyBeyondUnorderedWindow(
      ClientState successorState, int intervalMs, boolean isAccepted) {
    startConnect(1, successorState);
    runForMillis(500);

    startConnect(0, ClientState.CLOSED, Duration.ofMillis(500 + intervalMs), Duration.ZERO);
    runForMillis(100);

    assertThat(acceptedIndexes.contains(1)).isEqualTo(isAccepted);
  }

  @Test
  void shouldNotTreatConnectAsNewerBecauseItsTurnStartedLater() {
    cluster.runForSeconds(1);
    startConnect(1, ClientState.CLOSED, Duration.ZERO, Duration.ofMillis(600));
    runForMillis(100);

    startConnect(0, ClientState.CLOSED, Duration.ofMillis(600), Duration.ZERO);
    runForMillis(100);

    assertThat(acceptedIndexes).containsExactly(0, 1);
  }

  @Test
  void shouldTakeOverForDisconnectingClientOnceQueuedConnectIsRefused() {
    Device owner = new Device(cluster, "d1").connect(0);
    startConnect(0, ClientState.CLOSED);
    runForMillis(5);

    startConnect(1, ClientState.DISCONNECTING);
    runForMillis(1200);

    assertThat(acceptedIndexes).containsExactly(1);
    assertThat(owner.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
  }

  @Test
  void shouldRefuseClosedClientThatNewerConnectHasOvertaken() {
    startConnect(1, ClientState.CLOSED);
    runForMillis(500);

    startConnect(0, ClientState.CLOSED, Duration.ofSeconds(1), Duration.ZERO);
    runForMillis(100);

    assertThat(acceptedIndexes).containsExactly(0);
  }

  @Test
  void shouldServeOverlappingConnectsInOrderOfTheirRequests() {
    startConnect(1, ClientState.CLOSED);
    runForMillis(100);

    startConnect(0, ClientState.CLOSED, Duration.ofMillis(200), Duration.ZERO);
    runForMillis(100);

    assertThat(acceptedIndexes).containsExactly(0, 1);
  }

  private void pauseGatewayOfQueuedConnect() {
    cluster.getSessionShard("d1").setCommitsHeld(true);
    startConnect(1, ClientState.CLOSED);
    runForMillis(10);
    startConnect(0, ClientState.CLOSED);
    runForMillis(10);
    cluster.getGateway(0).getProcess().pause();
    runForMillis(10);
    cluster.getSessionShard("d1").setCommitsHeld(false);
    runForMillis(300);
  }

  private void resumeGateway() {
    cluster.getGateway(0).getProcess().resume();
    runForMillis(200);
  }

  private void startConnect(int gatewayIndex, ClientState state) {
    startConnect(gatewayIndex, state, Duration.ZERO, Duration.ZERO);
  }

  private void startConnect(
      int gatewayIndex, ClientState state, Duration authenticationTime, Duration queueTime) {
    Device connection = new Device(cluster, "d1");
    connection.clientState = state;
    connection.expirySeconds = 0;
    connection.authenticationTime = authenticationTime;
    connection.queueTime = queueTime;
    connection.startConnect(gatewayIndex);
    connections.add(connection);
  }

  private void runForMillis(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      cluster.getSimulator().runFor(Duration.ofMillis(1));
      for (int index = 0; index < connections.size(); index++) {
        if (connections.get(index).session != null && !acceptedIndexes.contains(index)) {
          acceptedIndexes.add(index);
          connections.get(index).dropConnection();
        }
      }
    }
  }
}
