package io.onelog.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.server.protocol.ResolvedOffsetsQuery;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeEventTest {
  private static final String ALL = "devices/all/commands";
  private static final long NO_EXPIRY = MessageProperties.NO_EXPIRY;

  private SessionCluster cluster;
  private InMemoryEvents events;
  private Device device;

  @BeforeEach
  void startCluster() {
    startCluster(SessionConfig.DEFAULT);
  }

  private void startCluster(SessionConfig config) {
    cluster = new SessionCluster(1, config);
    events = cluster.enableEvents();
    device = new Device(cluster, "d1").connect(0).subscribe(formatTopic("d1"), 2);
  }

  @Test
  void shouldDescribeDeliveredCommand() {
    long publishedAtMs = cluster.getGateway(0).getProcess().getClock().getHostMillis();
    sendCommand("a", 1, 30);

    assertThat(events.getDeliveries())
        .singleElement()
        .satisfies(
            event -> {
              assertThat(event)
                  .containsAllEntriesOf(
                      Map.of(
                          "key",
                          "d1",
                          "client_id",
                          "d1",
                          "outcome",
                          "delivered",
                          "stream",
                          "commands",
                          "offset",
                          "0",
                          "text",
                          "a",
                          "shard",
                          Integer.toString(
                              cluster
                                  .getStreams()
                                  .resolveShard(
                                      SessionCluster.createMessage(formatTopic("d1"), 1, ""))
                                  .index()),
                          "published_at_ms",
                          Long.toString(publishedAtMs),
                          "expires_at_ms",
                          Long.toString(publishedAtMs + 30_000)));
              assertThat(Long.parseLong(event.get("time_ms")))
                  .isBetween(publishedAtMs, publishedAtMs + 300);
            });
  }

  @Test
  void shouldForwardEventsBeforeEarlierOnesAreConfirmed() {
    events.setRepliesLost(true);
    sendCommand("a", 1, NO_EXPIRY);
    sendCommand("b", 1, NO_EXPIRY);
    cluster.settle();

    assertThat(events.formatOutcomes()).containsExactly("d1 a delivered", "d1 b delivered");
  }

  @Test
  void shouldNotLetEventsOvertakeLostBatch() {
    events.dropNextBatch();
    sendCommand("a", 1, NO_EXPIRY);
    sendCommand("b", 1, NO_EXPIRY);
    sendCommand("c", 1, NO_EXPIRY);
    cluster.runForSeconds(2);

    assertThat(events.formatOutcomes())
        .containsExactly("d1 a delivered", "d1 b delivered", "d1 c delivered");
    assertThat(cluster.getCount("onelog.session.events.backlog")).isZero();
  }

  @Test
  void shouldReportEachQosOnceAndOnlyForCommands() {
    device.subscribe("other", 1);
    cluster.publish("other", 1, "");
    sendCommand("a", 0, NO_EXPIRY);
    sendCommand("b", 1, NO_EXPIRY);
    sendCommand("c", 2, NO_EXPIRY);
    cluster.runForSeconds(10);

    assertThat(events.formatOutcomes())
        .containsExactly("d1 a unconfirmed qos_0", "d1 b delivered", "d1 c delivered");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepFailuresThatFailoverLoses(boolean hasFailover) {
    device.acknowledging = false;
    sendCommand("a", 1, NO_EXPIRY);
    sendCommand("b", 2, NO_EXPIRY);
    sendCommand("c", 1, NO_EXPIRY);
    sendCommand("d", 1, NO_EXPIRY);
    cluster.getSessionShard("d1").setCommitsHeld(hasFailover);
    device.handle.reject(1, 1, 0x87);
    device.handle.reject(2, 2, 0x97);
    device.handle.discard(device.deliveries.get(2));
    device.handle.acknowledge(4);
    failOverIf(hasFailover);

    assertThat(events.formatOutcomes())
        .containsExactly(
            "d1 a dropped rejected 135",
            "d1 b dropped rejected 151",
            "d1 c dropped packet_too_large",
            "d1 d delivered");
  }

  @Test
  void shouldNotTakeUncommittedDropForAcknowledgment() {
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    sendCommand("a", 1, NO_EXPIRY);
    sendCommand("b", 1, 1);
    sendCommand("c", 1, NO_EXPIRY);
    cluster.runForSeconds(2);
    cluster.getSessionShard("d1").setCommitsHeld(true);
    device.acknowledging = true;
    device.handle.acknowledge(1);
    failOverIf(true);

    assertThat(device.payloads).containsExactly("a", "c");
    assertThat(events.formatOutcomes())
        .containsExactly("d1 a delivered", "d1 b expired", "d1 c delivered");
  }

  @Test
  void shouldReleaseOversizedQos2ResendAsUnconfirmed() {
    device.acknowledging = false;
    sendCommand("a", 2, NO_EXPIRY);
    device.disconnect();
    device.connect(0);
    cluster.settle();
    device.handle.discard(device.deliveries.getLast());
    cluster.settle();

    assertThat(device.releases).containsExactly(1);
    assertThat(events.formatOutcomes()).containsExactly("d1 a unconfirmed packet_too_large");
  }

  @Test
  void shouldReportLonePubRelAsUnconfirmed() {
    device.acknowledging = false;
    sendCommand("a", 2, 2);
    cluster.restartGateway(0);
    cluster.runForSeconds(3);
    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(1);

    assertThat(device.releases).containsExactly(1);
    assertThat(events.formatOutcomes()).containsExactly("d1 a unconfirmed expired");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportExpiryOfOfflineDevice(boolean hasFailover) {
    device.acknowledging = false;
    sendCommand("sent", 1, 5);
    device.disconnect();
    sendCommand("kept", 1, NO_EXPIRY);
    sendCommand("late", 2, 100);
    sendCommand("soon", 1, 5);
    sendCommand("lost", 0, NO_EXPIRY);
    failOverIf(hasFailover);
    cluster.runForSeconds(20);
    assertThat(events.formatOutcomes())
        .containsExactly(
            "d1 lost dropped offline", "d1 sent unconfirmed expired", "d1 soon expired");

    cluster.runForSeconds(100);
    assertThat(events.formatOutcomes()).hasSize(4).endsWith("d1 late expired");
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 10);
    cluster.runForSeconds(10);
    assertThat(events.formatOutcomes()).hasSize(5).endsWith("d1 kept expired");
  }

  @Test
  void shouldReportExpiryBehindFullInbox() {
    startCluster(SessionCluster.TINY_CONFIG);
    device.disconnect();
    IntStream.range(0, 20).forEach(index -> sendCommand("c" + index, 1, 10));
    cluster.runForSeconds(40);

    assertThat(events.formatOutcomes())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 20).mapToObj(index -> "d1 c" + index + " expired").toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void shouldReportBroadcastForEachSubscriber(int commandCount) {
    startCluster(SessionCluster.TINY_CONFIG);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      Device subscriber = new Device(cluster, "s" + index).connect(0).subscribe(ALL, 1);
      boolean isOffline = index >= 4;
      if (isOffline) {
        subscriber.disconnect();
      }
      for (int number = 0; number < commandCount; number++) {
        expected.add("s" + index + " c" + number + (isOffline ? " expired" : " delivered"));
      }
    }
    IntStream.range(0, commandCount).forEach(number -> sendMessage(ALL, "c" + number, 1, 20));
    cluster.runForSeconds(60);

    assertThat(events.formatOutcomes()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldReportQos0BroadcastOnceForOfflineSubscribers() {
    List<Device> subscribers =
        IntStream.range(0, 12)
            .mapToObj(index -> new Device(cluster, "s" + index).connect(0).subscribe(ALL, 1))
            .toList();
    subscribers.forEach(Device::disconnect);
    sendMessage(ALL, "a", 0, NO_EXPIRY);
    sendMessage(ALL, "b", 1, 1);
    cluster.runForSeconds(20);
    subscribers.forEach(subscriber -> subscriber.connect(0));
    cluster.runForSeconds(1);

    assertThat(subscribers).allMatch(subscriber -> subscriber.payloads.isEmpty());
    assertThat(events.formatOutcomes())
        .hasSize(24)
        .doesNotHaveDuplicates()
        .allMatch(text -> text.matches("s\\d+ (a dropped offline|b expired)"));
  }

  @Test
  void shouldReportInboxAndBacklogOfEndedSession() {
    startCluster(SessionCluster.TINY_CONFIG);
    device.acknowledging = false;
    sendCommand("a", 1, NO_EXPIRY);
    device.disconnect();
    Stream.of("b", "c", "d", "e", "f").forEach(name -> sendCommand(name, 1, NO_EXPIRY));
    cluster.runForSeconds(2);
    failOverIf(true);
    device.cleanStart = true;
    device.connect(0);
    cluster.settle();

    assertThat(events.formatOutcomes())
        .containsExactly(
            "d1 a unconfirmed session_ended",
            "d1 b dropped session_ended",
            "d1 c dropped session_ended",
            "d1 d dropped session_ended",
            "d1 dropped session_ended");
    assertThat(events.getDeliveries().getLast())
        .containsEntry("offset", "4")
        .containsEntry("end_offset", "6");
  }

  @Test
  void shouldReportQueuedBroadcastOfEndedSession() {
    for (int index = 0; index < 12; index++) {
      Device subscriber = new Device(cluster, "s" + index);
      subscriber.expirySeconds = 10;
      subscriber.connect(0).subscribe(ALL, 1).subscribe("devices/all/#", 1).disconnect();
    }
    sendMessage(ALL, "a", 1, NO_EXPIRY);
    cluster.runForSeconds(20);

    assertThat(events.formatOutcomes())
        .hasSize(12)
        .doesNotHaveDuplicates()
        .allMatch(text -> text.endsWith(" a dropped session_ended"));
  }

  @Test
  void shouldReportCommandsOfDeletedStream() {
    device.disconnect();
    sendCommand("a", 1, NO_EXPIRY);
    cluster.deleteStream(SessionCluster.COMMANDS);
    cluster.runForSeconds(20);

    assertThat(events.formatOutcomes()).containsExactly("d1 a dropped deleted");
    assertThat(events.getDeliveries().getFirst()).containsEntry("stream", "commands");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportBacklogThatRetentionDeletesUnread(boolean isResumed) {
    startCluster(SessionCluster.TINY_CONFIG);
    device.disconnect();
    IntStream.range(0, 9).forEach(index -> sendCommand("c" + index, 1, NO_EXPIRY));
    getCommandShard("d1").deleteRecords();
    sendCommand("kept", 1, NO_EXPIRY);
    failOverIf(true);
    if (isResumed) {
      device.connect(0);
    }
    cluster.runForSeconds(20);
    failOverIf(true);
    device.connect(0);
    cluster.runForSeconds(1);

    assertThat(events.getDeliveries())
        .map(
            event ->
                event.get("offset") + ".." + event.get("end_offset") + " " + event.get("reason"))
        .containsExactlyInAnyOrder(
            "0..null deleted",
            "1..null deleted",
            "2..null deleted",
            "3..null deleted",
            "4..9 deleted",
            "9..null null");
  }

  @Test
  void shouldReportCommandsThatRetentionDeletesBeforeRouting() {
    cluster.runForSeconds(3);
    cluster.getSessionShard("d1").setWritable(false);
    sendCommand("a", 1, NO_EXPIRY);
    sendCommand("b", 1, NO_EXPIRY);
    cluster.runForSeconds(3);
    getCommandShard("d1").deleteRecords();
    cluster.getSessionShard("d1").setWritable(true);
    cluster.runForSeconds(3);
    failOverIf(true);
    cluster.runForSeconds(3);

    assertThat(events.getDeliveries())
        .singleElement()
        .satisfies(
            event ->
                assertThat(event)
                    .containsAllEntriesOf(
                        Map.of(
                            "outcome",
                            "dropped",
                            "reason",
                            "deleted",
                            "offset",
                            "0",
                            "end_offset",
                            "2"))
                    .doesNotContainKey("client_id"));
  }

  @Test
  void shouldReportLeaseThatIsReturnedToEndedGroup() {
    String filter = "$share/g/" + formatTopic("pool");
    Device member = new Device(cluster, "member").connect(0).subscribe(filter, 1);
    member.acknowledging = false;
    sendMessage(formatTopic("pool"), "a", 1, NO_EXPIRY);
    member.handle.unsubscribe(List.of(filter), _ -> {});
    cluster.runForSeconds(2);
    member.disconnect();
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes())
        .containsExactlyInAnyOrder(
            "member a unconfirmed offline", filter + " a unconfirmed unsubscribed");
  }

  /** One queue is compacted after the disconnect has ended the other. */
  @Test
  void shouldReportQos0RecordOnceBehindQueueOfAnotherSubscription() {
    startCluster(SessionCluster.TINY_CONFIG);
    cluster.createStream(10, "sites", "sites/{key}/#");
    cluster.setEvents(10, EventSetting.ON);
    Device subscriber =
        new Device(cluster, "s")
            .connect(0)
            .subscribe("sites/a/lasting", 1)
            .subscribe("sites/a/brief", 0);
    for (int index = 0; index < 12; index++) {
      new Device(cluster, "idle" + index).connect(0).subscribe("sites/a/lasting", 1).disconnect();
    }
    subscriber.acknowledging = false;
    IntStream.range(0, 6).forEach(index -> sendMessage("sites/a/lasting", "c" + index, 1, 20));
    sendMessage("sites/a/brief", "brief", 1, NO_EXPIRY);
    subscriber.disconnect();
    IntStream.range(6, 60).forEach(index -> sendMessage("sites/a/lasting", "c" + index, 1, 20));
    cluster.runForSeconds(90);

    assertThat(events.formatOutcomes())
        .filteredOn(text -> text.startsWith("s "))
        .hasSize(61)
        .doesNotHaveDuplicates()
        .contains("s brief dropped offline");
  }

  /** Each unmatched command separates two ranges of the concentrator's matches. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOrCountEachUnmatchedCommandOfLaggingHomeShard(boolean isMemoryShort) {
    String hubId =
        findKey("hub", id -> !cluster.getSessionShard(id).equals(cluster.getSessionShard("x")));
    String matchedKey =
        findKey(
            "m",
            key ->
                !cluster.getSessionShard(key).equals(cluster.getSessionShard(hubId))
                    && !cluster.getSessionShard(key).equals(cluster.getSessionShard("x")));
    new Device(cluster, hubId).connect(0).subscribe(formatTopic(matchedKey), 1);
    if (isMemoryShort) {
      cluster.setShareBytes(HeapShare.SESSIONS, 1 << 20);
    }
    int commandCount = 3_000;
    for (int round = 0; round < 2; round++) {
      cluster.getSessionShard("x").setWritable(false);
      for (int index = 0; index < commandCount / 2 * (isMemoryShort ? 2 : 1); index++) {
        cluster.produce(
            cluster
                .getStreams()
                .resolveShard(SessionCluster.createMessage(formatTopic("x"), 1, "")),
            List.of(SessionCluster.createMessage(formatTopic(matchedKey), 1, "")));
        cluster.publish(formatTopic("x"), 1, "");
        cluster.getSimulator().runFor(Duration.ofMillis(5));
      }
      cluster.runForSeconds(3);
      cluster.failOver(cluster.getSessionShard(hubId), 100);
      cluster.getSessionShard("x").setWritable(true);
      cluster.runForSeconds(20);
    }

    long reportedCount = events.formatOutcomes().stream().filter("x no_subscriber"::equals).count();
    long gapCount =
        events.getDeliveries().stream()
            .mapToLong(event -> Long.parseLong(event.getOrDefault("count", "0")))
            .sum();
    assertThat(gapCount > 0).isEqualTo(isMemoryShort);
    assertThat(reportedCount + gapCount).isEqualTo(commandCount * (isMemoryShort ? 2L : 1L));
    assertThat(cluster.getMessageCount(ResolvedOffsetsQuery.class)).isPositive();
    long queryCount = cluster.getMessageCount(ResolvedOffsetsQuery.class);
    cluster.runForSeconds(10);
    assertThat(cluster.getMessageCount(ResolvedOffsetsQuery.class)).isEqualTo(queryCount);
  }

  @Test
  void shouldReportNoSubscriberOnlyIfNoShardHasMatched() {
    Device concentrator = new Device(cluster, "hub").connect(0);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      concentrator.subscribe(formatTopic("m" + index), 1);
      expected.addAll(
          List.of("hub m" + index + " delivered", "x" + index + " x" + index + " no_subscriber"));
    }
    for (int index = 0; index < 8; index++) {
      cluster.publish(createCommand(formatTopic("m" + index), "m" + index, 1, NO_EXPIRY));
      cluster.publish(createCommand(formatTopic("x" + index), "x" + index, 1, NO_EXPIRY));
    }
    cluster.settle();
    // Neither a later subscription nor the end of an earlier one changes what has matched.
    concentrator.cleanStart = true;
    concentrator.connect(0);
    IntStream.range(0, SessionCluster.SHARD_COUNT)
        .forEach(index -> cluster.failOver(cluster.getShard(new ShardId(0, index)), 0));
    concentrator.subscribe("devices/+/commands", 1);
    cluster.runForSeconds(10);

    assertThat(events.formatOutcomes()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldReportMemberOfSharedSubscriptionAndItsSuccessor() {
    String filter = "$share/g/" + formatTopic("pool");
    Device first = new Device(cluster, "first").connect(0).subscribe(filter, 1);
    first.acknowledging = false;
    sendMessage(formatTopic("pool"), "a", 1, NO_EXPIRY);
    first.disconnect();
    Device second = new Device(cluster, "second").connect(0).subscribe(filter, 1);
    cluster.runForSeconds(2);
    second.disconnect();
    sendMessage(formatTopic("pool"), "b", 1, 1);
    cluster.runForSeconds(15);

    assertThat(events.formatOutcomes())
        .containsExactly(
            "first a unconfirmed offline", "second a delivered", filter + " b expired");
  }

  @Test
  void shouldFollowSettingOfStream() {
    device.subscribe("devices/d1/readings", 1);
    sendMessage("devices/x/readings", "before", 1, NO_EXPIRY);
    cluster.setEvents(SessionCluster.READINGS, EventSetting.ON);
    cluster.setEvents(SessionCluster.COMMANDS, EventSetting.OFF);
    sendCommand("off", 1, NO_EXPIRY);
    sendMessage("devices/d1/readings", "a", 1, NO_EXPIRY);
    sendMessage("devices/x/readings", "b", 1, NO_EXPIRY);
    cluster.runForSeconds(5);

    assertThat(events.formatOutcomes()).containsExactly("d1 a delivered", "x b no_subscriber");
  }

  @Test
  void shouldCauseNoOutcomeForEvents() {
    device.subscribe("$onelog/deliveries/+", 1);
    cluster.setEvents(StreamKind.DELIVERY_EVENTS_ID, EventSetting.ON);
    sendMessage("$onelog/deliveries/d1", "event", 1, NO_EXPIRY);
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("event");
    assertThat(events.getDeliveries()).isEmpty();
  }

  @Test
  void shouldDeliverCommandsWhileEventStreamsAreUnavailable() {
    events.setAvailable(false);
    sendCommand("a", 2, NO_EXPIRY);
    sendCommand("b", 1, NO_EXPIRY);
    assertThat(device.payloads).containsExactly("a", "b");

    failOverIf(true);
    events.setAvailable(true);
    cluster.settle();
    assertThat(events.formatOutcomes()).containsExactly("d1 a delivered", "d1 b delivered");
  }

  private void failOverIf(boolean hasFailover) {
    cluster.settle();
    if (hasFailover) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(1);
    }
  }

  private static String findKey(String prefix, Predicate<String> isSuitable) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> prefix + index)
        .filter(isSuitable)
        .findFirst()
        .orElseThrow();
  }

  private InMemoryShard getCommandShard(String key) {
    return cluster.getShard(
        cluster.getStreams().resolveShard(SessionCluster.createMessage(formatTopic(key), 1, "")));
  }

  private static String formatTopic(String key) {
    return "devices/" + key + "/commands";
  }

  private void sendCommand(String name, int qos, long expirySeconds) {
    sendMessage(formatTopic("d1"), name, qos, expirySeconds);
  }

  private void sendMessage(String topic, String name, int qos, long expirySeconds) {
    cluster.publish(createCommand(topic, name, qos, expirySeconds));
    cluster.settle();
  }

  /** Returns a message with {@code name} as its payload and its correlation data. */
  private static MqttMessage createCommand(String topic, String name, int qos, long expirySeconds) {
    byte[] bytes = name.getBytes(UTF_8);
    return new MqttMessage(
        topic,
        qos,
        false,
        bytes,
        new MessageProperties(
            false, expirySeconds, null, null, bytes, List.of(), MessageProperties.NO_PUBLISHER));
  }
}
