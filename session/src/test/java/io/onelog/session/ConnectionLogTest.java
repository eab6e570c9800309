package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the log of a session shard records about each connection. */
class ConnectionLogTest {
  private final SessionCluster cluster = new SessionCluster();
  private final InMemoryShard shard = cluster.getSessionShard("d1");
  private final Device device = new Device(cluster, "d1");
  private final Device successor = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  @BeforeEach
  void connectDevice() {
    device.will = new Will(SessionCluster.createMessage("status/d1", 1, "offline"), 0);
    device.connect(0);
    cluster.runForSeconds(2);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "CLIENT_DISCONNECT",
        "SOCKET_CLOSED",
        "KEEP_ALIVE_TIMEOUT",
        "TAKEN_OVER",
        "GATEWAY_STOPPED",
        "GATEWAY_LOST",
        "REVOKED"
      })
  void shouldLogOneEndWithItsReason(EndReason reason) {
    switch (reason) {
      case CLIENT_DISCONNECT -> device.disconnect();
      case TAKEN_OVER -> successor.connect(1);
      case GATEWAY_STOPPED -> device.handle.release();
      case GATEWAY_LOST -> cluster.restartGateway(0);
      case REVOKED ->
          cluster.changeCredentials(CredentialChange.of(CredentialChange.Kind.REVOKE, "d1"));
      default -> device.handle.abort(reason);
    }
    for (int count = 0; count < 4; count++) {
      cluster.settle();
      cluster.failOver(shard, 0);
      cluster.runForSeconds(20);
    }

    assertThat(listEndReasons()).containsExactly(reason);
    assertThat(wills)
        .hasSize(reason == EndReason.CLIENT_DISCONNECT || reason == EndReason.REVOKED ? 0 : 1);
  }

  @Test
  void shouldLogNoSecondEndForLateReport() {
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("host3"), List.of("host0", "host1", "host2"));
    device.handle.disconnect(false, 7200);
    cluster.runForSeconds(25);
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(10);

    assertThat(listEndReasons()).containsExactly(EndReason.GATEWAY_LOST);
    assertThat(shard.listOperations())
        .contains(new SessionOperation.SetExpiry(device.session.sessionId(), 7200));
  }

  @Test
  void shouldLogLossOfGatewayBeforeNextConnect() {
    cluster.restartGateway(0);
    successor.connect(1);
    cluster.runForSeconds(60);

    assertThat(listEndReasons()).containsExactly(EndReason.GATEWAY_LOST);
    assertThat(successor.closeReason).isNull();
  }

  @Test
  void shouldHoldConnectWithoutFurtherRequests() {
    cluster.getGateway(0).getProcess().pause();
    successor.startConnect(1);
    cluster.settle();
    long frameCount = cluster.getMessageCount(GatewayFrame.class);
    cluster.runForSeconds(2);
    assertThat(cluster.getMessageCount(GatewayFrame.class)).isEqualTo(frameCount);

    cluster.getGateway(0).getProcess().resume();
    cluster.settle();
    assertThat(successor.session).isNotNull();
  }

  @Test
  void shouldContinueDrainOfGatewayThatReachesNewLeaderLate() {
    startDrainAndFailOver();
    cluster.runForSeconds(3);

    assertThat(successor.handle.arePublishesHeld()).isTrue();
    assertThat(wills).isEmpty();
    cluster.runForSeconds(2);
    assertThat(successor.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldEndInheritedDrainOfDeadGateway() {
    startDrainAndFailOver();
    cluster.setGatewayAlive(0, false);
    cluster.settle();

    assertThat(successor.handle.arePublishesHeld()).isFalse();
  }

  @Test
  void shouldEndDrainWhoseCompletionWasLostInFailover() {
    device.hasPendingPublishes = true;
    successor.connect(1);
    shard.setCommitsHeld(true);
    device.hasPendingPublishes = false;
    cluster.settle();
    cluster.failOver(shard, 0);
    shard.setCommitsHeld(false);
    cluster.settle();

    assertThat(successor.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldResumeDrainingConnectionUnderNewLeader() {
    device.hasPendingPublishes = true;
    successor.hasPendingPublishes = true;
    successor.connect(1).disconnect();
    cluster.failOver(shard, 0);
    cluster.settle();
    assertThat(successor.handle.arePublishesHeld()).isTrue();

    device.hasPendingPublishes = false;
    cluster.settle();
    assertThat(successor.handle.arePublishesHeld()).isFalse();
  }

  private void startDrainAndFailOver() {
    device.hasPendingPublishes = true;
    successor.connect(1);
    cluster.getGateway(0).getProcess().pause();
    cluster.failOver(shard, 0);
  }

  private List<EndReason> listEndReasons() {
    return shard.listOperations().stream()
        .filter(SessionOperation.EndConnection.class::isInstance)
        .map(operation -> ((SessionOperation.EndConnection) operation).next().reason())
        .toList();
  }
}
