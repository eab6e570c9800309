package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover waits for the old connection's packets that need the session. */
class TakeoverTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device first = new Device(cluster, "d1");
  private final Device second = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  @BeforeEach
  void connectFirst() {
    cluster.setGatewayAlive(0, true);
    first.will = new Will(SessionCluster.createMessage("status", 1, "offline"), 0);
    first.connect(0);
    cluster.runForSeconds(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldRunCallsOfOldConnectionBeforeTakeover(int pauseSeconds) {
    first.hasUnhandledSessionPackets = true;
    cluster.getGateway(0).getProcess().pause();
    second.startConnect(1);
    cluster.runForSeconds(pauseSeconds);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    List<String> replies = new ArrayList<>();
    first.handle.subscribe(List.of(Subscription.of("reply", 1)), _ -> replies.add("subscribed"));
    first.handle.useShard(new ShardId(SessionCluster.READINGS, 2), () -> replies.add("opened"));
    first.hasUnhandledSessionPackets = false;
    cluster.runForSeconds(1);
    cluster.publish("reply", 1, "answer");
    cluster.settle();

    assertThat(replies).containsExactly("subscribed", "opened");
    assertThat(first.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
    assertThat(second.payloads).containsExactly("answer");
    assertThat(wills).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWaitForLiveGatewayToReplayDisconnect(boolean isFailover) {
    if (!isFailover) {
      cluster.getGateway(0).getProcess().resetConnections();
    }
    first.handle.disconnect(false, 0);
    cluster.getGateway(0).getProcess().pause();
    if (isFailover) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }

    second.startConnect(1);
    cluster.settle();
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(second.session.sessionPresent()).isFalse();
    assertThat(wills).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotWaitForDeadGateway(boolean isFailover) {
    cluster.getGateway(0).getProcess().crash();
    cluster.setGatewayAlive(0, false);
    if (isFailover) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }

    second.startConnect(1);
    cluster.getSimulator().runFor(Duration.ofMillis(100));

    assertThat(second.session).isNotNull();
  }

  /** A pause of 6 s outlasts the wait for the old gateway, which may hold a DISCONNECT. */
  @ParameterizedTest
  @CsvSource({"2, true, 0", "2, false, 1", "6, true, 0"})
  void shouldNotWaitForFrozenGatewayIfOldSessionEndsWithItsConnection(
      int pauseSeconds, boolean hasDisconnect, int expectedWillCount) {
    reconnectFirstWithoutExpiry();
    first.hasPendingPublishes = true;
    cluster.getGateway(0).getProcess().pause();

    second.startConnect(1);
    cluster.getSimulator().runFor(Duration.ofMillis(400));
    assertThat(second.session).isNotNull();
    assertThat(second.handle.arePublishesHeld()).isTrue();
    cluster.runForSeconds(pauseSeconds);
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();
    first.handle.disconnect(!hasDisconnect, SessionHandle.KEEP_EXPIRY);
    first.hasPendingPublishes = false;
    cluster.runForSeconds(1);

    assertThat(wills).hasSize(expectedWillCount);
    assertThat(second.handle.arePublishesHeld()).isFalse();
  }

  @Test
  void shouldNotPublishWillOfFrozenGatewayUnderNewLeader() {
    reconnectFirstWithoutExpiry();
    first.hasPendingPublishes = true;
    cluster.getGateway(0).getProcess().pause();
    second.startConnect(1);
    cluster.getSimulator().runFor(Duration.ofMillis(400));
    assertThat(second.session).isNotNull();

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(1);
    cluster.getGateway(0).getProcess().resume();
    first.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    first.hasPendingPublishes = false;
    cluster.runForSeconds(2);

    assertThat(wills).isEmpty();
    assertThat(second.handle.arePublishesHeld()).isFalse();
  }

  @Test
  void shouldPublishWillUnderNewLeaderOnceFrozenGatewayHasCompletedItsDrain() {
    reconnectFirstWithoutExpiry();
    cluster.getStreams().setWillsBlocked(true);
    cluster.getGateway(0).getProcess().pause();
    second.startConnect(1);
    cluster.runForSeconds(1);
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(1);

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.getStreams().setWillsBlocked(false);
    cluster.runForSeconds(2);

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldWaitForAnsweringGatewayIfOldSessionEndsWithItsConnection() {
    reconnectFirstWithoutExpiry();
    first.hasUnhandledSessionPackets = true;

    second.startConnect(1);
    cluster.runForSeconds(2);

    assertThat(first.closeReason).isNull();
  }

  @Test
  void shouldTakeOverBlockedConnectionForClientWithShortConnectTimeout() {
    first.hasUnhandledSessionPackets = true;
    for (int count = 0; count < 6; count++) {
      second.startConnect(1);
      cluster.settle();
      second.dropConnection();
      cluster.runForSeconds(1);
    }

    assertThat(second.session).isNotNull();
    assertThat(first.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldWillUntilOldGatewayHasReadItsInput(boolean hasDisconnect) {
    first.hasUnhandledSessionPackets = true;
    first.hasPendingPublishes = true;
    second.startConnect(1);
    cluster.runForSeconds(11);

    first.handle.disconnect(!hasDisconnect, SessionHandle.KEEP_EXPIRY);
    first.hasUnhandledSessionPackets = false;
    cluster.runForSeconds(1);

    assertThat(wills).hasSize(hasDisconnect ? 0 : 1);
    assertThat(second.handle.arePublishesHeld()).isFalse();
  }

  @Test
  void shouldPublishWillOfCloseThatNewLeaderHearsAfterNextConnect() {
    first.dropConnection();
    cluster.getGateway(0).getProcess().pause();
    cluster.failOver(cluster.getSessionShard("d1"), 0);

    second.startConnect(1);
    cluster.settle();
    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldPublishWillOfConnectThatIsDisplacedAtOnce() {
    first.disconnect();
    cluster.getSessionShard("d1").setCommitsHeld(true);
    first.startConnect(0);
    cluster.settle();
    second.startConnect(1);
    cluster.settle();

    cluster.getSessionShard("d1").setCommitsHeld(false);
    cluster.settle();

    assertThat(first.session).isNotNull();
    assertThat(first.closeReason).isEqualTo(CloseReason.TAKEN_OVER);
    assertThat(wills).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepEndedSessionOpenInStreamShardUntilItsPublishesAreStored(boolean isCleanStart) {
    first.handle.useShard(new ShardId(SessionCluster.READINGS, 2), () -> {});
    first.hasPendingPublishes = true;
    cluster.settle();

    if (isCleanStart) {
      second.cleanStart = true;
      second.connect(1);
    } else {
      first.handle.disconnect(false, 0);
    }
    cluster.settle();
    assertThat(cluster.getStreams().getOpenSessions()).hasSize(1);
    first.hasPendingPublishes = false;
    cluster.runForSeconds(1);

    assertThat(cluster.getStreams().getOpenSessions()).isEmpty();
  }

  @Test
  void shouldPublishWillOnlyIfOverlappingConnectIsConfirmedAfterFailover() {
    first.disconnect();
    var sessionShard = cluster.getSessionShard("d1");
    sessionShard.setCommitsHeld(true);
    first.startConnect(0);
    cluster.settle();
    second.startConnect(1);
    cluster.settle();

    cluster.failOver(sessionShard, sessionShard.getUncommittedCount());
    cluster.runForSeconds(2);

    assertThat(wills).hasSize(first.session == null ? 0 : 1);
    assertThat(first.closeReason).isNotNull();
    assertThat(second.session).isNotNull();
    assertThat(second.closeReason).isNull();
  }

  @Test
  void shouldIgnoreExpiryOfDisconnectThatIsBlockedBeyondTakeover() {
    first.hasUnhandledSessionPackets = true;
    second.startConnect(1);
    cluster.runForSeconds(7);

    first.handle.disconnect(false, 0);
    cluster.settle();

    boolean isSessionPresent = second.session.sessionPresent();
    assertThat(isSessionPresent).isTrue();
    assertThat(second.closeReason).isNull();
  }

  @Test
  void shouldKeepOldConnectionIfWaitingConnectIsCanceled() {
    first.hasUnhandledSessionPackets = true;
    second.startConnect(1);
    cluster.settle();

    second.disconnect();
    first.hasUnhandledSessionPackets = false;
    cluster.runForSeconds(10);

    assertThat(first.closeReason).isNull();
    assertThat(wills).isEmpty();
  }

  private void reconnectFirstWithoutExpiry() {
    first.disconnect();
    first.cleanStart = true;
    first.expirySeconds = 0;
    first.connect(0);
    cluster.runForSeconds(2);
  }
}
