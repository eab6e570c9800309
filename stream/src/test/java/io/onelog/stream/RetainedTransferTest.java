package io.onelog.stream;

import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamConfig;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.InheritanceRequest;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedTransferTest {
  private static final String ALARMS = "$streams/alarms/";

  private final StreamCluster cluster = new StreamCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRemoveEarlierMessagesOfTopicsWhenTheirStreamIsDeleted(boolean losesPower) {
    List<String> topics = List.of("$streams/alarms/a", "$streams/alarms/b", "other");
    topics.forEach(this::publishRetained);
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));
    if (losesPower) {
      cluster.restartAllAfterPowerLoss();
      cluster.simulator.runFor(Duration.ofSeconds(10));
    }
    assertThat(listCatchAllTopics()).isEqualTo(topics);

    executeCommand(new Command.DeleteStream(getStreamId("alarms")));
    publishRetained("$streams/alarms/b");

    assertThat(listCatchAllTopics()).containsExactly("$streams/alarms/b", "other");
    cluster.restartAllAfterPowerLoss();
    assertThat(listCatchAllTopics()).containsExactly("$streams/alarms/b", "other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSupersedeOnlyDeletedInheritedMessagesAfterManyDeletions(boolean losesPower) {
    publishRetained(ALARMS + "current");
    publishRetained(ALARMS + "deleted");
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));
    publishRetained(ALARMS + "deleted", new byte[0]);

    for (int index = 0; index < 5000; index++) {
      publishRetained(ALARMS + index, new byte[0]);
      if (losesPower && index % 1000 == 999) {
        cluster.restartAllAfterPowerLoss();
      }
    }

    RetainedTable table = getRetainedTable("alarms");
    assertThat(List.of(ALARMS + "current", ALARMS + "deleted"))
        .filteredOn(table::hasChangedTopic)
        .containsExactly(ALARMS + "deleted");
    assertThat(table.listChanges()).as("the snapshot's tombstones").hasSizeLessThan(1000);
  }

  @Test
  void shouldRefuseNewTopicsAtTombstoneLimitUntilCatchAllStreamAnswers() {
    publishRetained(ALARMS + "current");
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));
    publishRetained(ALARMS + "own");
    cluster.droppedMessageType = InheritanceRequest.class;

    int deletionCount = 0;
    while (tryPublishRetained(ALARMS + deletionCount, new byte[0]) == PublishOutcome.COMMITTED) {
      assertThat(++deletionCount).isLessThan(2000);
    }

    assertThat(tryPublishRetained(ALARMS + "new", new byte[1]))
        .isEqualTo(PublishOutcome.RETAINED_QUOTA_EXCEEDED);
    publishRetained(ALARMS + "own");
    publishRetained(ALARMS + "own", new byte[0]);
    assertThat(getRetainedTable("alarms").hasChangedTopic(ALARMS + "current")).isFalse();
    cluster.droppedMessageType = Void.class;
    cluster.simulator.runFor(Duration.ofSeconds(2));
    publishRetained(ALARMS + "new");
  }

  @Test
  void shouldRemoveInheritedMessagesThatTheNewStreamHasSuperseded() {
    List.of("current", "deleted", "replaced").forEach(key -> publishRetained(ALARMS + key));
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));

    publishRetained(ALARMS + "deleted", new byte[0]);
    publishRetained(ALARMS + "replaced");
    cluster.simulator.runFor(Duration.ofSeconds(3));
    cluster.restartAllAfterPowerLoss();
    long quotaBytes = getRetainedTable("mqtt").getSizeBytes();
    // A subscription may have started before the changes until they are deleted.
    assertThat(listCatchAllTopics()).hasSize(3);
    cluster.waitForLeaderReplica(new ShardId(getStreamId("alarms"), 0)).advanceLogStart(2, _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(listCatchAllTopics()).containsExactly(ALARMS + "current");
    assertThat(getRetainedTable("mqtt").getSizeBytes()).isEqualTo(quotaBytes);
    cluster.restartAllAfterPowerLoss();
    assertThat(listCatchAllTopics()).containsExactly(ALARMS + "current");
  }

  /** The replicas get the transfer in memory, as if they had applied it before the loss. */
  @Test
  void shouldKeepMessagesOfStreamWhoseCreationIsLost() {
    publishRetained(ALARMS + "old");
    ShardId shard = new ShardId(getStreamId("mqtt"), 0);
    int lostStreamId = cluster.metadata.getLatestMetadata().getNextStreamId();
    cluster.acceptLossOfTwoReplicas(0, () -> {});
    var transfer =
        new RetainedChange.Transfer(
            1, lostStreamId, StreamConfig.createDefault("alarms").template());
    for (int nodeId : List.of(0, 1, 2)) {
      ((RetainedSource) cluster.getReplica(nodeId, shard).getStateMachine())
          .getRetainedTable()
          .applyChange(transfer);
    }

    int leaderId = requireNonNull(cluster.metadata.getLatestMetadata().getShard(shard)).leaderId();
    cluster.getProcess(leaderId).crash();
    publishRetained("other");

    assertThat(listCatchAllTopics()).containsExactly(ALARMS + "old", "other");
    assertThat(getRetainedTable("mqtt").listTransferStreamIds()).isEmpty();
  }

  /** Both commands are in one entry of the controller, so no image has the stream. */
  @Test
  void shouldRemoveMessagesOfStreamThatTheShardHasNeverSeen() {
    publishRetained(ALARMS + "old");
    MetadataClient client = cluster.metadata.getNode(0).getClient();
    client.submit(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false),
        _ -> {});
    client.submit(new Command.DeleteStream(client.getMetadata().getNextStreamId()), _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));

    publishRetained(ALARMS + "new");

    assertThat(listCatchAllTopics()).containsExactly(ALARMS + "new");
    cluster.restartAllAfterPowerLoss();
    assertThat(listCatchAllTopics()).containsExactly(ALARMS + "new");
  }

  @Test
  void shouldRemoveMessageThatIsUnflushedWhenTheShardLearnsOfDeletion() {
    ShardId shard = new ShardId(getStreamId("mqtt"), 0);
    cluster.waitForLeaderReplica(shard);
    int leaderId = requireNonNull(cluster.metadata.getLatestMetadata().getShard(shard)).leaderId();
    MetadataClient client =
        cluster.metadata.getNode((leaderId + 1) % StreamCluster.STORAGE_NODE_COUNT).getClient();
    Header[] headers = {new RecordHeader("mqtt.retain", "1".getBytes(UTF_8))};
    long nowMillis =
        cluster.metadata.getNode(leaderId).getEnvironment().loop().getClock().getTimeMillis();
    SimpleRecord record =
        new SimpleRecord(nowMillis, (ALARMS + "a").getBytes(UTF_8), new byte[1], headers);
    List<ProduceError> errors = new ArrayList<>();

    cluster.getProcess(leaderId).pause();
    client.submit(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false),
        _ -> {});
    client.submit(new Command.DeleteStream(client.getMetadata().getNextStreamId()), _ -> {});
    cluster.simulator.runFor(Duration.ofMillis(100));
    cluster
        .getService(leaderId)
        .produce(
            shard,
            KafkaBatches.createBatch(Compression.NONE, record),
            result -> errors.add(result.error()));
    cluster.getProcess(leaderId).resume();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(errors).containsOnly(ProduceError.NONE);
    assertThat(listCatchAllTopics()).isEmpty();
  }

  @Test
  void shouldCollectTombstonesOfStreamThatInheritedNothing() {
    cluster.droppedMessageType = InheritanceRequest.class;

    for (int index = 0; index < 2000; index++) {
      publishRetained("devices/" + index + "/readings", new byte[0]);
    }

    assertThat(getRetainedTable("readings").listChanges()).hasSizeLessThan(1000);
  }

  @Test
  void shouldBoundTombstonesOfWillsUntilCatchAllStreamAnswers() {
    executeCommand(
        new Command.CreateStream("alarms", 1, StreamConfig.createDefault("alarms"), false));
    cluster.droppedMessageType = InheritanceRequest.class;
    int limitCount = 0;
    while (tryPublishRetained(ALARMS + limitCount, new byte[0]) == PublishOutcome.COMMITTED) {
      assertThat(++limitCount).isLessThan(2000);
    }

    PublishClient willClient = cluster.getService(0).createFenceClient(0, 1).getPublishClient();
    for (int index = 0; index < 2 * limitCount; index++) {
      assertThat(tryPublishRetained(willClient, ALARMS + "will" + index, new byte[0]))
          .isEqualTo(PublishOutcome.RETAINED_QUOTA_EXCEEDED);
    }

    long tombstoneCount =
        getRetainedTable("alarms").listChanges().stream()
            .filter(RetainedChange.PendingTombstone.class::isInstance)
            .count();
    assertThat(tombstoneCount).isEqualTo(limitCount);
    cluster.droppedMessageType = Void.class;
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(tryPublishRetained(willClient, ALARMS + "will", new byte[0]))
        .isEqualTo(PublishOutcome.COMMITTED);
  }

  private void executeCommand(Command command) {
    assertThat(cluster.metadata.executeCommand(0, command).isOk()).isTrue();
    cluster.simulator.runFor(Duration.ofMillis(200));
  }

  private int getStreamId(String name) {
    return requireNonNull(cluster.metadata.getLatestMetadata().getStreamByName(name)).id();
  }

  private void publishRetained(String topic) {
    publishRetained(topic, new byte[1]);
  }

  private void publishRetained(String topic, byte[] payload) {
    assertThat(tryPublishRetained(topic, payload)).isEqualTo(PublishOutcome.COMMITTED);
  }

  private PublishOutcome tryPublishRetained(String topic, byte[] payload) {
    return tryPublishRetained(cluster.getClient(StreamCluster.FIRST_GATEWAY), topic, payload);
  }

  private PublishOutcome tryPublishRetained(PublishClient client, String topic, byte[] payload) {
    Publication publication =
        new Publication()
            .setMessage(new MqttMessage(topic, 1, true, payload, MessageProperties.NONE));
    ShardId shard = requireNonNull(client.resolve(publication));
    return cluster.waitForResult(
        done ->
            assertThat(
                    client.publish(
                        shard,
                        publication,
                        1,
                        1,
                        NO_PACKET_ID,
                        (_, result) -> done.accept(result),
                        0))
                .isTrue());
  }

  private RetainedTable getRetainedTable(String streamName) {
    ShardId shard = new ShardId(getStreamId(streamName), 0);
    return ((RetainedSource) cluster.waitForLeaderReplica(shard).getStateMachine())
        .getRetainedTable();
  }

  private List<String> listCatchAllTopics() {
    List<String> topics = new ArrayList<>();
    for (String filter : List.of("$streams/#", "#")) {
      getRetainedTable("mqtt")
          .scanMessages(filter, "", Long.MAX_VALUE, 10, each -> topics.add(each.message().topic()));
    }
    return topics;
  }
}
