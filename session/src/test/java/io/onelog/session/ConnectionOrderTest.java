package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two connections of one client id, through different gateways. */
class ConnectionOrderTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device first = new Device(cluster, "d1");
  private final Device second = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  @Test
  void shouldNotDisplaceConnectionForClosedClient() {
    first.connect(0);
    cluster.runForSeconds(2);
    second.clientState = ClientState.CLOSED;

    second.connect(1);

    assertThat(second.closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(first.closeReason).isNull();
  }

  @Test
  void shouldServeClosedClientOnceEarlierConnectionHasEnded() {
    first.connect(0);
    second.clientState = ClientState.CLOSED;
    second.startConnect(1);
    cluster.settle();
    assertThat(second.session).isNull();

    first.disconnect();

    assertThat(second.session).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void shouldNotAcceptAbandonedConnectAfterItsSuccessorHasEnded(int expirySeconds) {
    first.will = new Will(createMessage("status", 1, "offline"), 0);
    first.startConnect(0);
    cluster.getGateway(0).getProcess().pause();
    first.clientState = ClientState.CLOSED;
    second.expirySeconds = expirySeconds;
    second.connect(1).disconnect();

    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(first.closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(wills).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldWillAndSuccessorWhilePublishesArePending(boolean isClosedFirst) {
    connectWithPendingPublishes();
    if (isClosedFirst) {
      first.dropConnection();
    }

    second.connect(1);
    cluster.runForSeconds(2);
    assertThat(second.handle.arePublishesHeld()).isTrue();
    assertThat(wills).isEmpty();

    first.hasPendingPublishes = false;
    cluster.settle();
    assertThat(second.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldStopHoldingPublishesWhenOldGatewayIsSilent() {
    connectWithPendingPublishes();
    second.connect(1);
    cluster.getGateway(0).getProcess().pause();

    cluster.runForSeconds(2);
    assertThat(second.handle.arePublishesHeld()).isTrue();
    cluster.runForSeconds(2);
    cluster.settle();

    assertThat(second.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldStopHoldingPublishesWhenOldGatewayDies() {
    connectWithPendingPublishes();
    second.connect(1);

    cluster.getGateway(0).getProcess().crash();
    cluster.getSimulator().runFor(Duration.ofMillis(100));

    assertThat(second.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldNotHoldPublishesForGatewayThatIsAlreadyLost() {
    connectWithPendingPublishes();
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(5);

    second.startConnect(1);
    cluster.getSimulator().runFor(Duration.ofMillis(100));

    assertThat(second.session).isNotNull();
    assertThat(second.handle.arePublishesHeld()).isFalse();
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldHoldPublishesAgainOnceGatewayHasResumed() {
    connectWithPendingPublishes();
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(2);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    second.connect(1);
    cluster.runForSeconds(1);

    assertThat(second.handle.arePublishesHeld()).isTrue();
  }

  @Test
  void shouldPublishWillBeforeHeldPublishesUnderNewLeader() {
    connectWithPendingPublishes();
    second.connect(1);

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runUntil(() -> !second.handle.arePublishesHeld());

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldHoldWillAndSuccessorUnderNewLeaderWhilePublishesArePending() {
    connectWithPendingPublishes();
    second.connect(1);

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(2);
    assertThat(second.handle.arePublishesHeld()).isTrue();
    assertThat(wills).isEmpty();

    first.hasPendingPublishes = false;
    cluster.settle();
    assertThat(second.handle.arePublishesHeld()).isFalse();
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldHoldSuccessorThatConnectsToNewLeaderWhilePublishesArePending() {
    first.hasPendingPublishes = true;
    first.connect(0).disconnect();
    cluster.failOver(cluster.getSessionShard("d1"), 0);

    second.connect(1);
    cluster.runForSeconds(2);

    assertThat(second.handle.arePublishesHeld()).isTrue();
  }

  @Test
  void shouldAdvanceOwnershipEpochOnlyUntilTakeover() {
    first.connect(0);
    cluster.runForSeconds(2);
    assertThat(first.handle.getOwnershipEpoch()).isEqualTo(first.session.connectionEpoch());

    second.connect(0);
    cluster.runForSeconds(2);

    assertThat(first.handle.getOwnershipEpoch()).isEqualTo(first.session.connectionEpoch());
    assertThat(second.handle.getOwnershipEpoch()).isEqualTo(second.session.connectionEpoch());
  }

  @Test
  void shouldHoldSuccessorOnlyUntilStalledGatewayIsLost() {
    connectWithPendingPublishes();
    cluster.getGateway(0).getProcess().pause();

    second.startConnect(1);
    cluster.runForSeconds(2);
    assertThat(second.session).isNull();
    cluster.runForSeconds(8);

    boolean isHeld = second.session == null || second.handle.arePublishesHeld();
    assertThat(isHeld).isFalse();
  }

  private void connectWithPendingPublishes() {
    first.will = new Will(createMessage("status", 1, "offline"), 0);
    first.hasPendingPublishes = true;
    first.connect(0);
  }
}
