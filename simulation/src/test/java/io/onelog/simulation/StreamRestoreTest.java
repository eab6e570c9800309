package io.onelog.simulation;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.shard.ShardTransactions;
import io.onelog.testkit.SimulatedNetwork;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import io.onelog.tiering.restore.StreamRestorer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which deleted stream is restored, and for how long. {@link StreamRestoreScenario} checks what it
 * holds.
 */
@Execution(ExecutionMode.CONCURRENT)
class StreamRestoreTest extends RestoreFixture {
  @Test
  void shouldSelectOneOfTwoStreamsAndPassOffsetsOfBoth() {
    createEvictedTopic();
    StreamInfo first = requireNonNull(cluster.getMetadata().getStreamByName(TOPIC));
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    kafka.commitOffset(TOPIC, 7);
    backUpAndDeleteTopic();
    createTopic(Map.of());
    long position = appendValue(kafka, PARTITION, "of the second stream") + 1;
    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.ALREADY_EXISTS);
    backUpAndDeleteTopic();
    assertThat(restoreStream(-1).message()).contains("several", "id " + first.id() + " as of");

    assertThat(restoreStream(first.id()).status()).isEqualTo(CommandResult.Status.OK);

    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    assertThat(cluster.getMetadata().getStreamByName(TOPIC))
        .usingRecursiveComparison()
        .ignoringFields("id", "shards", "gaps", "inheritedProducerIdLimit")
        .isEqualTo(first);
    scenario.simulation.recover();
    appendValue(kafka, PARTITION, "new");
    assertThat(kafka.readAllValues(PARTITION, position).values()).containsExactly("new");
  }

  @Test
  void shouldKeepRestoredStreamInBackupsAndForWholeRetentionAfterNextDeletion() {
    createEvictedTopic();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    for (int round = 0; round < 3; round++) {
      backUpAndDeleteTopic();
      scenario.simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION.minusSeconds(1));

      assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
      assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    }

    assertThat(backUpAndRestore().kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldRestoreEverythingThatWasWrittenWhileUploadsFailed(boolean changesLeader) {
    createTopic(Map.of());
    waitForBackups();
    store.setFaultProbability(SimulatedObjectStore.Fault.REFUSED, 1);
    appendRecords();
    String topic = "$streams/" + TOPIC + "/meter";
    ScriptedDevice device = connectDevice("meter");
    assertThat(device.publish(topic, "retained", true)).isZero();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    SimulatedNode leader =
        cluster.getNodes().get(cluster.getMetadata().getLeaderId(cluster.getShardId(PARTITION)));

    kafka.deleteTopic(TOPIC);
    scenario.simulator.runFor(BACKUP_DELAY);
    if (changesLeader) {
      leader.getHost().losePower();
      scenario.simulator.runFor(BACKUP_DELAY);
      kafka.closeConnections();
    }
    scenario.simulation.recover();

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    ScriptedDevice reader = connectDevice("reader");
    reader.subscribe(topic);
    runUntil(() -> reader.getPayloads().contains("retained"));
  }

  @Test
  void shouldRestoreLastRecordsOfStreamThatHasJustBeenDeleted() {
    createEvictedTopic();
    appendValue(kafka, PARTITION, "last");
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    kafka.deleteTopic(TOPIC);

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);

    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
  }

  @Test
  void shouldRestoreLastRetainedMessageOfLocalStream() {
    createTopic(Map.of("remote.storage.enable", "false"));
    String topic = "$streams/" + TOPIC + "/meter";
    ScriptedDevice device = connectDevice("meter");
    assertThat(device.publish(topic, "old", true)).isZero();
    waitForBackups();
    assertThat(device.publish(topic, "new", true)).isZero();
    kafka.deleteTopic(TOPIC);

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);

    ScriptedDevice reader = connectDevice("reader");
    reader.subscribe(topic);
    runUntil(() -> !reader.getPayloads().isEmpty());
    assertThat(reader.getPayloads()).containsExactly("new");
  }

  @Test
  void shouldRefuseRestoreBeforeFirstObjectIsCollected() {
    createEvictedTopic();
    String backupPrefix = getBackupPrefix();
    backUpAndDeleteTopic();
    runUntil(
        () ->
            store.getObjects().keySet().stream()
                .anyMatch(key -> key.startsWith(StoreKeys.DELETIONS_PREFIX)));

    scenario.simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION.plusMillis(500));

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.NOT_FOUND);
    assertThat(store.getObjects().keySet()).anyMatch(key -> key.startsWith(backupPrefix));
    runUntil(
        () -> store.getObjects().keySet().stream().noneMatch(key -> key.startsWith(backupPrefix)));
  }

  @Test
  void shouldCollectDeletedStreamInFullStore() {
    createEvictedTopic();
    String backupPrefix = getBackupPrefix();
    backUpAndDeleteTopic();
    runUntil(() -> hasObject(store, StoreKeys.DELETIONS_PREFIX));
    waitForBackups();
    assertThat(hasObject(store, backupPrefix)).isTrue();

    store.refuseUploads();

    runUntil(() -> !hasObject(store, StoreKeys.DELETIONS_PREFIX));
    assertThat(hasObject(store, backupPrefix)).isFalse();
  }

  @Test
  void shouldRefuseRestoreThatCollectionOvertakes() {
    createEvictedTopic();
    String backupPrefix = getBackupPrefix();
    backUpAndDeleteTopic();
    runUntil(() -> hasObject(store, StoreKeys.DELETIONS_PREFIX));
    Duration delay = SimulatedLimits.DELETED_STREAM_RETENTION.multipliedBy(3);
    store.delayNextListing(StoreKeys.DELETIONS_PREFIX, delay, Duration.ZERO);

    CommandResult result = restoreStream(-1);

    assertThat(hasObject(store, backupPrefix)).isFalse();
    assertThat(result.status()).isEqualTo(CommandResult.Status.NOT_FOUND);
  }

  /** The marker is written again as a recent one, as a node with an earlier time would read it. */
  @Test
  void shouldKeepStreamThatIsRestoredAfterCollectorHasReadItsMarker() {
    createEvictedTopic();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    backUpAndDeleteTopic();
    runUntil(() -> hasObject(store, StoreKeys.DELETIONS_PREFIX));
    String markerKey = store.getObjects().ceilingKey(StoreKeys.DELETIONS_PREFIX);
    String markerPrefix = BackupKeys.getParentPrefix(markerKey);
    scenario.simulator.runFor(BACKUP_DELAY.dividedBy(2));
    store.getObjects().remove(markerKey);
    store.getObjects().put(markerPrefix + "0".repeat(19), new byte[0]);
    store.delayNextListing(
        markerPrefix.replace(StoreKeys.DELETIONS_PREFIX, BackupKeys.SHARDS_PREFIX),
        Duration.ZERO,
        BACKUP_DELAY);
    scenario.simulator.runFor(BACKUP_DELAY.dividedBy(2).plusMillis(300));
    store.getObjects().remove(markerPrefix + "0".repeat(19));
    store.getObjects().put(markerKey, new byte[0]);

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);

    scenario.simulator.runFor(BACKUP_DELAY.multipliedBy(2));
    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    assertThat(hasObject(store, StoreKeys.DELETIONS_PREFIX)).isFalse();
  }

  @Test
  void shouldRestoreStreamThatWasDeletedBeforeClusterWasLost() {
    createEvictedTopic();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    backUpAndDeleteTopic();
    waitForBackups();
    RestoredCluster restored = restoreCluster(new RestoredCluster(cluster));
    assertThat(restored.cluster.getMetadata().getStreamByName(TOPIC)).isNull();

    restored.simulator.runFor(Duration.ofSeconds(2));
    assertThat(restoreStream(restored.cluster, -1).status()).isEqualTo(CommandResult.Status.OK);

    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
  }

  @Test
  void shouldRestoreCommittedTransactionWhoseMarkerArrivesAfterDeletion() {
    createTopic(Map.of());
    ScriptedTransactions transactions = writeTransactions();
    ShardId shardId = cluster.getShardId(PARTITION);
    SimulatedNode coordinator =
        scenario.getLeader(
            requireNonNull(
                TransactionCheck.findCoordinatorShard(cluster.getMetadata(), "billing")));
    List<Integer> replicaIds = new ArrayList<>(cluster.getMetadata().getShard(shardId).replicas());
    replicaIds.sort(Comparator.comparing(nodeId -> nodeId == coordinator.getId()));
    coordinator.submitCommand(new Command.MoveShard(shardId, replicaIds), _ -> {});
    runUntil(() -> cluster.getMetadata().getLeaderId(shardId) == replicaIds.getFirst());
    waitForBackups();
    SimulatedNode leader = scenario.getLeader(shardId);
    SimulatedNetwork network = scenario.simulator.getNetwork();

    network.blockLink(coordinator.getHost().getName(), leader.getHost().getName());
    transactions.endTransaction(true);
    leader.submitCommand(new Command.DeleteStream(shardId.streamId()), _ -> {});
    scenario.simulator.runFor(Duration.ofMillis(300));
    network.heal();
    scenario.simulator.runFor(Duration.ofSeconds(1));

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
    List<String> values = transactions.readCommittedValues(0);
    assertThat(values).startsWith("committed");
    expectFailure(
        "stream-restore-aborts-commit",
        () -> assertThat(values).containsExactly("committed", "open"));
  }

  @Test
  void shouldAbortTransactionThatWasOpenInBackupBeforeFirstWrite() {
    createTopic(Map.of());
    ScriptedTransactions transactions = writeTransactions();
    backUpAndDeleteTopic();

    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);

    ShardId restoredId = cluster.getShardId(PARTITION);
    runUntil(() -> listLeaders(restoredId).findAny().isPresent());
    assertThat(listLeaders(restoredId))
        .allMatch(
            leader ->
                requireNonNull(ShardTransactions.fromReplica(leader)).findOldestOpenTransaction()
                    == null);
    transactions.endTransaction(false);
    transactions.appendRecord("key", "new");
    transactions.endTransaction(true);

    assertThat(transactions.readCommittedValues(0)).containsExactly("committed", "new");
  }

  @Test
  void shouldRestoreStreamThatBackupOfControllerLacks() {
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    createEvictedTopic();
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);
    restoreCluster(restored)
        .simulator
        .runFor(SimulatedLimits.DELETED_STREAM_RETENTION.multipliedBy(2));

    assertThat(restoreStream(restored.cluster, -1).status()).isEqualTo(CommandResult.Status.OK);

    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .isEqualTo(kafka.readAllValues(PARTITION, 0));

    String uuid = requireNonNull(cluster.getMetadata().getStreamByName(TOPIC)).uuid().toString();
    restored.kafka.deleteTopic(TOPIC);
    restored.simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION.multipliedBy(3));
    assertThat(restored.store.getObjects().keySet()).noneMatch(key -> key.contains(uuid));
  }

  @Test
  void shouldIgnoreShardThatEarlierRestoreHasLost() {
    createTopic(Map.of());
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    kafka.addPartitions(TOPIC, 2);
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);
    restoreCluster(restored).kafka.changeSetting(TOPIC, "retention.ms", "123456789");
    waitForBackups(restored.cluster);
    restored.kafka.deleteTopic(TOPIC);

    assertThat(restoreStream(restored.cluster, -1).status()).isEqualTo(CommandResult.Status.OK);

    restored.simulator.runFor(Duration.ofSeconds(1));
    StreamInfo stream = requireNonNull(restored.cluster.getMetadata().getStreamByName(TOPIC));
    assertThat(stream.getShardCount()).isEqualTo(1);
    assertThat(stream.config().retentionMs()).isEqualTo(123_456_789);
  }

  @Test
  void shouldDeleteExpiredObjectsOfShardThatRestoreHasLost() {
    createTopic(Map.of());
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    kafka.addPartitions(TOPIC, 2);
    waitForBackups();
    String keptShardKey = uploadRecord(PARTITION);
    String lostShardKey = uploadRecord(new TopicPartition(TOPIC, 1));
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, BackupKeys.CONTROLLER_PREFIX, earlierObjects);

    restoreCluster(restored).kafka.changeSetting(TOPIC, "retention.ms", "1000");

    restored.simulator.runUntil(() -> !hasObject(restored.store, keptShardKey), TIMEOUT);
    restored.simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION.multipliedBy(3));
    boolean isKept = hasObject(restored.store, lostShardKey);
    expectFailure("lost-shard-objects-never-expire", () -> assertThat(isKept).isFalse());
  }

  /** Returns the key of the first range of {@code partition}. */
  private String uploadRecord(TopicPartition partition) {
    appendValue(kafka, partition, "value");
    String rangePrefix =
        requireNonNull(ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(partition)))
            .getPrefix();
    runUntil(() -> hasObject(store, rangePrefix));
    return store.getObjects().ceilingKey(rangePrefix);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 40, 80})
  void shouldElectLeaderWithoutNodeThatFailsDuringLoad(int delayMillis) {
    createTopic(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"));
    appendRecords();
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    backUpAndDeleteTopic();
    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
    scenario.simulator.runFor(Duration.ofMillis(delayMillis));
    SimulatedNode failed = cluster.getNodes(NodeRole.STORAGE).getLast();

    failed.getHost().losePower();

    scenario.simulator.runFor(BACKUP_DELAY);
    ShardId restoredId = cluster.getShardId(PARTITION);
    runUntil(() -> listLeaders(restoredId).anyMatch(Replica::isAvailableForWrites));
    expected.put(appendValue(kafka, PARTITION, "new"), "new");
    failed.start();
    scenario.simulation.recover();
    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
  }

  @Test
  void shouldElectAgainIfFirstLeaderFailsBeforeAnyFollowerHasCaughtUp() {
    createTopic(Map.of());
    long offset = appendValue(kafka, PARTITION, "old");
    backUpAndDeleteTopic();
    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
    cluster.getNodes(NodeRole.STORAGE).getLast().getHost().losePower();
    ShardId restoredId = cluster.getShardId(PARTITION);
    runUntil(() -> cluster.getMetadata().getLeaderId(restoredId) != ShardInfo.NO_NODE);

    scenario.getLeader(restoredId).getHost().losePower();

    scenario.simulation.recover();
    assertThat(kafka.readAllValues(PARTITION, 0)).isEqualTo(Map.of(offset, "old"));
  }

  @Test
  void shouldRestoreRetainedMessagesThatStreamHadInherited() {
    scenario.simulation.recover();
    ScriptedDevice publisher = connectDevice("publisher");
    publisher.publish("plant/meter/kept", "inherited", true);
    publisher.publish("plant/meter/replaced", "superseded", true);
    publisher.publish("plant/meter/cleared", "inherited and cleared", true);
    StreamConfig config =
        StreamConfig.createDefault(TOPIC).withTemplate(TopicTemplate.parse("plant/{key}/#"));
    cluster
        .getNodes()
        .getFirst()
        .submitCommand(new Command.CreateStream(TOPIC, 1, config, false), _ -> {});
    scenario.simulator.runFor(Duration.ofSeconds(1));
    publisher.publish("plant/meter/replaced", "own", true);

    for (int round = 0; round < 2; round++) {
      backUpAndDeleteTopic();
      assertThat(readRetainedMessages()).isEmpty();
      connectDevice("cleaner").publish("plant/meter/cleared", "", true);
      // The archive is rebuilt from a snapshot.
      waitForBackups();
      cluster.getNodes().forEach(node -> node.getHost().losePower());
      scenario.simulation.recover();
      kafka.closeConnections();

      assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);

      scenario.simulation.recover();
      assertThat(readRetainedMessages()).containsExactlyInAnyOrder("inherited", "own");
    }
    backUpAndDeleteTopic();
    assertThat(readRetainedMessages()).isEmpty();
    ShardId catchAllId = new ShardId(cluster.getMetadata().getCatchAllStreamId(), 0);
    runUntil(
        () ->
            listLeaders(catchAllId)
                .anyMatch(
                    leader ->
                        ((RetainedSource) leader.getStateMachine())
                                .getRetainedTable()
                                .getExtraBytes()
                            == 0));
  }

  @Test
  void shouldAcceptPublishesOfGatewayThatHadConfirmedRejection() {
    createTopic(Map.of());
    String topic = "$streams/" + TOPIC + "/meter";
    ScriptedDevice meter = connectDevice("meter");
    assertThat(meter.publish(topic, "x".repeat(SimulatedLimits.RETAINED_BYTES), true))
        .isEqualTo(0x97);
    assertThat(meter.publish(topic, "confirms the rejection", false)).isZero();
    backUpAndDeleteTopic();
    assertThat(restoreStream(-1).status()).isEqualTo(CommandResult.Status.OK);
    scenario.simulator.runFor(BACKUP_DELAY);

    assertThat(meter.publish(topic, "new", false)).isZero();

    assertThat(kafka.readAllValues(PARTITION, 0)).containsValue("new");
  }

  private static boolean hasObject(SimulatedObjectStore target, String keyPrefix) {
    return !target.getObjects().subMap(keyPrefix, keyPrefix + "~").isEmpty();
  }

  private List<String> readRetainedMessages() {
    ScriptedDevice reader = connectDevice("reader");
    reader.subscribe("plant/#");
    scenario.simulator.runFor(Duration.ofMillis(500));
    reader.disconnect(true);
    return reader.getPayloads();
  }

  private ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device =
        new ScriptedDevice(
            scenario.simulator,
            cluster
                .getNodes(NodeRole.GATEWAY)
                .getFirst()
                .getHost()
                .getAddress(ClusterShape.MQTT_PORT));
    assertThat(device.connect(clientId, true, null)).isZero();
    return device;
  }

  private Stream<Replica> listLeaders(ShardId leaderShardId) {
    return cluster.getNodes().stream()
        .map(node -> node.getReplica(leaderShardId))
        .filter(replica -> replica != null && replica.isLeader());
  }

  private void backUpAndDeleteTopic() {
    waitForBackups();
    kafka.deleteTopic(TOPIC);
  }

  private CommandResult restoreStream(int streamId) {
    return restoreStream(cluster, streamId);
  }

  private static CommandResult restoreStream(SimulatedCluster target, int streamId) {
    List<StreamRestorer.Outcome> outcomes = new ArrayList<>();
    target.getNodes().getFirst().restoreStream(TOPIC, streamId, outcomes::add);
    target.getSimulator().runUntil(() -> !outcomes.isEmpty(), TIMEOUT);
    return outcomes.getFirst().result();
  }
}
