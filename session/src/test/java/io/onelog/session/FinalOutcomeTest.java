package io.onelog.session;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command gets one true final outcome or a gap, and reporting changes no delivery. */
class FinalOutcomeTest {
  private static final String TOPIC = "devices/d1/commands";
  private static final String SHARED_FILTER = "$share/g/" + TOPIC;
  private static final long NO_EXPIRY = MessageProperties.NO_EXPIRY;

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
  private final InMemoryEvents events = cluster.enableEvents();

  @Test
  void shouldKeepQos0BacklogOfGroupWithSlowMember() {
    Device member = new Device(cluster, "member");
    member.receiveMaximum = 1;
    member.acknowledging = false;
    member.connect(0).subscribe(SHARED_FILTER, 1);
    sendCommand("first", 1, NO_EXPIRY);
    IntStream.range(0, 20).forEach(index -> sendCommand("c" + index, 0, NO_EXPIRY));
    cluster.runForSeconds(12);
    member.handle.acknowledge(1);
    cluster.runForSeconds(5);

    assertThat(member.payloads).hasSize(21);
    assertThat(events.formatOutcomes()).hasSize(21).noneMatch(text -> text.contains("dropped"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRememberThatReturnedLeaseWasSent(boolean isClean) {
    Device member = new Device(cluster, "member");
    member.expirySeconds = isClean ? 0 : 3600;
    member.acknowledging = false;
    member.connect(0).subscribe(SHARED_FILTER, 1);
    sendCommand("a", 1, 8);
    member.disconnect();
    cluster.runForSeconds(2);
    failOverSessionShards();
    cluster.runForSeconds(20);

    assertThat(events.formatOutcomes())
        .containsExactlyInAnyOrder(
            "member a unconfirmed offline",
            SHARED_FILTER + " a unconfirmed " + (isClean ? "unsubscribed" : "expired"));
  }

  @Test
  void shouldTellNextMemberThatLeaseWasSent() {
    Device first = new Device(cluster, "first").connect(0).subscribe(SHARED_FILTER, 1);
    first.acknowledging = false;
    sendCommand("a", 1, NO_EXPIRY);
    first.disconnect();
    Device second = new Device(cluster, "second");
    second.maxPayloadBytes = 0;
    second.connect(0).subscribe(SHARED_FILTER, 1);
    cluster.runForSeconds(2);

    assertThat(events.formatOutcomes())
        .containsExactly("first a unconfirmed offline", "second a unconfirmed packet_too_large");
  }

  @Test
  void shouldReportRetainedCommandOnlyWhenItIsSent() {
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 5);
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    cluster.publishRetained(TOPIC, 1, "a");
    cluster.settle();
    device.subscribe(TOPIC, 1);
    cluster.runForSeconds(10);
    device.subscribe(TOPIC, 1);
    cluster.runForSeconds(1);

    assertThat(events.formatOutcomes()).containsExactly("d1 delivered", "d1 delivered");
    assertThat(events.getDeliveries().getLast().get("published_at_ms"))
        .isNotNull()
        .isEqualTo(events.getDeliveries().getFirst().get("published_at_ms"));
  }

  @Test
  void shouldReportNoRangeForFilterThatAnotherIncludes() {
    Device device = resumeBacklogWithoutFilter(TOPIC, TOPIC + "/#");

    assertThat(device.payloads).hasSize(12);
    assertThat(events.formatOutcomes()).hasSize(12).allMatch(text -> text.endsWith("delivered"));
  }

  @Test
  void shouldReportRangeAfterDeliveriesThatItSpans() {
    Device device = resumeBacklogWithoutFilter(TOPIC + "/#", TOPIC);

    assertThat(device.payloads).hasSize(12);
    assertThat(events.formatOutcomes()).hasSize(13).endsWith("d1 dropped unsubscribed");
  }

  @Test
  void shouldReportNoSubscriberIfOnlyNoLocalSubscriptionMatches() {
    Device dispatcher = new Device(cluster, "dispatcher").connect(0);
    dispatcher.subscribe(new Subscription("devices/+/commands", 1, true, false, 0, 0));
    MessageProperties properties =
        MessageProperties.NONE.withPublisherId(dispatcher.session.sessionId());
    for (int index = 0; index < 12; index++) {
      cluster.publish(
          new MqttMessage("devices/x" + index + "/commands", 1, false, new byte[1], properties));
    }
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes())
        .hasSize(12)
        .allMatch(text -> text.endsWith("no_subscriber"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportCommandsBySettingAtTheirRouting(boolean isSwitchedOnAgain) {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    device.disconnect();
    sendCommand("before", 1, NO_EXPIRY);
    cluster.publish("devices/x/commands", 1, "");
    cluster.settle();
    cluster.setEvents(SessionCluster.COMMANDS, EventSetting.OFF);
    sendCommand("off", 1, NO_EXPIRY);
    cluster.runForSeconds(12);
    cluster.publish("devices/y/commands", 1, "");
    failOverSessionShards();
    cluster.runForSeconds(3);
    if (isSwitchedOnAgain) {
      cluster.setEvents(SessionCluster.COMMANDS, EventSetting.ON);
    }
    sendCommand("after", 1, NO_EXPIRY);
    device.connect(0);
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("before", "off", "after");
    assertThat(events.formatOutcomes())
        .containsExactlyElementsOf(
            List.of("x no_subscriber", "d1 before delivered", "d1 after delivered")
                .subList(0, isSwitchedOnAgain ? 3 : 2));
  }

  @Test
  void shouldReportFirstCommandOfStreamThatIsCreatedDuringFailover() {
    cluster.runForSeconds(3);
    InMemoryShard sessionShard = cluster.getSessionShard("x");
    sessionShard.setCommitsHeld(true);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.createStream(10, "commands", "sites/{key}");
    cluster.publish("sites/x", 1, "");
    cluster.settle();
    cluster.failOver(sessionShard, 0);
    cluster.runForSeconds(10);

    assertThat(events.formatOutcomes()).containsExactly("x no_subscriber");
  }

  @Test
  void shouldReportCompactedBroadcastOfDeletedStream() {
    List<String> clientIds = IntStream.range(0, 12).mapToObj(index -> "s" + index).toList();
    clientIds.forEach(id -> new Device(cluster, id).connect(0).subscribe(TOPIC, 1).disconnect());
    IntStream.range(0, 60).forEach(index -> sendCommand("c" + index, 1, NO_EXPIRY));
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.runForSeconds(30);

    for (String clientId : clientIds) {
      assertThat(
              events.getDeliveries().stream()
                  .filter(event -> clientId.equals(event.get("client_id")))
                  .flatMapToLong(FinalOutcomeTest::streamOffsets)
                  .distinct())
          .hasSize(60);
    }
  }

  @Test
  void shouldCountUnmatchedCommandOfDeletedStream() {
    cluster.getSessionShard(findIdInOtherShard("d1")).setWritable(false);
    sendCommand("a", 1, NO_EXPIRY);
    cluster.runForSeconds(2);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.runForSeconds(5);

    assertThat(events.getDeliveries())
        .singleElement()
        .satisfies(event -> assertThat(event).containsEntry("count", "1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportGapForUnroutedCommandsOfDeletedStream(boolean hasFailover) {
    deleteStreamWithUnroutedCommands(3, hasFailover);

    assertThat(events.formatOutcomes()).containsExactly("gap");
    assertThat(sumGapCounts()).isEqualTo(3);
  }

  @Test
  void shouldReportNoGapForDeletedStreamThatWasRouted() {
    new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    sendCommand("a", 1, NO_EXPIRY);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.runForSeconds(20);
    failOverSessionShards();

    assertThat(events.formatOutcomes()).containsExactly("d1 a delivered");
  }

  @Test
  void shouldCountCommandInFlightAtDeletionOnlyInItsSessionShard() {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    cluster.runForSeconds(2);
    MqttMessage command = SessionCluster.createMessage(TOPIC, 1, "a");
    InMemoryShard source = cluster.getShard(cluster.getStreams().resolveShard(command));
    source.setCommitsHeld(true);
    cluster.publish(command);
    cluster.settle();
    cluster.sealStream(SessionCluster.COMMANDS);
    cluster.settle();
    source.setCommitsHeld(false);
    cluster.runForSeconds(20);

    assertThat(device.payloads).isEmpty();
    assertThat(sumGapCounts()).isOne();
  }

  @Test
  void shouldCountUnroutedCommandsOnceTheirShardHasReported() {
    new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    cluster.getSessionShard("d1").setWritable(false);
    for (int index = 0; index < 2; index++) {
      cluster.produce(
          new ShardId(SessionCluster.COMMANDS, index),
          List.of(SessionCluster.createMessage(TOPIC, 1, "a")));
    }
    cluster.runForSeconds(2);
    cluster.deleteStream(SessionCluster.COMMANDS, index -> index == 0);
    cluster.getSessionShard("d1").setWritable(true);
    cluster.runForSeconds(20);
    assertThat(sumGapCounts()).isOne();

    failOverSessionShards();
    cluster.reportEndOffsets(SessionCluster.COMMANDS, _ -> true);
    cluster.runForSeconds(2);
    assertThat(sumGapCounts()).isEqualTo(2);
  }

  @Test
  void shouldCountCommandsOfStreamThatSessionShardHasNeverRead() {
    InMemoryShard sessionShard = cluster.getSessionShard("x");
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.runForSeconds(3);
    sessionShard.setCommitsHeld(true);
    cluster.createStream(10, "commands", "sites/{key}");
    cluster.publish("sites/x", 1, "");
    cluster.runForSeconds(3);
    cluster.deleteStream(10);
    cluster.failOver(sessionShard, 0);
    sessionShard.setCommitsHeld(false);
    cluster.runForSeconds(10);

    assertThat(sumGapCounts()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDelayOnlyOutcomesOfClientWhoseCommandIsUnreadable(boolean hasFailover) {
    Device device =
        new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1).subscribe("devices/x/commands", 1);
    String otherId =
        IntStream.range(0, 100)
            .mapToObj(index -> "other" + index)
            .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
            .findFirst()
            .orElseThrow();
    new Device(cluster, otherId).connect(0).subscribe("devices/x/commands", 1);
    device.acknowledging = false;
    sendCommand("a", 1, NO_EXPIRY);
    ShardId source = cluster.getStreams().resolveShard(SessionCluster.createMessage(TOPIC, 1, ""));
    cluster.runForSeconds(2);
    cluster.getShard(source).setAvailable(false, false);
    failOverSessionShards();
    device.acknowledging = true;
    device.handle.acknowledge(device.deliveries.getFirst().packetId());
    cluster.runForSeconds(2);
    if (hasFailover) {
      failOverSessionShards();
    }

    cluster.produce(
        new ShardId(source.streamId(), (source.index() + 1) % SessionCluster.SHARD_COUNT),
        List.of(SessionCluster.createMessage("devices/x/commands", 1, "b")));
    cluster.runForSeconds(10);
    assertThat(events.formatOutcomes()).containsExactly(otherId + " delivered");

    cluster.getShard(source).setAvailable(true, true);
    cluster.runForSeconds(10);
    assertThat(events.formatOutcomes())
        .containsExactly(otherId + " delivered", "d1 a delivered", "d1 delivered");
  }

  @Test
  void shouldForwardOutcomeThatNeedsLookupBehindUnreadableCommand() {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    String otherId =
        IntStream.range(0, 100)
            .mapToObj(index -> "other" + index)
            .filter(id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("d1")))
            .findFirst()
            .orElseThrow();
    new Device(cluster, otherId).connect(0).subscribe("devices/x/commands", 1);
    device.acknowledging = false;
    ShardId source = cluster.getStreams().resolveShard(SessionCluster.createMessage(TOPIC, 1, ""));
    sendCommand("a", 1, NO_EXPIRY);
    cluster.runForSeconds(2);
    cluster.getShard(source).setAvailable(false, false);
    failOverSessionShards();

    device.handle.acknowledge(device.deliveries.getFirst().packetId());
    cluster.runForSeconds(2);
    String largeName = "b".repeat(300);
    MessageProperties properties =
        ReservationTestBase.createCommand(largeName, 1, NO_EXPIRY).properties();
    cluster.produce(
        new ShardId(source.streamId(), (source.index() + 1) % SessionCluster.SHARD_COUNT),
        List.of(new MqttMessage("devices/x/commands", 1, false, new byte[1], properties)));
    String otherOutcome = otherId + " " + largeName + " delivered";
    cluster.runForSeconds(10);

    expectFailure(
        "unreadable-command-blocks-lookups",
        () -> assertThat(events.formatOutcomes()).contains(otherOutcome));
    cluster.getShard(source).setAvailable(true, true);
    cluster.runForSeconds(10);
    assertThat(events.formatOutcomes()).containsExactlyInAnyOrder("d1 a delivered", otherOutcome);
  }

  @Test
  void shouldForwardOutcomeThatNeedsLookupAfterEarlierOnesOfItsClient() {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    cluster.settle();
    events.dropNextBatch();
    sendCommand("a", 1, NO_EXPIRY);
    String largeName = "b".repeat(300);
    sendCommand(largeName, 1, NO_EXPIRY);
    cluster.runForSeconds(3);

    assertThat(device.payloads).hasSize(2);
    assertThat(events.formatOutcomes())
        .containsExactly("d1 a delivered", "d1 " + largeName + " delivered");
  }

  @Test
  void shouldReportNoSubscriberBehindCommandOfUnavailableShard() {
    cluster.runForSeconds(2);
    InMemoryShard laggingShard = cluster.getSessionShard(findIdInOtherShard("d1"));
    laggingShard.setWritable(false);
    sendCommand("a", 1, NO_EXPIRY);
    ShardId source = cluster.getStreams().resolveShard(SessionCluster.createMessage(TOPIC, 1, ""));
    cluster.getShard(source).setAvailable(false, false);
    cluster.startElection(cluster.getShard(source));
    cluster.settle();
    laggingShard.setWritable(true);
    cluster.runForSeconds(3);
    cluster.produce(
        new ShardId(source.streamId(), (source.index() + 1) % SessionCluster.SHARD_COUNT),
        List.of(SessionCluster.createMessage(TOPIC, 1, "b")));
    cluster.runForSeconds(5);
    assertThat(events.formatOutcomes()).containsExactly("d1 no_subscriber");

    cluster.getShard(source).setAvailable(true, true);
    cluster.failOver(cluster.getShard(source), 0);
    cluster.runForSeconds(10);
    assertThat(events.formatOutcomes()).containsExactly("d1 no_subscriber", "d1 a no_subscriber");
  }

  @Test
  void shouldReportWholeInboxOfEndedSessionDespiteCorrelationData() {
    SessionCluster large = new SessionCluster();
    InMemoryEvents largeEvents = large.enableEvents();
    Device device = new Device(large, "d1").connect(0).subscribe(TOPIC, 1);
    device.disconnect();
    MessageProperties properties =
        new MessageProperties(
            false, NO_EXPIRY, null, null, new byte[256], List.of(), MessageProperties.NO_PUBLISHER);
    int commandCount = 4_000;
    for (int index = 0; index < commandCount; index++) {
      large.publish(new MqttMessage(TOPIC, 1, false, new byte[1], properties));
      large.getSimulator().runFor(Duration.ofNanos(100_000));
    }
    large.runForSeconds(2);
    device.cleanStart = true;
    device.connect(0);
    large.runForSeconds(10);

    assertThat(
            largeEvents.getDeliveries().stream().filter(event -> event.containsKey("text")).count())
        .isEqualTo(commandCount);
  }

  @Test
  void shouldReportOversizedQos0CommandAsDropped() {
    Device device = new Device(cluster, "d1");
    device.maxPayloadBytes = 1;
    device.connect(0).subscribe(TOPIC, 0);
    sendCommand("large", 1, NO_EXPIRY);
    sendCommand("a", 1, NO_EXPIRY);

    assertThat(events.formatOutcomes())
        .containsExactly("d1 large dropped packet_too_large", "d1 a unconfirmed qos_0");
  }

  @Test
  void shouldPaceBacklogBySlowEventStream() {
    cluster.setShareBytes(HeapShare.SESSIONS, 1 << 20);
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    device.disconnect();
    int commandCount = 3_000;
    for (int index = 0; index < commandCount; index++) {
      cluster.publish(TOPIC, 1, "");
      cluster.getSimulator().runFor(Duration.ofNanos(100_000));
    }
    cluster.runForSeconds(2);
    device.connect(0);
    for (int round = 0; round < 20; round++) {
      events.setAvailable(false);
      cluster.getSimulator().runFor(Duration.ofMillis(1_400));
      events.setAvailable(true);
      cluster.settle();
    }

    assertThat(device.payloads).hasSize(commandCount);
    assertThat(events.formatOutcomes().stream().filter("d1 delivered"::equals).count())
        .isEqualTo(commandCount);
  }

  private Device resumeBacklogWithoutFilter(String removedFilter, String keptFilter) {
    Device device =
        new Device(cluster, "d1").connect(0).subscribe(removedFilter, 1).subscribe(keptFilter, 1);
    device.disconnect();
    IntStream.range(0, 12).forEach(index -> sendCommand("c" + index, 1, NO_EXPIRY));
    device.acknowledging = false;
    device.connect(0);
    device.handle.unsubscribe(List.of(removedFilter), _ -> {});
    cluster.runForSeconds(2);
    failOverSessionShards();
    device.acknowledging = true;
    List.copyOf(device.deliveries)
        .forEach(delivery -> device.handle.acknowledge(delivery.packetId()));
    cluster.runForSeconds(5);
    return device;
  }

  private void deleteStreamWithUnroutedCommands(int commandCount, boolean hasFailover) {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    InMemoryShard sessionShard = cluster.getSessionShard("d1");
    sessionShard.setWritable(false);
    IntStream.range(0, commandCount).forEach(index -> sendCommand("c" + index, 1, NO_EXPIRY));
    cluster.runForSeconds(2);
    sessionShard.setCommitsHeld(hasFailover);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.settle();
    sessionShard.setWritable(true);
    if (hasFailover) {
      cluster.settle();
      cluster.failOver(sessionShard, 0);
      sessionShard.setCommitsHeld(false);
    }
    cluster.runForSeconds(20);
    failOverSessionShards();
    cluster.runForSeconds(20);
    assertThat(device.payloads).isEmpty();
  }

  private long sumGapCounts() {
    return events.getDeliveries().stream()
        .mapToLong(event -> Long.parseLong(event.getOrDefault("count", "0")))
        .sum();
  }

  private String findIdInOtherShard(String clientId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "other" + index)
        .filter(id -> !cluster.getSessionShard(id).equals(cluster.getSessionShard(clientId)))
        .findFirst()
        .orElseThrow();
  }

  private void failOverSessionShards() {
    cluster.settle();
    for (int index = 0; index < SessionCluster.SHARD_COUNT; index++) {
      cluster.failOver(cluster.getShard(new ShardId(0, index)), 0);
    }
    cluster.runForSeconds(1);
  }

  private static LongStream streamOffsets(Map<String, String> event) {
    long offset = Long.parseLong(event.get("offset"));
    return LongStream.range(
        offset, Long.parseLong(event.getOrDefault("end_offset", Long.toString(offset + 1))));
  }

  /** Sends a command with {@code name} as its payload and its correlation data. */
  private void sendCommand(String name, int qos, long expirySeconds) {
    byte[] bytes = name.getBytes(UTF_8);
    cluster.publish(
        new MqttMessage(
            TOPIC,
            qos,
            false,
            bytes,
            new MessageProperties(
                false,
                expirySeconds,
                null,
                null,
                bytes,
                List.of(),
                MessageProperties.NO_PUBLISHER)));
    cluster.settle();
  }
}
