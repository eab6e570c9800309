package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WillTest {
  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();

  private void connectWithWill(long delaySeconds) {
    device.will = new Will(createMessage("status/d1", 1, "offline"), delaySeconds);
    device.connect(0);
  }

  @Test
  void shouldDeliverWillAfterAbnormalDisconnect() {
    Device watcher = new Device(cluster, "watcher").connect(1).subscribe("status/+", 1);
    connectWithWill(0);
    device.dropConnection();
    cluster.settle();

    assertThat(watcher.payloads).containsExactly("offline");
  }

  @Test
  void shouldPublishDelayedWillOnTimeAcrossChangeOfLeader() {
    cluster.activateNewestVersion();
    dropConnectionWithDelayedWill();

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(6);

    assertThat(wills).hasSize(1);
    cluster.runForSeconds(15);
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldHoldInheritedWillWhileLiveGatewayHasYetToReachNewLeader() {
    cluster.activateNewestVersion();
    dropConnectionWithDelayedWill();
    cluster.setStaleGateway(1);

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(12);

    assertThat(wills).isEmpty();
  }

  @Test
  void shouldHoldInheritedWillForGracePeriodBeforeVersion4() {
    dropConnectionWithDelayedWill();

    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(12);

    assertThat(wills).isEmpty();
    cluster.runForSeconds(9);
    assertThat(wills).hasSize(1);
  }

  private void dropConnectionWithDelayedWill() {
    cluster.registerGateways();
    connectWithWill(3);
    device.dropConnection();
    cluster.runForSeconds(1);
  }

  @Test
  void shouldCancelWillOfReleasedDeviceThatReturns() {
    connectWithWill(0);
    device.handle.release();
    cluster.runForSeconds(10);
    device.connect(1);
    cluster.runForSeconds(60);

    assertThat(wills).isEmpty();
    assertThat(device.closeReason).isNull();
  }

  @Test
  void shouldPublishWillOfReleasedDeviceAfterGracePeriod() {
    connectWithWill(0);
    device.handle.release();
    cluster.runForSeconds(14);
    assertThat(wills).isEmpty();

    cluster.runForSeconds(3);
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldDiscardWillOnNormalDisconnect() {
    device.expirySeconds = 5;
    connectWithWill(0);
    device.disconnect();
    cluster.runForSeconds(10);

    assertThat(wills).isEmpty();
  }

  @Test
  void shouldDelayWillAndKeepSession() {
    connectWithWill(30);
    device.dropConnection();
    cluster.runForSeconds(29);
    assertThat(wills).isEmpty();

    cluster.runForSeconds(2);
    assertThat(wills).hasSize(1);
    assertThat(device.connect(0).session.sessionPresent()).isTrue();
  }

  @Test
  void shouldCancelDelayedWillOnResume() {
    connectWithWill(30);
    device.dropConnection();
    cluster.runForSeconds(10);
    device.connect(1);
    cluster.runForSeconds(60);

    assertThat(wills).isEmpty();
  }

  @Test
  void shouldPublishDelayedWillWhenSessionEnds() {
    device.expirySeconds = 5;
    connectWithWill(300);
    device.dropConnection();
    cluster.runForSeconds(6);

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldPublishWillBeforePublishesOfTakeover() {
    connectWithWill(0);
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.runUntil(() -> !successor.handle.arePublishesHeld());

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldPublishWillBeforePublishesOfTakeoverFromStalledGateway() {
    connectWithWill(0);
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(2);

    Device successor = new Device(cluster, "d1");
    successor.startConnect(1);
    cluster.settle();
    cluster.getGateway(0).getProcess().resume();
    cluster.runUntil(() -> successor.session != null && !successor.handle.arePublishesHeld());

    assertThat(wills).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverCommandsAndHoldOnlyShardOfBlockedWill(boolean failsOver) {
    cluster.getStreams().setWillsBlocked(true);
    connectWithWill(0);
    device.subscribe("devices/d1/commands", 1).dropConnection();
    cluster.settle();

    device.startConnect(1);
    cluster.runForSeconds(1);
    if (failsOver) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.publish("devices/d1/commands", 1, "stop");
    cluster.runForSeconds(1);

    assertThat(device.payloads).containsExactly("stop");
    assertThat(device.handle.arePublishesHeld()).isFalse();
    assertThat(device.handle.getDueWillTopics()).containsExactly("status/d1");

    cluster.getStreams().setWillsBlocked(false);
    cluster.runUntil(() -> device.handle.getDueWillTopics().isEmpty());
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldHoldAllShardsDuringDrainThatPrecedesBlockedWill() {
    cluster.getStreams().setWillsBlocked(true);
    device.hasPendingPublishes = true;
    connectWithWill(0);
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.runForSeconds(2);
    assertThat(successor.handle.arePublishesHeld()).isTrue();

    device.hasPendingPublishes = false;
    cluster.runForSeconds(1);

    assertThat(successor.handle.arePublishesHeld()).isFalse();
    assertThat(successor.handle.getDueWillTopics()).containsExactly("status/d1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldResumeWithOneBlockedWillWhileSessionsExceedTheBudget(boolean isTakeover) {
    cluster.getStreams().setWillsBlocked(true);
    connectWithWill(0);
    device.subscribe("devices/d1/commands", 1);
    cluster.setShareBytes(HeapShare.SESSIONS, 1);
    if (!isTakeover) {
      device.dropConnection();
      cluster.settle();
    }

    Device successor = new Device(cluster, "d1");
    successor.will = device.will;
    successor.startConnect(1);
    cluster.runForSeconds(1);
    cluster.publish("devices/d1/commands", 1, "stop");
    cluster.runForSeconds(1);

    assertThat(successor.payloads).containsExactly("stop");
  }

  @Test
  void shouldBoundBlockedWillsOfRepeatedTakeovers() {
    cluster.getStreams().setWillsBlocked(true);
    connectWithWill(0);
    for (int count = 0; count < 100; count++) {
      Device successor = new Device(cluster, "d1");
      successor.will = device.will;
      successor.startConnect(count % 2);
      cluster.runForSeconds(1);
    }

    cluster.getStreams().setWillsBlocked(false);
    cluster.runForSeconds(10);

    assertThat(wills).hasSizeBetween(1, 34);
  }

  @Test
  void shouldDelayConnackOfClientWithManyBlockedWills() {
    cluster.getStreams().setWillsBlocked(true);
    connectWithWill(0);
    int dueWillCount = 0;
    while (device.session != null && dueWillCount < 20) {
      device.dropConnection();
      dueWillCount++;
      cluster.settle();
      device.startConnect(0);
      cluster.runForSeconds(1);
    }

    assertThat(dueWillCount).isEqualTo(9);
    cluster.getStreams().setWillsBlocked(false);
    cluster.runUntil(() -> device.session != null);
    assertThat(wills).hasSize(dueWillCount);
  }

  @Test
  void shouldPublishWillOfDeadGatewayAfterGracePeriod() {
    connectWithWill(0);
    cluster.restartGateway(0);
    cluster.runForSeconds(14);
    assertThat(wills).isEmpty();

    cluster.runForSeconds(2);
    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldPublishWillWhenGatewayAndLeaderDieTogether() {
    connectWithWill(0);
    cluster.restartGateway(0);
    cluster.restartNode(cluster.getSessionShard("d1").getLeaderId());
    cluster.runForSeconds(16);

    assertThat(wills).hasSize(1);
  }

  @Test
  void shouldCancelWillOfDeadGatewayWhenDeviceReturnsInGracePeriod() {
    connectWithWill(0);
    cluster.restartGateway(0);
    cluster.runForSeconds(5);
    device.connect(1);
    cluster.runForSeconds(60);

    assertThat(wills).isEmpty();
    assertThat(device.closeReason).isNull();
  }

  /** The close is known only if its gateway survives to report it. */
  @ParameterizedTest
  @CsvSource({
    "false, 0",
    "false, 1",
    "false, 20",
    "false, 3000",
    "false, 5990",
    "false, 6050",
    "true, 0"
  })
  void shouldPublishDelayedWillDespiteCrashOfLeaderUnlessGatewayDies(
      boolean isGatewayKilled, int crashDelayMs) {
    connectWithWill(6);
    if (isGatewayKilled) {
      cluster.restartGateway(0);
    } else {
      device.dropConnection();
    }
    cluster.getSimulator().runFor(Duration.ofMillis(crashDelayMs));
    cluster.restartNode(cluster.getSessionShard("d1").getLeaderId());
    cluster.getSimulator().runFor(Duration.ofMillis(7700 - crashDelayMs));
    device.connect(1);
    cluster.runForSeconds(60);

    assertThat(wills).hasSize(isGatewayKilled ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 15, 22, 23, 24, 25, 26, 40})
  void shouldPublishWillOnceWheneverLeaderCrashes(int crashDelayMs) {
    connectWithWill(0);
    device.dropConnection();
    cluster.getSimulator().runFor(Duration.ofMillis(crashDelayMs));
    cluster.restartNode(cluster.getSessionShard("d1").getLeaderId());
    cluster.settle();

    assertThat(wills).hasSize(1);
    assertThat(cluster.getStreams().getOpenSessions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRetainWillOnlyIfAsked(boolean retain) {
    device.will =
        new Will(new MqttMessage("status/d1", 1, retain, new byte[1], MessageProperties.NONE), 0);
    device.connect(0).dropConnection();
    cluster.settle();

    Device watcher = new Device(cluster, "watcher").connect(1).subscribe("status/+", 1);
    cluster.settle();

    assertThat(watcher.deliveries).hasSize(retain ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDiscardWillIfConnectOvertakesEndOfConnection(boolean isReleased) {
    connectWithWill(0);
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    Device successor = new Device(cluster, "d1");
    successor.startConnect(1);
    cluster.settle();

    if (isReleased) {
      device.handle.release();
    } else {
      device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    }
    shard.setCommitsHeld(false);
    cluster.settle();
    assertThat(successor.handle.arePublishesHeld()).isFalse();
    cluster.failOver(shard, 0);
    cluster.runForSeconds(20);

    assertThat(wills).isEmpty();
    assertThat(successor.closeReason).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldApplyDisconnectThatIsHandledAfterTakeover(boolean publishWill) {
    device.hasPendingPublishes = true;
    connectWithWill(0);
    Device successor = new Device(cluster, "d1").connect(1);
    cluster.runUntil(() -> device.closeReason == CloseReason.TAKEN_OVER);

    device.handle.disconnect(publishWill, SessionHandle.KEEP_EXPIRY);
    device.hasPendingPublishes = false;
    cluster.settle();

    assertThat(wills).hasSize(publishWill ? 1 : 0);
    assertThat(successor.handle.arePublishesHeld()).isFalse();
  }

  @Test
  void shouldEndSessionIfConnectOvertakesDisconnectWithExpiryOfZero() {
    device.hasUnhandledSessionPackets = true;
    connectWithWill(0);
    Device successor = new Device(cluster, "d1");
    successor.startConnect(1);
    cluster.settle();

    device.handle.disconnect(false, 0);
    cluster.settle();

    assertThat(successor.session.sessionPresent()).isFalse();
  }

  @Test
  void shouldDeferWillOfConnectThatIsReleasedBeforeConnack() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    shard.setCommitsHeld(true);
    device.will = new Will(createMessage("status/d1", 1, "offline"), 0);
    device.startConnect(0);
    cluster.settle();

    device.handle.release();
    shard.setCommitsHeld(false);
    cluster.runForSeconds(14);

    assertThat(wills).isEmpty();
    cluster.runForSeconds(3);
    assertThat(wills).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"3, 3600, 0", "3600, 3, 0", "3, 3600, 9", "3600, 3, 9"})
  void shouldApplyInheritedDeadlinesAsOfArrivalOfConnect(
      int delaySeconds, int expirySeconds, int queueSeconds) {
    device.expirySeconds = expirySeconds;
    connectWithWill(delaySeconds);
    device.dropConnection();
    cluster.runForSeconds(1);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(9);

    device.queueTime = Duration.ofSeconds(queueSeconds);
    device.connect(0);

    int offlineSeconds = 10 - queueSeconds;
    assertThat(wills).hasSize(offlineSeconds > 3 ? 1 : 0);
    assertThat(device.session.sessionPresent()).isEqualTo(offlineSeconds < expirySeconds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void shouldDiscardWillIfStalledGatewayHoldsDisconnect(int pauseSeconds) {
    connectWithWill(0);
    device.handle.disconnect(false, SessionHandle.KEEP_EXPIRY);
    cluster.getGateway(0).getProcess().pause();
    new Device(cluster, "d1").startConnect(1);
    cluster.runForSeconds(pauseSeconds);

    cluster.getGateway(0).getProcess().resume();
    cluster.settle();

    assertThat(wills).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "8, 3600, 0, 1, true",
    "3600, 5, 0, 0, true",
    "3600, 3, 0, 1, false",
    "8, 3600, 15, 0, true",
    "3600, 8, 15, 0, true"
  })
  void shouldCountOutageTowardWillDelayButNotExpiry(
      int delaySeconds, int expirySeconds, int queueSeconds, int willCount, boolean isPresent) {
    device.expirySeconds = expirySeconds;
    connectWithWill(delaySeconds);
    dropConnectionDuringOutage();
    cluster.runForSeconds(4);

    device.queueTime = Duration.ofSeconds(queueSeconds);
    device.connect(1);
    cluster.runForSeconds(20);

    assertThat(wills).hasSize(willCount);
    assertThat(device.session.sessionPresent()).isEqualTo(isPresent);
    assertThat(device.closeReason).isNull();
  }

  /** The device makes no attempt to connect for 16 s, twice its session expiry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCountExpiryFromLateDisconnectReport(boolean isGatewayPartitioned) {
    device.expirySeconds = 8;
    connectWithWill(3600);
    if (isGatewayPartitioned) {
      var network = cluster.getSimulator().getNetwork();
      network.partition(List.of("host3"), List.of("host0", "host1", "host2"));
      device.dropConnection();
      cluster.runForSeconds(12);
      network.heal();
    } else {
      dropConnectionDuringOutage();
    }
    cluster.runForSeconds(4);

    device.connect(1);
    cluster.runForSeconds(20);

    assertThat(device.closeReason).isNull();
    assertThat(wills).isEmpty();
    assertThat(device.session.sessionPresent()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "8, 17"})
  void shouldPublishWillOfDisconnectDuringOutage(int delaySeconds, int waitSeconds) {
    connectWithWill(delaySeconds);

    dropConnectionDuringOutage();
    cluster.runForSeconds(waitSeconds);

    assertThat(wills).hasSize(1);
  }

  private void dropConnectionDuringOutage() {
    var leader = cluster.getNodeProcess(cluster.getSessionShard("d1").getLeaderId());
    leader.pause();
    device.dropConnection();
    cluster.runForSeconds(12);
    leader.resume();
  }

  @Test
  void shouldDelayConnackInsteadOfRefusingReconnectsThatOutpaceDrains() {
    for (int count = 0; count < 40; count++) {
      Device connection = new Device(cluster, "d1");
      connection.will = new Will(createMessage("status/d1", 1, "offline"), 0);
      connection.hasPendingPublishes = true;

      assertThat(connection.connect(count % 2).closeReason).isNull();
    }
  }

  @Test
  void shouldWithholdOwnWillFromNoLocalSubscription() {
    Device watcher = new Device(cluster, "watcher").connect(1);
    Subscription noLocal = new Subscription("status/+", 1, true, false, 0, 0);
    watcher.subscribe(noLocal);
    connectWithWill(0);
    device.subscribe(noLocal);
    device.dropConnection();
    cluster.settle();

    device.connect(0);
    cluster.settle();

    assertThat(watcher.payloads).containsExactly("offline");
    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldWithholdOwnWillThatIsBeingStoredAtFirstNoLocalSubscription() {
    new Device(cluster, "d1").connect(0).subscribe("status/+", 1).disconnect();
    cluster.getStreams().setWillsBlocked(true);
    connectWithWill(0);
    device.dropConnection();
    cluster.settle();
    device.connect(0);
    cluster.getStreams().setWillsBlocked(false);
    cluster.runUntil(() -> !cluster.getStreams().getOpenSessions().isEmpty());

    device.subscribe(new Subscription("status/+", 1, true, false, 0, 0));
    assertThat(wills).isEmpty();
    cluster.settle();

    assertThat(device.payloads).isEmpty();
  }

  @Test
  void shouldRepeatWillWhileItsShardHasNoRoomForTombstones() {
    cluster.getStreams().setRefusalCount(3);
    connectWithWill(0);

    device.dropConnection();
    cluster.runForSeconds(5);

    assertThat(wills).containsExactly("offline");
  }
}
