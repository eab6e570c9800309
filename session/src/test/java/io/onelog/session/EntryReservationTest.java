package io.onelog.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.EventSetting;
import io.onelog.session.server.shard.leader.SessionAdministration.Action;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.state.SessionDescription;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command's inbox entry commits together with its record, which may be truncated. */
class EntryReservationTest extends ReservationTestBase {
  private static final Subscription NO_LOCAL_SUBSCRIPTION =
      new Subscription("devices/+/commands", 2, true, false, 0, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldSendAtCommitOfRecordWithoutFurtherCommitOfSession(int qos) {
    reserveEntry(createCommand("a", qos, NO_EXPIRY));
    assertThat(device.payloads).isEmpty();

    commitOnlyRecord();

    assertThat(device.payloads).containsExactly("a");
  }

  @Test
  void shouldNotSendBeforeReservationIsCommitted() {
    sessions.setCommitsHeld(true);
    cluster.publish(createCommand("a", 1, NO_EXPIRY));
    cluster.settle();
    assertThat(device.payloads).isEmpty();

    sessions.setCommitsHeld(false);

    assertDelivered("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldNotRepeatCommandWhoseRoutingIsLost(int qos) {
    reserveEntry(createCommand("a", qos, NO_EXPIRY));
    commitOnlyRecord();

    cluster.failOver(sessions, 0);

    assertDelivered("a");
  }

  @Test
  void shouldResendWithSamePacketIdAfterLossOfLeaderAndGateway() {
    device.acknowledging = false;
    reserveEntry(createCommand("a", 2, NO_EXPIRY));
    commitOnlyRecord();
    loseLeaderAndGatewayWithoutRouting();
    device.acknowledging = true;
    device.connect(1);

    commands.setAvailable(true, true);
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("a");
    assertThat(device.deliveries).hasSize(2);
    assertThat(device.deliveries.getLast().packetId())
        .isEqualTo(device.deliveries.getFirst().packetId());
    assertThat(device.deliveries.getLast().duplicate()).isTrue();
    assertThat(events.formatOutcomes()).containsExactly("d1 a delivered");
  }

  @Test
  void shouldNotReportSentCommandAsNeverSent() {
    device.acknowledging = false;
    reserveEntry(createCommand("a", 1, 1));
    commitOnlyRecord();
    loseLeaderAndGatewayWithoutRouting();
    device.connect(1);
    cluster.runForSeconds(2);

    commands.setAvailable(true, true);
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes()).containsExactly("d1 a unconfirmed expired");
  }

  @Test
  void shouldReportEndOfSessionOnceRecordIsRouted() {
    device.acknowledging = false;
    reserveEntry(createCommand("a", 1, NO_EXPIRY));
    commitOnlyRecord();
    loseLeaderAndGatewayWithoutRouting();
    device.cleanStart = true;
    device.connect(1);
    // The deferred outcome passes through a snapshot.
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT; count++) {
      cluster.settle();
      cluster.failOver(sessions, 0);
    }

    commands.setAvailable(true, true);
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes()).containsExactly("d1 a unconfirmed session_ended");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportNothingForTruncatedRecordOfEndedSession(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);
    device.cleanStart = true;
    device.connect(1);

    cluster.failOverWithTruncation(commands, 0);
    device.subscribe(TOPIC, 1);
    cluster.publish(createCommand("b", 1, NO_EXPIRY));

    assertDelivered("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldUseOptionsOfRecordThatReplacesTruncatedOne(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);

    cluster.failOverWithTruncation(commands, 0);
    cluster.publish(createCommand("b", 2, NO_EXPIRY));

    assertDelivered("b");
    assertThat(device.deliveries.getFirst().qos()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotSendOtherKeyAtReservedOffset(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);

    cluster.failOverWithTruncation(commands, 0);
    cluster.produce(source, List.of(SessionCluster.createMessage("devices/d2/commands", 1, "x")));
    cluster.publish(createCommand("b", 1, NO_EXPIRY));
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldContinueIfNoRecordReplacesTruncatedOne(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);

    cluster.failOverWithTruncation(commands, 0);
    cluster.produce(otherSource, List.of(createCommand("b", 1, NO_EXPIRY)));

    assertDelivered("b");
  }

  @Test
  void shouldKeepInheritedReservationWhileItsRecordMayCommit() {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), true);
    cluster.runForSeconds(3);

    commitOnlyRecord();
    assertThat(device.payloads).isEmpty();
    sessions.setCommitsHeld(false);

