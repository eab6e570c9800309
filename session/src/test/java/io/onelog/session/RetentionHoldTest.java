package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.READINGS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inboxes hold 4 references here and queues 16, so longer backlogs are cursors and ranges. */
class RetentionHoldTest {
  private static final String TOPIC = "devices/a/commands";
  private static final ShardId SOURCE = new ShardId(COMMANDS, 1);
  private static final int EXPIRY_SECONDS = 60;

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 100", "20, 3", "20, 100"})
  void shouldHoldOnlyFromFirstUnexpiredMessage(int sessionCount, long expiringCount) {
    List<Device> devices = createOfflineSessions(sessionCount, TOPIC);
    produceMessages(TOPIC, expiringCount, EXPIRY_SECONDS);
    produceMessages("devices/other/commands", 1, MessageProperties.NO_EXPIRY);
    produceMessages(TOPIC, 50, MessageProperties.NO_EXPIRY);
    assertThat(limitLogStart(SOURCE, expiringCount + 51)).isZero();

    cluster.runForSeconds(EXPIRY_SECONDS);

    assertThat(limitLogStart(SOURCE, expiringCount + 51)).isEqualTo(expiringCount + 1);
    cluster.failOver(cluster.getSessionShard("d0"), 0);
    devices.forEach(device -> device.connect(0));
    cluster.runForSeconds(5);
    assertThat(devices).allMatch(device -> device.payloads.size() == 50);
  }

  @ParameterizedTest
  @CsvSource({"1, devices/a/commands", "20, devices/+/commands", "2, $share/g/devices/a/commands"})
  void shouldReleaseMessagesThatLaterStreamDefaultExpires(int sessionCount, String filter) {
    createOfflineSessions(sessionCount, filter);
    produceMessages(TOPIC, 100, MessageProperties.NO_EXPIRY);
    assertThat(limitLogStart(SOURCE, 100)).isZero();

    cluster.setMessageExpiry(COMMANDS, 1);

    assertThat(limitLogStart(SOURCE, 100)).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 100", "20, 3", "20, 100"})
  void shouldReleaseHoldsOfSessionsDeletedWhileShardCannotWrite(
      int sessionCount, long messageCount) {
    List<Device> devices = createOfflineSessions(sessionCount, TOPIC);
    produceMessages(TOPIC, messageCount, MessageProperties.NO_EXPIRY);
    cluster.activateNewestVersion();
    List<InMemoryShard> shards =
        IntStream.range(0, sessionCount)
            .mapToObj(index -> cluster.getSessionShard("d" + index))
            .toList();
    shards.forEach(shard -> shard.setWritable(false));

    for (int index = 0; index < sessionCount; index++) {
      assertThat(limitLogStart(SOURCE, messageCount)).isZero();
      List<SessionAdministration.Report> reports = new ArrayList<>();
      ((SessionShard) shards.get(index).getLeaderStateMachine())
          .getAdministration()
          .applyAction("d" + index, SessionAdministration.Action.DELETE, 0, reports::add, () -> {});
      cluster.runForSeconds(1);
      assertThat(reports).singleElement().matches(report -> report.session() != null);
    }

    assertThat(limitLogStart(SOURCE, messageCount)).isEqualTo(messageCount);
    cluster.failOver(shards.getFirst(), 0);
    shards.forEach(shard -> shard.setWritable(true));
    assertThat(devices).noneMatch(device -> device.connect(0).session.sessionPresent());
  }

  @Test
  void shouldHoldExpiredMessageOfStartedQos2Exchange() {
    Device device = new Device(cluster, "d0").connect(0).subscribe(TOPIC, 2);
    device.acknowledging = false;
    produceMessages(TOPIC, 1, EXPIRY_SECONDS);
    device.disconnect();

    cluster.runForSeconds(2 * EXPIRY_SECONDS);

    assertThat(limitLogStart(SOURCE, 1)).isZero();
  }

  @Test
  void shouldHoldNothingForQos0SubscriptionThatLaggedBeforeItWentOffline() {
    Device device = new Device(cluster, "d0").connect(0).subscribe(TOPIC, 0);
    device.handle.setWritable(false);
    produceMessages(TOPIC, 50, MessageProperties.NO_EXPIRY);
    device.dropConnection();
    produceMessages(TOPIC, 50, MessageProperties.NO_EXPIRY);

    assertThat(limitLogStart(SOURCE, 100)).isEqualTo(100);
  }

  @Test
  void shouldHoldNothingForOfflineQos0Subscriptions() {
    for (int index = 0; index < 20; index++) {
      new Device(cluster, "d" + index).connect(0).subscribe(TOPIC, 0).disconnect();
    }
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);

    assertThat(limitLogStart(SOURCE, 3)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "1, devices/a/commands, d0",
    "20, devices/a/commands, d0",
    "1, $share/g/devices/a/commands, $share/g/devices/a/commands"
  })
  void shouldNameTheReaderThatHoldsShard(int sessionCount, String filter, String expectedName) {
    List<Device> devices = createOfflineSessions(sessionCount, filter);
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);
    devices.subList(1, sessionCount).forEach(device -> device.connect(0));

