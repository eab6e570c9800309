package io.onelog.stream;

import static io.onelog.stream.StreamCluster.FIRST_GATEWAY;
import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static io.onelog.stream.client.PublishOutcome.COMMITTED;
import static io.onelog.stream.client.PublishOutcome.RETAINED_QUOTA_EXCEEDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.Replica;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.StreamService;
import io.onelog.stream.server.retained.RetainedRemover;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.ShardConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The quota of {@link StreamCluster} fits two messages of {@link #PAYLOAD_BYTES}. */
class RetainedQuotaTest {
  private static final int PAYLOAD_BYTES = 230;
  private static final long SESSION_ID = 7;

  private StreamCluster cluster = new StreamCluster(1);
  private MessageProperties properties = MessageProperties.NONE;
  private int sessionLeaderEpoch;
  private String subtopic = "";
  private long clientKey = Publication.NO_CLIENT;

  @Test
  void shouldLimitKeyWhoeverPublishesUnderIt() {
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    subtopic = "/voltage";

    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(RETAINED_QUOTA_EXCEEDED);
    assertThat(publish("ab", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);

    removeMessages(9, "devices/a/readings");
    assertThat(getRetainedCount()).isOne();
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    removeMessages(9, "devices/a/readings");
    assertThat(getRetainedCount()).isOne();
  }

  @Test
  void shouldNotRetainWindowedResultThatDirectlyFollowsRetainedRecord() {
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    byte[] windowedKey = ByteBuffer.allocate(9).put((byte) 'a').putLong(1_800_000_000_000L).array();
    int leaderId = cluster.waitForLeader();
    StreamService leader = cluster.getService(leaderId);
    long nowMillis =
        cluster.metadata.getNode(leaderId).getEnvironment().loop().getClock().getTimeMillis();
    List<ProduceError> errors = new ArrayList<>();

    for (byte[] key : List.of(new byte[] {'a'}, windowedKey)) {
      SimpleRecord record = new SimpleRecord(nowMillis, key, new byte[1], headers);
      leader.produce(
          cluster.shard,
          KafkaBatches.createBatch(Compression.NONE, record),
          result -> errors.add(result.error()));
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(errors).containsExactly(ProduceError.NONE, ProduceError.NONE);
    assertThat(getRetainedCount()).isOne();
  }

  @Test
  void shouldNotAcknowledgeReplacementAtCommitOfPrecedingCopy() {
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    int leaderId = cluster.waitForLeader();
    Replica replica = cluster.getReplica(leaderId);
    replica.getStateMachine().getRetentionPolicy().prepareDeletion(replica.getEndOffset());
    long copyIndex = replica.getLastIndex() + 1;
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    SimpleRecord record = new SimpleRecord(0, new byte[] {'a'}, new byte[1], headers);
    List<ProduceError> errors = new ArrayList<>();
    cluster
        .getService(leaderId)
        .produce(
            cluster.shard,
            KafkaBatches.createBatch(Compression.NONE, record),
            result -> errors.add(result.error()));
    replica.getStateMachine().flush();
    assertThat(replica.getLastIndex()).isEqualTo(copyIndex + 1);

    replica.getStateMachine().onCommit(copyIndex);
    assertThat(errors).isEmpty();

    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(errors).containsExactly(ProduceError.NONE);
  }

  @Test
  void shouldLimitClientAcrossKeysAndFailoverUntilItsMessagesAreRemoved() {
    clientKey = 8;
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    clientKey = 9;
    assertThat(publish("b", PAYLOAD_BYTES, NO_PACKET_ID)).isEqualTo(COMMITTED);
    cluster.getProcess(cluster.waitForLeader()).crash();

    assertThat(publish("c", 1, NO_PACKET_ID)).isEqualTo(RETAINED_QUOTA_EXCEEDED);

    removeMessages(9, null);
    assertThat(getRetainedCount()).isOne();
    assertThat(publish("c", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
  }

  @Test
  void shouldRemoveMessageThatPrecedesRemovalInTheSameEntry() {
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    int leaderId = cluster.waitForLeader();
    long nowMillis =
        cluster.metadata.getNode(leaderId).getEnvironment().loop().getClock().getTimeMillis();
    SimpleRecord record = new SimpleRecord(nowMillis, new byte[] {'a'}, new byte[1], headers);
    cluster
        .getService(leaderId)
        .produce(cluster.shard, KafkaBatches.createBatch(Compression.NONE, record), _ -> {});

    removeMessages(9, "devices/a/readings");

    assertThat(cluster.readValues()).hasSize(1);
    assertThat(getRetainedCount()).isZero();
  }

  @Test
  void shouldReserveQuarterOfQuotaForSmallKeys() {
    cluster =
        new StreamCluster(
            1, StreamCluster.PUBLISH_CONFIG, ShardConfig.DEFAULT.withMaxRetainedBytes(20_000));
    for (int index = 0; index < 4; index++) {
      assertThat(publish("large" + index, 4_700, NO_PACKET_ID))
          .isEqualTo(index < 3 ? COMMITTED : RETAINED_QUOTA_EXCEEDED);
    }

    assertThat(publish("small", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    assertThat(publish("small", 4_700, NO_PACKET_ID)).isEqualTo(RETAINED_QUOTA_EXCEEDED);
    assertThat(publish("other", 3_000, NO_PACKET_ID)).isEqualTo(COMMITTED);
  }

  @Test
  void shouldNotCountExpiredMessagesAgainstKeyOrClient() {
    clientKey = 9;
    properties = MessageProperties.NONE.withExpirySeconds(1);
    publish("a", PAYLOAD_BYTES, NO_PACKET_ID);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    subtopic = "/voltage";

    assertThat(publish("a", PAYLOAD_BYTES, NO_PACKET_ID)).isEqualTo(COMMITTED);
  }

  @Test
  void shouldKeepEachOutcomeWhenLeaderCrashesAtEveryStep() {
    boolean isCompleteBeforeCrash = false;
    for (int cutEventCount = 0; !isCompleteBeforeCrash; cutEventCount++) {
      cluster = new StreamCluster(1);
      int leaderId = cluster.waitForLeader();
      List<PublishOutcome> outcomes = new ArrayList<>();
      for (String key : List.of("a", "b", "a", "c")) {
        submit(getGateway(), key, PAYLOAD_BYTES, NO_PACKET_ID, outcomes::add);
      }
      submit(getGateway(), "a", 0, NO_PACKET_ID, outcomes::add);
      long cutAtEvent = cluster.simulator.getEventCount() + cutEventCount;
      cluster.waitUntil(() -> cluster.simulator.getEventCount() >= cutAtEvent);
      isCompleteBeforeCrash = outcomes.size() == 5;

      cluster.getProcess(leaderId).crash();
      cluster.waitUntil(() -> outcomes.size() == 5);

      assertThat(outcomes)
          .containsExactly(COMMITTED, COMMITTED, COMMITTED, RETAINED_QUOTA_EXCEEDED, COMMITTED);
      assertThat(cluster.readValues()).hasSize(4);
      assertThat(getRetainedCount()).isOne();
    }
  }

  @Test
  void shouldLetReplacementsGrowIntoTheHeadroomOnly() {
    publish("a", PAYLOAD_BYTES, NO_PACKET_ID);
    publish("b", PAYLOAD_BYTES, NO_PACKET_ID);

    assertThat(publish("a", PAYLOAD_BYTES + 200, NO_PACKET_ID)).isEqualTo(COMMITTED);
    assertThat(publish("a", PAYLOAD_BYTES + 400, NO_PACKET_ID)).isEqualTo(RETAINED_QUOTA_EXCEEDED);
    assertThat(getRetainedCount()).isEqualTo(2);
  }

  @Test
  void shouldAcceptDuplicateAndNotHoldRefusedPacketId() {
    cluster.openSession(SESSION_ID, 1, 1);
    publish("a", PAYLOAD_BYTES, 1);
    publish("b", PAYLOAD_BYTES, 2);

    assertThat(publish("b", PAYLOAD_BYTES, 2)).isEqualTo(COMMITTED);
    assertThat(publish("c", PAYLOAD_BYTES, 3)).isEqualTo(RETAINED_QUOTA_EXCEEDED);
    assertThat(publish("a", 0, 3)).isEqualTo(COMMITTED);
    assertThat(cluster.readValues()).hasSize(3);
  }

  @Test
  void shouldAcceptDuplicateThatNoLongerFitsTheQuota() {
    cluster.openSession(SESSION_ID, 1, 1);
    publish("a", PAYLOAD_BYTES, 1);
    publish("a", 0, NO_PACKET_ID);
    publish("b", PAYLOAD_BYTES, NO_PACKET_ID);
    publish("c", PAYLOAD_BYTES, NO_PACKET_ID);

    assertThat(publish("a", PAYLOAD_BYTES, 1)).isEqualTo(COMMITTED);
    assertThat(cluster.readValues()).hasSize(4);
  }

  @Test
  void shouldReuseSpaceOfExpiredMessages() {
    properties = MessageProperties.NONE.withExpirySeconds(5);
    publish("a", PAYLOAD_BYTES + 200, NO_PACKET_ID);
    assertThat(publish("b", PAYLOAD_BYTES, NO_PACKET_ID)).isEqualTo(RETAINED_QUOTA_EXCEEDED);

    cluster.simulator.runFor(Duration.ofSeconds(6));

    assertThat(publish("b", PAYLOAD_BYTES, NO_PACKET_ID)).isEqualTo(COMMITTED);
    assertThat(getRetainedCount()).isOne();
  }

  @Test
  void shouldRetainWillAboveTheQuota() {
    publish("a", PAYLOAD_BYTES, NO_PACKET_ID);
    publish("b", PAYLOAD_BYTES, NO_PACKET_ID);
    PublishClient willClient =
        cluster.getService(cluster.waitForLeader()).createFenceClient(0, 1).getPublishClient();

    PublishOutcome outcome =
        cluster.waitForResult(done -> submit(willClient, "c", PAYLOAD_BYTES, NO_PACKET_ID, done));

    assertThat(outcome).isEqualTo(COMMITTED);
    assertThat(getRetainedCount()).isEqualTo(3);
  }

  @Test
  void shouldRefuseWholeKafkaBatchAndReserveNothingForIt() {
    assertThat(produce("a", "b", "c")).isEqualTo(ProduceError.POLICY_VIOLATION);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(produce("c", "d", "c")).isEqualTo(ProduceError.NONE);
    assertThat(cluster.readValues()).hasSize(3);
    assertThat(getRetainedCount()).isEqualTo(2);
  }

  @Test
  void shouldRetainWholeWillAboveEveryLimitAfterItsRecordIsDeleted() {
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
    PublishClient willClient =
        cluster.getService(cluster.waitForLeader()).createFenceClient(0, 1).getPublishClient();

    for (String key : List.of("a", "b")) {
      assertThat(
              cluster.<PublishOutcome>waitForResult(
                  done -> submit(willClient, key, 8 * PAYLOAD_BYTES, NO_PACKET_ID, done)))
          .isEqualTo(COMMITTED);
    }
    cluster.getReplica(cluster.waitForLeader()).advanceLogStart(3, _ -> {});
    cluster.simulator.runFor(Duration.ofMinutes(1));
    cluster.restartAllAfterPowerLoss();

    assertThat(getTable().listMessages(3))
        .map(retained -> retained.message().payload().length)
        .containsExactly(8 * PAYLOAD_BYTES, 8 * PAYLOAD_BYTES);
    assertThat(publish("a", 1, NO_PACKET_ID)).isEqualTo(COMMITTED);
  }

  @Test
  void shouldReserveWillsUpToTwiceTheQuotaAcrossPowerLoss() {
    publish("a", PAYLOAD_BYTES, NO_PACKET_ID);
    assertThat(List.of("b", "c", "d", "e"))
        .map(key -> reserveWill(key.charAt(0), key))
        .containsExactly(true, true, true, false);
    cluster.restartAllAfterPowerLoss();

    assertThat(reserveWill(1, "e")).isFalse();
    // These need no more than their topic's message or reservation.
    assertThat(reserveWill(2, "a")).isTrue();
    assertThat(reserveWill(3, "b")).isTrue();
    assertThat(publish("b", PAYLOAD_BYTES, NO_PACKET_ID)).isEqualTo(COMMITTED);
    cluster.<Boolean>waitForResult(
        done -> createFenceClient().releaseWill(cluster.shard, 'c', () -> done.accept(true)));
    assertThat(reserveWill(1, "e")).isTrue();
    assertThat(publish("a", 0, NO_PACKET_ID)).isEqualTo(COMMITTED);
    assertThat(reserveWill(4, "f")).isFalse();
  }

  private boolean reserveWill(long reservationId, String key) {
    FenceClient client = createFenceClient();
    Publication will =
        new Publication()
            .setMessage(
                new MqttMessage(
                    "devices/" + key + "/readings", 1, true, new byte[PAYLOAD_BYTES], properties));
    assertThat(client.getPublishClient().resolve(will)).isEqualTo(cluster.shard);
    return cluster.<Boolean>waitForResult(
        done -> client.reserveWill(cluster.shard, reservationId, will, done));
  }

  private FenceClient createFenceClient() {
    return cluster.getService(cluster.waitForLeader()).createFenceClient(0, ++sessionLeaderEpoch);
  }

  private PublishClient getGateway() {
    return cluster.getClient(FIRST_GATEWAY);
  }

  private int getRetainedCount() {
    return getTable().getCount();
  }

  private RetainedTable getTable() {
    return ((RetainedSource) cluster.getReplica(cluster.waitForLeader()).getStateMachine())
        .getRetainedTable();
  }

  private void removeMessages(long removedClientKey, @Nullable String keyTopic) {
    var remover = (RetainedRemover) cluster.getReplica(cluster.waitForLeader()).getStateMachine();
    assertThat(
            cluster.<Boolean>waitForResult(
                done -> remover.removeRetainedMessages(removedClientKey, keyTopic, done)))
        .isTrue();
  }

  private PublishOutcome publish(String key, int payloadBytes, int packetId) {
    return cluster.waitForResult(done -> submit(getGateway(), key, payloadBytes, packetId, done));
  }

  private void submit(
      PublishClient client,
      String key,
      int payloadBytes,
      int packetId,
      Consumer<PublishOutcome> callback) {
    String topic = "devices/" + key + "/readings" + subtopic;
    Publication publication =
        new Publication()
            .setSender(clientKey, 1, 1)
            .setResent(true)
            .setMessage(new MqttMessage(topic, 1, true, new byte[payloadBytes], properties));
    assertThat(client.resolve(publication)).isEqualTo(cluster.shard);
    boolean isAccepted =
        client.publish(
            cluster.shard,
            publication,
            SESSION_ID,
            1,
            packetId,
            (_, outcome) -> callback.accept(outcome),
            0);
    assertThat(isAccepted).isTrue();
  }

  private ProduceError produce(String... keys) {
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    ByteBuffer batch =
        KafkaBatches.createBatch(
            Compression.GZIP,
            Arrays.stream(keys)
                .map(
                    key ->
                        new SimpleRecord(1, key.getBytes(UTF_8), new byte[PAYLOAD_BYTES], headers))
                .toArray(SimpleRecord[]::new));
    StreamService leader = cluster.getService(cluster.waitForLeader());
    return cluster.waitForResult(
        done -> leader.produce(cluster.shard, batch, result -> done.accept(result.error())));
  }
}