    assertDelivered("a");
    assertThat(countCanceledReservations()).isZero();
  }

  @Test
  void shouldKeepOrderBehindRecordWithoutReservation() {
    commands.setCommitsHeld(true);
    cluster.publish(createCommand("a", 0, NO_EXPIRY));
    reserveEntry(createCommand("b", 1, NO_EXPIRY));

    commands.setCommitsHeld(false);
    cluster.settle();

    assertThat(device.payloads).containsExactly("a", "b");
  }

  @Test
  void shouldNotPassCanceledEntryBeforeCancellationIsCommitted() {
    reserveEntry(createCommand("a", 1, NO_EXPIRY));
    cluster.produce(otherSource, List.of(createCommand("b", 1, NO_EXPIRY)));
    runForMillis(20);
    sessions.setCommitsHeld(true);
    cluster.runForSeconds(1);
    device.handle.setWritable(false);
    device.handle.setWritable(true);
    cluster.settle();

    cluster.failOver(sessions, 0);
    cluster.settle();
    commands.setCommitsHeld(false);

    assertDelivered("a", "b");
  }

  @Test
  void shouldNotWaitForStalledStreamShard() {
    reserveEntry(createCommand("a", 1, NO_EXPIRY));
    cluster.produce(otherSource, List.of(createCommand("b", 1, NO_EXPIRY)));
    assertDelivered("b");

    commands.setCommitsHeld(false);

    assertDelivered("b", "a");
  }

  @Test
  void shouldAlsoServeSubscriptionThatFollowsReservation() {
    String clientId =
        IntStream.range(0, 100)
            .mapToObj(index -> "monitor" + index)
            .filter(id -> cluster.getSessionShard(id).equals(sessions))
            .findFirst()
            .orElseThrow();
    reserveEntry(createCommand("a", 1, NO_EXPIRY), true);
    Device monitor = new Device(cluster, clientId).connect(1).subscribe(TOPIC, 1);

    commands.setCommitsHeld(false);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("a");
    assertThat(monitor.payloads).containsExactly("a");
    assertThat(events.formatOutcomes())
        .containsExactlyInAnyOrder("d1 a delivered", clientId + " a delivered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotSendOlderRetainedMessageAfterReservedOne(boolean isInherited) {
    cluster.publishRetained(TOPIC, 1, "old");
    cluster.runForSeconds(2);
    reserveEntry(
        new MqttMessage(TOPIC, 1, true, "new".getBytes(UTF_8), MessageProperties.NONE),
        isInherited);
    device.handle.subscribe(List.of(Subscription.of(TOPIC, 2)), _ -> {});
    runForMillis(100);

    commands.setCommitsHeld(false);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("old", isInherited ? "new" : "old", "new");
  }

  @Test
  void shouldNotSendRetainedMessageOfCatchAllStreamAfterReservedOne() {
    String topic = "configs/d1";
    cluster.publishRetained(topic, 1, "old");
    cluster.settle();
    cluster.createStream(10, "configs", "configs/{key}");
    cluster.setEvents(10, EventSetting.ON);
    device.subscribe(topic, 1);
    cluster.publish(topic, 1, "live");
    cluster.runForSeconds(3);
    MqttMessage command =
        new MqttMessage(topic, 1, true, "new".getBytes(UTF_8), MessageProperties.NONE);
    commands = cluster.getShard(cluster.getStreams().resolveShard(command));
    reserveEntry(command, true);
    device.subscribe(topic, 1);
    cluster.settle();

    commands.setCommitsHeld(false);
    cluster.runForSeconds(3);

    assertThat(device.payloads).containsExactly("old", "live", "new");
  }

  @Test
  void shouldKeepShardCountOfRetainedScanThatConfirmationRestarts() {
    cluster.publishRetained(TOPIC, 1, "old");
    cluster.growStream(SessionCluster.COMMANDS, "devices/{key}/commands/#");
    cluster.runForSeconds(3);
    commands.setCommitsHeld(true);
    cluster.produce(source, List.of(createCommand("a", 1, NO_EXPIRY)));
    runForMillis(20);
    cluster.failOver(sessions, 0);
    cluster.settle();
    device.subscribe(TOPIC, 2);
    cluster.growStream(SessionCluster.COMMANDS, "devices/{key}/commands/#");
    cluster.runForSeconds(2);

    commands.setCommitsHeld(false);
    cluster.runForSeconds(2);

    assertThat(sessions.listOperations())
        .filteredOn(SessionOperation.StartRetainedScan.class::isInstance)
        .last()
        .hasFieldOrPropertyWithValue("shardCount", 2 * SessionCluster.SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDescribeNoEntryWhoseRecordMayBeUncommitted(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);
    List<SessionDescription> descriptions = new ArrayList<>();

    ((SessionShard) sessions.getLeaderStateMachine())
        .getAdministration()
        .applyAction(
            "d1", Action.DESCRIBE, 0, report -> descriptions.add(report.session()), () -> {});
    cluster.runForSeconds(1);

    assertThat(descriptions)
        .singleElement()
        .extracting(SessionDescription::pendingCount)
        .isEqualTo(0);
    assertThat(countCanceledReservations()).isEqualTo(isInherited ? 0 : 1);
  }

  @Test
  void shouldCountGapIfStreamOfInheritedReservationIsDeleted() {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), true);

    cluster.deleteStream(SessionCluster.COMMANDS, _ -> false);
    cluster.runForSeconds(2);

    assertThat(device.payloads).isEmpty();
    assertThat(cluster.getCount("onelog.session.events.lost")).isOne();
  }

  @Test
  void shouldNotRepeatCommandAfterEarlierRecordThatLoggedNothing() {
    subscribeWithNoLocal();
    publishOwnCommand();
    runForMillis(20);
    reserveEntry(createCommand("a", 2, NO_EXPIRY));
    commitOnlyRecord();
    assertThat(device.payloads).containsExactly("a");

    cluster.failOver(sessions, 0);
    cluster.runForSeconds(3);

    assertThat(device.deliveries).hasSize(1);
  }

  @Test
  void shouldSendWhileCancellationsOfLaterEntriesAreUncommitted() {
    sessions.commitDelay = Duration.ofMillis(40);
    commands.commitDelay = Duration.ofMillis(40);
    cluster.publish(createCommand("first", 0, NO_EXPIRY));
    for (int index = 0; index < 100; index++) {
      runForMillis(10);
      cluster.publish(createCommand("c" + index, 1, NO_EXPIRY));
    }

    assertThat(device.payloads).startsWith("first", "c0").contains("c50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOneOutcomeIfLaterSessionOfClientGetsCommand(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);
    device.dropConnection();
    device.cleanStart = true;
    device.connect(1).subscribe(TOPIC, 1);

    commands.setCommitsHeld(false);

    assertDelivered("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOneOutcomeIfLaterSessionGetsCommandAsShareMember(boolean isInherited) {
    reserveEntry(createCommand("a", 1, NO_EXPIRY), isInherited);
    device.dropConnection();
    device.cleanStart = true;
    device.connect(1).subscribe("$share/g/" + TOPIC, 1);

    commands.setCommitsHeld(false);

    assertDelivered("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOutcomeIfShareGroupStartsAfterCommand(boolean isSent) {
    device.acknowledging = false;
    reserveEntry(createCommand("a", 1, NO_EXPIRY));
    commands.setAvailable(isSent, isSent);
    commitOnlyRecord();
    commands.setAvailable(false, false);
    cluster.failOver(sessions, 0);
    cluster.settle();
    device.dropConnection();
    device.cleanStart = true;
    device.connect(1).handle.subscribe(List.of(Subscription.of("$share/g/" + TOPIC, 1)), _ -> {});
    cluster.runForSeconds(1);

    commands.setAvailable(true, true);
    cluster.runForSeconds(5);

    assertThat(device.payloads).hasSize(isSent ? 1 : 0);
    assertThat(events.formatOutcomes())
        .singleElement()
        .asString()
        .contains(isSent ? "a unconfirmed session_ended" : "a no_subscriber");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarms/d1", TOPIC})
  void shouldAnswerSubscribeWhileSourceOfInheritedReservationIsUnavailable(String filter) {
    device.subscribe(filter, 2);
    cluster.runForSeconds(2);
    reserveEntry(createCommand("a", 2, NO_EXPIRY));
    commitOnlyRecord();
    commands.setAvailable(false, false);
    cluster.failOver(sessions, 0);
    List<SubscribeResult> results = new ArrayList<>();

    device.handle.subscribe(List.of(Subscription.of(filter, 2)), results::addAll);
    cluster.runForSeconds(10);

    assertThat(results).containsExactly(SubscribeResult.GRANTED);
    commands.setAvailable(true, true);
    assertDelivered("a");
    cluster.publish(createCommand("b", 2, NO_EXPIRY));
    assertDelivered("a", "b");
  }

  @Test
  void shouldFreePacketIdOfEntryThatReplacesCanceledOneAfterLoss() {
    cluster.acceptLoss(sessions, sessions.getEntryCount());
    cluster.runForSeconds(3);
    device.connect(0);
    cluster.runForSeconds(3);
    // The first record makes the new leader's poll live.
    cluster.publish(createCommand("first", 1, NO_EXPIRY));
    cluster.settle();
    IntStream.rangeClosed(1, 100).forEach(device::holdPacketId);
    reserveEntry(createCommand("a", 2, NO_EXPIRY));
    cluster.runForSeconds(1);
    assertThat(countCanceledReservations()).isOne();

    commands.setCommitsHeld(false);

    assertDelivered("first", "a");
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void shouldDeliverExactlyCommittedCommandsThroughFailovers(long seed) {
    startCluster(seed);
    Random random = new Random(seed);
    if (seed % 2 == 0) {
      subscribeWithNoLocal();
    }
    Subscription subscription = seed % 2 == 0 ? NO_LOCAL_SUBSCRIPTION : Subscription.of(TOPIC, 2);
    // Has one element per record, which is empty if the device must not get that record.
    List<String> expected = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      switch (random.nextInt(18)) {
        case 0 -> cluster.failOver(sessions, random.nextInt(sessions.getUncommittedCount() + 1));
        case 1 -> {
          int lostCount = random.nextInt(commands.getUncommittedCount() + 1);
          cluster.failOverWithTruncation(commands, commands.getUncommittedCount() - lostCount);
          expected.subList(expected.size() - lostCount, expected.size()).clear();
        }
        case 2 -> sessions.commitDelay = Duration.ofMillis(1 << random.nextInt(9));
        case 3 -> commands.commitDelay = Duration.ofMillis(1 << random.nextInt(10));
        case 4 -> {
          if (device.session != null && device.closeReason == null && random.nextInt(3) == 0) {
            device.dropConnection();
            device.startConnect(random.nextInt(2));
          }
        }
        case 5, 6 -> {
          if (device.session != null) {
            expected.add("");
            publishOwnCommand();
          }
        }
        case 7 -> {
          if (device.session != null && device.closeReason == null && random.nextInt(3) == 0) {
            subscribeAgain(subscription, random.nextBoolean());
          }
        }
        default -> {
          expected.add("c" + step);
          cluster.publish(createCommand(expected.getLast(), 2, NO_EXPIRY));
        }
      }
      runForMillis(1 << random.nextInt(8));
    }
    cluster.runForSeconds(20);

    expected.removeIf(String::isEmpty);
    assertThat(device.payloads).isEqualTo(expected);
    assertThat(events.formatOutcomes())
        .filteredOn(outcome -> !outcome.contains("no_subscriber"))
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(name -> "d1 " + name + " delivered").toList());
  }

  /** Slow commits, timeouts and clean starts give each command one outcome, and starve none. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void shouldReportEachCommandOnceAndKeepSendingUnderSteadyLoad(long seed) {
    startCluster(seed);
    Random random = new Random(seed);
    sessions.commitDelay = Duration.ofMillis(10 + random.nextInt(40));
    commands.commitDelay = Duration.ofMillis(20 + random.nextInt(180));
    device.cleanStart = true;
    for (int step = 0; step < 300; step++) {
      cluster.publish(createCommand("c" + step, random.nextInt(30) == 0 ? 0 : 1, NO_EXPIRY));
      runForMillis(5 + random.nextInt(10));
    }
    assertThat(device.payloads).contains("c0", "c200");
    for (int step = 0; step < 5; step++) {
      cluster.runForSeconds(2);
      cluster.publish(createCommand("d" + step, 1, NO_EXPIRY));
      runForMillis(random.nextInt(20));
      device.dropConnection();
      device.connect(random.nextInt(2)).subscribe(TOPIC, 1);
    }
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes().stream().map(outcome -> outcome.split(" ", -1)[1]))
        .doesNotHaveDuplicates();
  }

  /** Fails unless the SUBACK arrives, which must not depend on the shard of the commands. */
  private void subscribeAgain(Subscription subscription, boolean isSourceUnavailable) {
    if (isSourceUnavailable) {
      commands.setAvailable(false, false);
      cluster.failOver(sessions, sessions.getUncommittedCount());
    }
    List<SubscribeResult> results = new ArrayList<>();
    device.handle.subscribe(List.of(subscription), results::addAll);
    cluster.runUntil(() -> !results.isEmpty() || device.closeReason != null);
    commands.setAvailable(true, true);
  }

  private void subscribeWithNoLocal() {
    device.handle.unsubscribe(List.of(TOPIC), _ -> {});
    device.subscribe(NO_LOCAL_SUBSCRIPTION);
    cluster.runForSeconds(2);
  }

  /** Appends a record of the device for another key, which has another home shard. */
  private void publishOwnCommand() {
    String topic =
        IntStream.range(0, 100)
            .mapToObj(index -> "charger" + index)
            .filter(id -> !cluster.getSessionShard(id).equals(sessions))
            .map(id -> "devices/" + id + "/commands")
            .findFirst()
            .orElseThrow();
    MessageProperties properties =
        MessageProperties.NONE.withPublisherId(device.session.sessionId());
    cluster.produce(source, List.of(new MqttMessage(topic, 1, false, new byte[1], properties)));
  }
}