    assertThat(limitLogStart(SOURCE, 3)).isZero();

    assertThat(cluster.getRetentionGuard().listReaders(SOURCE))
        .containsExactly(new RetentionGuard.Reader(expectedName, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldOnlyWhatUnavailableSessionShardCouldNeed(boolean hasSurvivingReplica) {
    produceMessages(TOPIC, 2, MessageProperties.NO_EXPIRY);
    createOfflineSessions(1, TOPIC);
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);

    cluster.getSessionShard("d0").setAvailable(false, hasSurvivingReplica);

    assertThat(limitLogStart(new ShardId(READINGS, 1), 7)).isEqualTo(7);
    assertThat(limitLogStart(SOURCE, 5)).isEqualTo(hasSurvivingReplica ? 2 : 0);
  }

  @Test
  void shouldLearnStreamsOfSessionShardThatWasAvailableForOneSecond() {
    cluster.getSessionShard("d0").setAvailable(false, false);
    IntStream.range(0, SessionCluster.STORAGE_NODE_COUNT).forEach(cluster::restartNode);
    cluster.runForSeconds(1);
    cluster.getSessionShard("d0").setAvailable(true, true);
    cluster.runForSeconds(1);

    cluster.getSessionShard("d0").setAvailable(false, false);

    assertThat(limitLogStart(SOURCE, 7)).isEqualTo(7);
  }

  @Test
  void shouldAllowRetentionWithoutSubscribersAfterVotersRestartDuringSessionShardOutage() {
    cluster.runForSeconds(2);
    cluster.getSessionShard("d0").setAvailable(false, false);

    IntStream.range(0, SessionCluster.STORAGE_NODE_COUNT).forEach(cluster::restartNode);
    cluster.runForSeconds(30);

    assertThat(limitLogStart(new ShardId(READINGS, 1), 14)).isEqualTo(14);
  }

  @Test
  void shouldHoldFirstSubscriptionMadeOnOtherSideOfPartition() {
    String clientId = cluster.findClientIdOnNode(1);
    cluster.runForSeconds(2);
    cluster.getSessionShard(clientId).setAvailable(true, false);
    moveLeadersToNode1(COMMANDS);
    cluster.isolateNode(0);

    new Device(cluster, clientId).connect(0).subscribe(TOPIC, 1).disconnect();
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);

    assertThat(limitLogStart(SOURCE, 3)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldFirstSubscriptionThatOnlyOtherVotersSaw(boolean restartsVoters) {
    String clientId = cluster.findClientIdOnNode(1);
    cluster.runForSeconds(2);
    moveLeadersToNode1(COMMANDS);
    cluster.isolateNode(0);
    new Device(cluster, clientId).connect(0).subscribe(TOPIC, 1).disconnect();
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);
    cluster.runForSeconds(30);

    cluster.getSessionShard(clientId).setAvailable(false, false);
    cluster.getSimulator().getNetwork().heal();
    if (restartsVoters) {
      cluster.restartNode(1);
      cluster.restartNode(2);
    }

    assertThat(limitLogStart(SOURCE, 3)).isZero();
    assertThat(limitLogStart(new ShardId(READINGS, 1), 7)).isEqualTo(7);
  }

  @Test
  void shouldDelayOnlyFirstSubscriptionToStreamWithoutMajorityOfVoters() {
    Device device =
        new Device(cluster, cluster.findClientIdOnNode(1)).connect(0).subscribe(TOPIC, 1);
    cluster.runForSeconds(2);
    moveLeadersToNode1(COMMANDS);
    moveLeadersToNode1(SessionCluster.READINGS);
    cluster.getSimulator().getNetwork().partition(List.of("host1"), List.of("host0", "host2"));
    assertThat(device.subscribe(Subscription.of("devices/b/commands", 1)))
        .containsExactly(SubscribeResult.GRANTED);

    List<SubscribeResult> results = new ArrayList<>();
    device.handle.subscribe(List.of(Subscription.of("devices/a/readings", 1)), results::addAll);
    cluster.runForSeconds(10);
    assertThat(results).isEmpty();
    cluster.getSimulator().getNetwork().heal();
    cluster.runForSeconds(10);

    assertThat(results).containsExactly(SubscribeResult.GRANTED);
  }

  @ParameterizedTest
  @CsvSource({"devices/a/commands, false, 7", "alarms/#, false, 0", "devices/a/commands, true, 0"})
  void shouldHoldStreamCreatedDuringOutageOnlyIfFilterCouldMatch(
      String filter, boolean deletesCommands, long expectedOffset) {
    createOfflineSessions(1, filter);
    cluster.getSessionShard("d0").setAvailable(false, false);
    if (deletesCommands) {
      cluster.deleteStream(COMMANDS);
    }
    int streamId = cluster.getMetadata().getNextStreamId();

    cluster.createStream(
        streamId, "new", deletesCommands ? "devices/{key}/commands" : "alarms/{key}");

    assertThat(limitLogStart(new ShardId(streamId, 1), 7)).isEqualTo(expectedOffset);
  }

  /** A new subscription needs every shard of its stream, and no controller moves them here. */
  private void moveLeadersToNode1(int streamId) {
    for (int index = 0; index < SessionCluster.SHARD_COUNT; index++) {
      InMemoryShard shard = cluster.getShard(new ShardId(streamId, index));
      while (shard.getLeaderId() != 1) {
        cluster.failOver(shard, 0);
      }
    }
    cluster.settle();
  }

  private List<Device> createOfflineSessions(int count, String filter) {
    List<Device> devices =
        IntStream.range(0, count)
            .mapToObj(index -> new Device(cluster, "d" + index).connect(0).subscribe(filter, 2))
            .toList();
    devices.forEach(Device::dropConnection);
    cluster.settle();
    return devices;
  }

  private void produceMessages(String topic, long count, long expirySeconds) {
    MqttMessage message =
        createMessage(topic, 2, "m")
            .withProperties(MessageProperties.NONE.withExpirySeconds(expirySeconds));
    for (long index = 0; index < count; index++) {
      cluster.produce(SOURCE, List.of(message));
    }
    cluster.runForSeconds(1);
  }

  /** Returns the second of two answers, since the first query starts the sweep. */
  private long limitLogStart(ShardId source, long candidateOffset) {
    List<Long> answers = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      cluster.getRetentionGuard().limitLogStart(source, candidateOffset, answers::add);
      cluster.runForSeconds(9);
    }
    assertThat(answers).hasSize(2);
    return answers.getLast();
  }
}
