package io.onelog.mqtt;

import static io.netty.handler.codec.mqtt.MqttProperties.TOPIC_ALIAS;
import static io.onelog.mqtt.FakePublishClient.getShard;
import static io.onelog.mqtt.GatewayFixture.RECEIVE_MAXIMUM;
import static io.onelog.mqtt.TestClient.createProperties;
import static io.onelog.mqtt.TestClient.createPublish;
import static io.onelog.mqtt.codec.PacketType.PUBREL;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_3_1_1;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.onelog.mqtt.FakePublishClient.Write;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PublishTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final List<Write> writes = fixture.publisher.writes;

  @ParameterizedTest
  @EnumSource
  void shouldAcknowledgeInOrderWhenShardsCommitOutOfOrder(ProtocolVersion version) {
    TestClient client = fixture.connect(version);
    client.publish("a", 1, 1);
    client.publish("b", 0, 0);
    client.publish("c", 2, 2);
    client.publish("d", 1, 3);

    writes.get(3).commit();
    writes.get(2).commit();
    writes.get(1).commit();
    assertThat(client.takeEvents()).isEmpty();

    writes.get(0).commit();
    assertThat(client.takeEvents()).containsExactly("PUBACK 1", "PUBREC 2", "PUBACK 3");
  }

  @Test
  void shouldCountAgeOfDeferredPublishFromItsRead() {
    TestClient client = fixture.connectDurably(MQTT_5);
    client.publish("a/1", 2, 1);
    fixture.advanceSeconds(3);
    client.publish("a/2", 1, 2);
    fixture.advanceSeconds(2);
    fixture.getSession().completeRequest();
    client.publish("a/3", 1, 3);

    assertThat(fixture.publisher.publishAgesNanos)
        .map(TimeUnit.NANOSECONDS::toSeconds)
        .containsExactly(5L, 2L, 0L);
  }

  @Test
  void shouldCountTimeInSocketOfPausedGateway() {
    TestClient client = fixture.connectDurably(MQTT_5);
    fixture.process.pause();
    fixture.advanceSeconds(1);
    client.publish("a/1", 1, 1);
    fixture.advanceSeconds(2);
    client.publish("a/2", 1, 2);
    fixture.advanceSeconds(3);
    fixture.process.resume();
    fixture.settleNetwork();
    client.publish("a/3", 1, 3);

    List<Long> ageSeconds =
        fixture.publisher.publishAgesNanos.stream().map(TimeUnit.NANOSECONDS::toSeconds).toList();
    // The kernel reports only the arrival of the last bytes. The rest equals network delay.
    assertThat(ageSeconds).containsExactly(3L, 3L, 0L);
  }

  @Test
  void shouldCountTimeInSocketWhileDeferralIsFull() {
    TestClient client = fixture.connectDurably(MQTT_5);
    client.publish("a/1", 2, 1);
    int maxBytes = GatewayFixture.CONFIG.capacity().maxDeferredBytesPerConnection();
    for (int payloadBytes = 0; payloadBytes < maxBytes; payloadBytes += 100) {
      client.publish("a/filler", 0, 0);
    }
    client.publish("a/last", 1, 2);
    fixture.advanceSeconds(3);
    fixture.getSession().completeRequest();
    fixture.settleNetwork();
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).commit();
      if (index == writes.size() - 1) {
        fixture.settleNetwork();
      }
    }

    assertThat(fixture.publisher.getTopics()).endsWith("a/last");
    assertThat(TimeUnit.NANOSECONDS.toSeconds(fixture.publisher.publishAgesNanos.getLast()))
        .isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void shouldUseShardBeforeFirstQos2AppendAndKeepLaterPublishesBehindIt(ProtocolVersion version) {
    TestClient client = fixture.connectDurably(version);
    client.publish("a/1", 2, 1);
    client.publish("a/2", 1, 2);
    client.publish("a/3", 2, 3);
    assertThat(writes).isEmpty();

    fixture.getSession().completeRequest();

    assertThat(fixture.getSession().calls).containsExactly("useShard a");
    assertThat(fixture.publisher.getTopics()).containsExactly("a/1", "a/2", "a/3");
    assertThat(writes)
        .extracting(Write::packetId)
        .containsExactly(1, PublishClient.NO_PACKET_ID, 3);
    assertThat(writes)
        .extracting(Write::sessionId, Write::connectionEpoch)
        .containsOnly(tuple(FakeSession.SESSION_ID, FakeSession.CONNECTION_EPOCH));
  }

  @ParameterizedTest
  @EnumSource
  void shouldSendPubCompOnlyAfterReleaseIsCommitted(ProtocolVersion version) {
    TestClient client = fixture.connectDurably(version, getShard("b"), getShard("a"));
    client.publish("a", 2, 7);
    writes.getFirst().commit();
    client.sendAcknowledgment(PUBREL, 7);
    assertThat(client.takeEvents()).containsExactly("PUBREC 7");
    assertThat(writes)
        .extracting(Write::shard)
        .containsExactly(getShard("a"), getShard("a"), getShard("b"));
    writes.getLast().commit();
    assertThat(client.takeEvents()).isEmpty();

    writes.get(1).commit();

    assertThat(client.takeEvents()).containsExactly("PUBCOMP 7");
  }

  @Test
  void shouldReleaseUnknownPacketIdInAllUsedShards() {
    TestClient client = fixture.connectDurably(MQTT_5, getShard("a"), getShard("b"));
    client.sendAcknowledgment(PUBREL, 7);
    assertThat(writes)
        .extracting(Write::shard, Write::packetId, Write::message)
        .containsExactly(tuple(getShard("a"), 7, null), tuple(getShard("b"), 7, null));

    writes.get(1).complete(PublishOutcome.STREAM_DELETED);
    assertThat(client.takeEvents()).isEmpty();

    writes.get(0).commit();
    assertThat(client.takeEvents()).containsExactly("PUBCOMP 7");
  }

  /** A stream was created in between, so the first attempt holds the id in another shard. */
  @ParameterizedTest
  @EnumSource
  void shouldReleasePacketIdOfResentPublishInAllUsedShards(ProtocolVersion version) {
    TestClient client = fixture.connectDurably(version, getShard("a"), getShard("b"));
    ByteBuffer resent = client.codec.encode(createPublish("b", 2, 7).build());
    int duplicateFlag = 0x08;
    client.send(resent.put(0, (byte) (resent.get(0) | duplicateFlag)));
    writes.removeFirst().commit();

    client.sendAcknowledgment(PUBREL, 7);

    assertThat(writes)
        .extracting(Write::shard, Write::packetId, Write::message)
        .containsExactly(tuple(getShard("a"), 7, null), tuple(getShard("b"), 7, null));
    writes.forEach(Write::commit);
    assertThat(client.takeEvents()).containsExactly("PUBREC 7", "PUBCOMP 7");
  }

  @Test
  void shouldAppendDifferentMessageWithPacketIdThatAwaitsPubRel() {
    TestClient client = fixture.connectDurably(MQTT_5, getShard("a"), getShard("b"));
    client.publish("a", 2, 7);
    client.publish("b", 2, 7);
    client.publish("b", 2, 7);
    assertThat(fixture.publisher.getTopics()).containsExactly("a", "b");

    client.sendAcknowledgment(PUBREL, 7);
    fixture.publisher.commitAll();

    assertThat(writes)
        .filteredOn(write -> write.message() == null)
        .map(Write::shard)
        .containsExactly(getShard("a"), getShard("b"));
    assertThat(client.takeEvents())
        .containsExactly("PUBREC 7", "PUBREC 7", "PUBREC 7", "PUBCOMP 7");
  }

  @Test
  void shouldDeduplicateInMemoryWhenSessionEndsWithConnection() {
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a/original", 2, 7);
    client.publish("a/original", 2, 7);
    assertThat(client.takeEvents()).isEmpty();

    writes.getFirst().commit();
    client.sendAcknowledgment(PUBREL, 7);
    client.sendAcknowledgment(PUBREL, 7);
    client.publish("a/reused", 2, 7);

    assertThat(client.takeEvents())
        .containsExactly("PUBREC 7", "PUBREC 7", "PUBCOMP 7", "PUBCOMP 7 0x92");
    assertThat(fixture.publisher.getTopics()).containsExactly("a/original", "a/reused");
    assertThat(writes).extracting(Write::packetId).containsOnly(PublishClient.NO_PACKET_ID);
    assertThat(fixture.getSession().calls).isEmpty();
  }

  @Test
  void shouldReopenShardsBeforeFencedConnectionEnds() {
    fixture.connectDurably(MQTT_5).publish("a", 1, 1);

    writes.getFirst().complete(PublishOutcome.FENCED);

    assertThat(fixture.getSession().calls)
        .containsExactly("reopenShards", "disconnect will=true expiry=-1");
  }

  @Test
  void shouldNotAcknowledgeAnythingAfterFencedWrite() {
    TestClient client = fixture.connectDurably(MQTT_5);
    client.publish("a", 1, 1);
    client.publish("b", 1, 2);

    writes.get(0).complete(PublishOutcome.FENCED);
    writes.get(1).commit();

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x8E", "closed");
  }

  @Test
  void shouldDisconnectWithRetriableReasonWhenStreamIsDeleted() {
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 1, 1);

    writes.getFirst().complete(PublishOutcome.STREAM_DELETED);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x89", "closed");
  }

  @Test
  void shouldHoldEachAcknowledgmentForBoundedTimeAndNeverSendNegativeOne() {
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 1, 1);
    client.publish("a", 1, 2);
    fixture.advanceSeconds(29);
    writes.getFirst().commit();
    fixture.advanceSeconds(29);
    assertThat(client.takeEvents()).containsExactly("PUBACK 1");

    fixture.advanceSeconds(2);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x89", "closed");
    assertThat(fixture.getCount("connections.closed", "cause", "hold_timeout")).isOne();
  }

  @Test
  void shouldWaitUntilStreamCoversTopic() {
    fixture.publisher.hasStreams = false;
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 1, 1);
    fixture.advanceSeconds(5);

    fixture.publisher.hasStreams = true;
    fixture.advanceSeconds(1);

    assertThat(fixture.publisher.getTopics()).containsExactly("a");
  }

  @Test
  void shouldDisconnectVersion5ClientThatExceedsReceiveMaximum() {
    TestClient client = fixture.connect(MQTT_5);
    for (int packetId = 1; packetId <= RECEIVE_MAXIMUM + 1; packetId++) {
      client.publish("a", 1 + packetId % 2, packetId);
    }

    fixture.publisher.commitAll();
    fixture.advanceSeconds(1);

    assertThat(writes).hasSize(RECEIVE_MAXIMUM);
    assertThat(client.takeEvents())
        .hasSize(RECEIVE_MAXIMUM + 2)
        .endsWith("DISCONNECT 0x93", "closed");
  }

  @Test
  void shouldHoldOnlyPublishesToShardOfDueWill() {
    TestClient client = fixture.connect(MQTT_5);
    FakeSession session = fixture.getSession();
    session.dueWillTopics = List.of("a/status");

    client.publish("b", 1, 1);
    client.publish("a/other", 1, 2);
    assertThat(fixture.publisher.getTopics()).containsExactly("b");
    session.dueWillTopics = List.of();
    session.listener.onPublishesResumed();

    assertThat(fixture.publisher.getTopics()).containsExactly("b", "a/other");
  }

  @Test
  void shouldAllowOneMorePublishAfterInitialQos1Message() {
    TestClient client = fixture.connect(MQTT_5);
    client.publish("state", 1, 1);
    for (int packetId = 2; packetId <= RECEIVE_MAXIMUM + 1; packetId++) {
      client.publish("a", 2, packetId);
    }
    fixture.publisher.commitAll();

    client.publish("a", 2, RECEIVE_MAXIMUM + 2);
    assertThat(writes).hasSize(RECEIVE_MAXIMUM + 2);
    assertThat(client.takeEvents()).doesNotContain("closed");

    client.publish("a", 2, RECEIVE_MAXIMUM + 3);
    fixture.publisher.commitAll();
    fixture.advanceSeconds(1);
    assertThat(client.takeEvents())
        .containsExactly(
            "PUBREC " + (RECEIVE_MAXIMUM + 1),
            "PUBREC " + (RECEIVE_MAXIMUM + 2),
            "DISCONNECT 0x93",
            "closed");
  }

  @Test
  void shouldSlowDownVersion3ClientThatExceedsReceiveMaximum() {
    TestClient client = fixture.connect(MQTT_3_1_1);
    for (int packetId = 1; packetId <= RECEIVE_MAXIMUM + 2; packetId++) {
      client.publish("a", 1, packetId);
    }
    assertThat(writes).hasSize(RECEIVE_MAXIMUM);

    writes.getFirst().commit();

    assertThat(writes).hasSize(RECEIVE_MAXIMUM + 1);
    assertThat(client.takeEvents()).containsExactly("PUBACK 1");
  }

  @Test
  void shouldResolveTopicAliasesInPacketOrder() {
    fixture.publisher.fullShards.add(getShard("a"));
    TestClient client = fixture.connect(MQTT_5);
    for (String topic : List.of("a/1", "", "a/2", "")) {
      client.send(createPublish(topic, 0, 0).properties(createProperties(TOPIC_ALIAS, 2)).build());
    }

    fixture.publisher.restoreCapacity();

    assertThat(fixture.publisher.getTopics()).containsExactly("a/1", "a/1", "a/2", "a/2");
  }

  @ParameterizedTest
  @EnumSource
  void shouldStoreRetainFlag(ProtocolVersion version) {
    fixture.connect(version).send(createPublish("a", 0, 0).retained(true).build());

    assertThat(writes.getFirst().message().retain()).isTrue();
  }

  @Test
  void shouldMarkPublisherOnlyWithNoLocalSubscription() {
    TestClient client = fixture.connect(MQTT_5);
    client.publish("a", 0, 0);
    fixture.getSession().hasNoLocalSubscription = true;
    client.publish("a", 0, 0);

    assertThat(writes)
        .extracting(write -> write.message().properties().publisherId())
        .containsExactly(0L, FakeSession.SESSION_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStartFirstNoLocalSubscriptionAfterUnmarkedPublishes(boolean isFromPredecessor) {
    TestClient client = fixture.connect(MQTT_5);
    FakeSession session = fixture.getSession();
    session.arePublishesHeld = isFromPredecessor;
    if (!isFromPredecessor) {
      client.publish("a", 0, 0);
    }

    client.sendHex("82 07 0001 00 0001 61 04");
    fixture.advanceSeconds(1);

    assertThat(session.pendingRequests).isEmpty();
    session.arePublishesHeld = false;
    session.listener.onPublishesResumed();
    writes.forEach(Write::commit);
    fixture.advanceSeconds(1);
    assertThat(session.pendingRequests).hasSize(1);
  }

  @Test
  void shouldPublishToNewStreamOnlyOnceSessionShardKnowsIt() {
    TestClient client = fixture.connect(MQTT_5);
    fixture.getSession().knownNextStreamId = fixture.publisher.streamId;

    client.publish("a", 1, 1);
    fixture.advanceSeconds(1);

    assertThat(writes).isEmpty();
    fixture.getSession().knownNextStreamId++;
    fixture.advanceSeconds(1);
    assertThat(writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldOnlyCatchAllPublishUntilGatewayKnowsStreamsOfPredecessor(boolean isCatchAll) {
    TestClient client = fixture.connect(MQTT_5);
    fixture.publisher.isCatchAll = isCatchAll;
    fixture.getSession().inheritedNextStreamId = fixture.publisher.getNextStreamId() + 1;

    client.publish("a", 1, 1);
    fixture.advanceSeconds(1);

    assertThat(writes).hasSize(isCatchAll ? 0 : 1);
    fixture.publisher.streamId++;
    fixture.advanceSeconds(1);
    assertThat(writes).hasSize(1);
  }

  @Test
  void shouldRefuseOversizedRecordWithoutPositiveAcknowledgment() {
    fixture.publisher.maxPayloadBytes = 10;
    TestClient version5 = fixture.connect(MQTT_5);
    TestClient version3 = fixture.connect(MQTT_3_1_1);

    version5.publish("a", 2, 1);
    version3.publish("a", 2, 1);

    assertThat(version5.takeEvents()).containsExactly("PUBREC 1 0x97");
    assertThat(version3.takeEvents()).containsExactly("closed");
    assertThat(fixture.getCount("publishes.refused")).isEqualTo(2);
  }

  @Test
  void shouldAcknowledgeAcceptedPublishesBeforeDisconnectForReceiveMaximum() {
    TestClient client = fixture.connect(MQTT_5);
    for (int packetId = 1; packetId <= RECEIVE_MAXIMUM + 2; packetId++) {
      client.publish("a", 2, packetId);
    }
    int acceptedCount = writes.size();
    assertThat(acceptedCount).isPositive();

    fixture.publisher.commitAll();

    fixture.advanceSeconds(1);
    var events = client.takeEvents();
    assertThat(events).endsWith("DISCONNECT 0x93", "closed");
    assertThat(events).filteredOn(event -> event.startsWith("PUBREC")).hasSize(acceptedCount);
    assertThat(writes).hasSize(acceptedCount);
  }
}
