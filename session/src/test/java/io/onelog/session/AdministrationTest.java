package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.session.server.shard.leader.SessionAdministration.Action;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.state.SessionDescription;
import io.onelog.session.server.state.SessionDescription.DeliveryState;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdministrationTest {
  private static final String TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");
  private final InMemoryShard shard = cluster.getSessionShard("d1");
  private final List<SessionDescription> answers = new ArrayList<>();
  private int refusalCount;
  private int pendingStartIndex;

  @Test
  void shouldTellSentMessagesFromQueuedOnes() {
    device.acknowledging = false;
    device.receiveMaximum = 1;
    device.connect(0).subscribe(TOPIC, 1);
    for (int i = 0; i < 25; i++) {
      cluster.publish(TOPIC, 1, "c" + i);
    }
    cluster.settle();

    SessionDescription session = applyAction(Action.DESCRIBE);

    assertThat(session.isConnected()).isTrue();
    assertThat(session.gateway()).isNotNull();
    assertThat(session.subscriptions()).map(Subscription::filter).containsExactly(TOPIC);
    assertThat(session.pendingCount()).isEqualTo(25);
    assertThat(session.pending())
        .hasSize(20)
        .map(SessionDescription.PendingDelivery::state)
        .startsWith(DeliveryState.SENT, DeliveryState.QUEUED);
    assertThat(device.closeReason).isNull();
  }

  @Test
  void shouldListPendingMessagesFromStartIndex() {
    device.connect(0).subscribe(TOPIC, 1).disconnect();
    for (int i = 0; i < 21; i++) {
      cluster.publish(TOPIC, 1, "c" + i);
    }
    publishExpiringMessage(5);
    cluster.runForSeconds(6);

    pendingStartIndex = 20;
    assertThat(applyAction(Action.DESCRIBE).pending())
        .map(SessionDescription.PendingDelivery::state)
        .containsExactly(DeliveryState.QUEUED, DeliveryState.EXPIRED);
    pendingStartIndex = 22;
    assertThat(applyAction(Action.DESCRIBE).pending()).isEmpty();
    assertThat(applyAction(Action.DESCRIBE).pendingCount()).isEqualTo(22);
  }

  @Test
  void shouldShowExpiredMessageAndCountItsDrop() {
    device.connect(0).subscribe(TOPIC, 1).disconnect();
    publishExpiringMessage(5);
    cluster.publish(TOPIC, 1, "lasting");
    cluster.settle();
    assertThat(applyAction(Action.DESCRIBE).pending())
        .map(SessionDescription.PendingDelivery::state)
        .containsExactly(DeliveryState.QUEUED, DeliveryState.QUEUED);

    cluster.runForSeconds(6);
    assertThat(applyAction(Action.DESCRIBE).pending())
        .map(SessionDescription.PendingDelivery::state)
        .containsExactly(DeliveryState.EXPIRED, DeliveryState.QUEUED);

    device.connect(0);
    cluster.runForSeconds(1);
    for (int count = 0; count < 3; count++) {
      cluster.failOver(shard, 0);
      cluster.runForSeconds(1);
    }
    SessionDescription session = applyAction(Action.DESCRIBE);
    assertThat(session.pendingCount()).isZero();
    assertThat(session.expiredCount()).isOne();
  }

  @Test
  void shouldShowExpiredRetainedMessageThatOnlyItsReplacementHolds() {
    MqttMessage stale =
        new MqttMessage(TOPIC, 1, true, new byte[1], MessageProperties.NONE.withExpirySeconds(5));
    cluster.publish(stale);
    cluster.settle();
    cluster.getShard(cluster.getStreams().resolveShard(stale)).deleteRecords();
    device.acknowledging = false;
    device.connect(0).subscribe(TOPIC, 1).disconnect();
    cluster.publishRetained(TOPIC, 1, "new");
    cluster.failOver(shard, 100);
    cluster.runForSeconds(6);

    assertThat(applyAction(Action.DESCRIBE).pending())
        .map(SessionDescription.PendingDelivery::state)
        .containsExactly(DeliveryState.EXPIRED, DeliveryState.QUEUED);
  }

  @Test
  void shouldCountMessageThatExpiresOnItsWayToGateway() {
    device.connect(0).subscribe(TOPIC, 1);
    cluster.getGateway(0).getProcess().pause();
    publishExpiringMessage(2);
    cluster.runForSeconds(3);
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(1);

    assertThat(applyAction(Action.DESCRIBE).expiredCount()).isOne();
  }

  @Test
  void shouldKeepSessionAndPublishWillOnDisconnect() {
    Device observer = new Device(cluster, "observer").connect(1).subscribe("status", 1);
    device.will = new Will(SessionCluster.createMessage("status", 1, "offline"), 0);
    device.connect(0).subscribe(TOPIC, 1);

    applyAction(Action.DISCONNECT);

    assertThat(device.closeReason).isEqualTo(CloseReason.ADMINISTRATIVE_ACTION);
    assertThat(observer.payloads).containsExactly("offline");
    cluster.publish(TOPIC, 1, "on");
    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    cluster.settle();
    assertThat(device.payloads).containsExactly("on");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3600})
  void shouldDeleteSessionDurably(long expirySeconds) {
    device.expirySeconds = expirySeconds;
    device.connect(0).subscribe(TOPIC, 1);

    assertThat(applyAction(Action.DELETE)).isNotNull();
    cluster.failOver(shard, 0);
    cluster.runForSeconds(30);

    assertThat(applyAction(Action.DESCRIBE)).isNull();
    assertThat(device.connect(0).session.sessionPresent()).isFalse();
  }

  @Test
  void shouldNeitherAnswerNorDisconnectBeforeCommit() {
    device.connect(0);
    shard.setCommitsHeld(true);

    requestAction(Action.DELETE);

    assertThat(answers).isEmpty();
    assertThat(device.closeReason).isNull();
  }

  @Test
  void shouldRefuseChangeWhileShardIsUnwritable() {
    device.connect(0);
    shard.setWritable(false);

    requestAction(Action.DISCONNECT);

    assertThat(refusalCount).isOne();
    assertThat(device.closeReason).isNull();
  }

  private SessionDescription applyAction(Action action) {
    requestAction(action);
    return answers.removeLast();
  }

  private void requestAction(Action action) {
    ((SessionShard) shard.getLeaderStateMachine())
        .getAdministration()
        .applyAction(
            "d1",
            action,
            pendingStartIndex,
            report -> answers.add(report.session()),
            () -> refusalCount++);
    cluster.settle();
  }

  private void publishExpiringMessage(int expirySeconds) {
    cluster.publish(
        SessionCluster.createMessage(TOPIC, 1, "stale")
            .withProperties(MessageProperties.NONE.withExpirySeconds(expirySeconds)));
  }
}
