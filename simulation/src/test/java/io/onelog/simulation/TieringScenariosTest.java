package io.onelog.simulation;

import static io.onelog.simulation.fault.Fault.NODE_ISOLATION;
import static io.onelog.simulation.fault.Fault.POWER_LOSS_EVERYWHERE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.StandaloneConsumer;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.SimulatedObjectStore.Fault;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a tier can fail. Each scenario ends with all checkers of the simulator. */
class TieringScenariosTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(5);

  private final FixedScenario scenario =
      new FixedScenario(ClusterShape.createFixedShape().withObjectStore(), true);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedObjectStore store = requireNonNull(cluster.getObjectStore());
  private final ScriptedKafkaClient kafka = new ScriptedKafkaClient(scenario.simulation);
  private final ShardId shardId = cluster.getShardId(FixedScenario.READINGS);
  private final String clusterId = cluster.getMetadata().getClusterId();
  private final String prefix =
      requireNonNull(ShardDirectory.find(cluster.getMetadata(), shardId)).getPrefix();

  @Test
  void shouldServeNewGroupFromStoreAfterPowerLoss() {
    evictRecords();

    scenario.faults.injectFault(POWER_LOSS_EVERYWHERE, cluster.getNodes().getFirst());
    scenario.simulation.recover();

    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isZero();
    finishWithNewGroup();
    assertThat(scenario.getCount("onelog.tiering.read.bytes")).isPositive();
    assertThat(listKeys()).anyMatch(key -> key.endsWith(".manifest"));
  }

  @Test
  void shouldUploadEachRecordOnce() {
    scenario.runLoad(LOAD_DURATION);
    waitForUploads();

    long offset = 0;
    for (ObjectName name :
        listKeys().stream().map(ObjectName::parseKey).filter(name -> !name.isManifest()).toList()) {
      assertThat(name.baseOffset()).isEqualTo(offset);
      offset = name.endOffset();
    }
    assertThat(offset).isEqualTo(getLeader().getCommitOffset());
    long lastIndex = getLeader().getLastIndex();
    scenario.simulator.runFor(TIMEOUT);
    assertThat(getLeader().getLastIndex()).as("entries of an idle shard").isEqualTo(lastIndex);
  }

  @ParameterizedTest
  @EnumSource
  void shouldAcknowledgeAndKeepRecordsOnDiskWhileStoreFails(Fault fault) {
    changeSetting("local.retention.ms", "0");
    store.setFaultProbability(fault, 1);

    scenario.runLoad(LOAD_DURATION.multipliedBy(3));

    assertThat(scenario.simulation.findSlowRequest()).isNull();
    assertThat(listReplicas())
        .allMatch(
            replica ->
                replica.getLocalStartOffset() == 0 && replica.getRemoteIndex().ranges().isEmpty());
    store.clearFaults();
    waitForEviction();
    finishWithNewGroup();
  }

  @Test
  void shouldLetReadersWaitWhileStoreIsDown() {
    evictRecords();
    store.setFaultProbability(Fault.REFUSED, 1);
    StandaloneConsumer consumer =
        new StandaloneConsumer(
            scenario.simulation.getWorkload().createContext("replay"),
            Set.of(FixedScenario.READINGS));

    scenario.runLoad(LOAD_DURATION);
    assertThat(consumer.getPositions().getOrDefault(FixedScenario.READINGS, 0L)).isZero();
    assertThat(scenario.simulation.findSlowRequest()).isNull();
    store.clearFaults();

    runUntil(
        () ->
            consumer.getPositions().getOrDefault(FixedScenario.READINGS, 0L)
                == getLeader().getCommitOffset());
    scenario.finishExactlyOnce();
  }

  @Test
  void shouldFreeFullDisksWhenStoreReturns() {
    store.setFaultProbability(Fault.REFUSED, 1);
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      SimulatedDisk disk = node.getHost().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (512 << 10));
    }
    for (int count = 0; count < 60 && getLeader().isAvailableForWrites(); count++) {
      scenario.runLoad(Duration.ofSeconds(1));
    }
    assertThat(getLeader().isAvailableForWrites()).isFalse();

    store.clearFaults();

    runUntil(() -> getLeader().isAvailableForWrites() && getLeader().getLocalStartOffset() > 0);
    finishWithNewGroup();
  }

  @Test
  void shouldRebuildReplicaWithoutUploadedEntriesAndContinueItsUploads() {
    changeSetting("local.retention.ms", "-1");
    scenario.runLoad(LOAD_DURATION.multipliedBy(2));
    SimulatedNode node = scenario.getLeader(shardId);
    long endOffset = getLeader().getCommitOffset();

    node.getProcess().crash();
    node.getHost().getDisk().erase();
    node.recordDataLoss();
    scenario.simulation.recover();
    runUntil(
        () -> cluster.getMetadata().getLeaderId(shardId) == node.getId() && getLeader().isLeader());

    assertThat(getLeader().getLocalStartOffset()).isGreaterThan(endOffset * 3 / 4);
    assertThat(listReplicas()).filteredOn(replica -> replica.getLocalStartOffset() == 0).hasSize(2);
    scenario.runLoad(LOAD_DURATION);
    finishWithNewGroup();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 800})
  void shouldIgnoreUploadsAndDeletionsOfDeposedLeader(int delayMillis) {
    evictRecords();
    store.setMaxLatency(Duration.ofMillis(100));
    scenario.runLoad(Duration.ofSeconds(2).plusMillis(delayMillis));
    SimulatedNode deposed = scenario.getLeader(shardId);

    deposed.getProcess().pause();
    scenario.runLoad(LOAD_DURATION);
    assertThat(scenario.getLeader(shardId)).isNotSameAs(deposed);
    scenario.faults.injectFault(NODE_ISOLATION, deposed);
    deposed.getProcess().resume();
    scenario.runLoad(LOAD_DURATION);

    finishWithNewGroup();
  }

  @Test
  void shouldContinueAtLogStartAfterDeleteRecordsHasOvertakenUploads() {
    evictRecords();
    store.setFaultProbability(Fault.LATE_EFFECT, 1);
    scenario.runLoad(LOAD_DURATION);
    long startOffset = getLeader().getCommitOffset() - 10;
    assertThat(getLeader().getRemoteIndex().getEndOffset()).isLessThan(startOffset);

    changeSetting("retention.ms", "-1");
    kafka.deleteRecords(ClusterShape.READINGS, startOffset);
    store.clearFaults();
    scenario.runLoad(LOAD_DURATION);
    waitForEviction();

    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isEqualTo(startOffset);
    scenario.simulator.runFor(Duration.ofSeconds(30));
    assertThat(listKeys())
        .isNotEmpty()
        .allMatch(key -> ObjectName.parseKey(key).endOffset() > startOffset);
  }

  @Test
  void shouldLetStoppedGroupHoldObjectsButNoDisks() {
    kafka.commitOffset(ClusterShape.READINGS, 0);
    changeSetting("retention.ms", "1000");
    changeSetting("local.retention.ms", "-2");
    scenario.runLoad(LOAD_DURATION);
    waitForEviction();
    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isZero();

    kafka.commitOffset(ClusterShape.READINGS, getLeader().getCommitOffset());

    runUntil(() -> listKeys().isEmpty());
    assertThat(kafka.readStartOffset(ClusterShape.READINGS))
        .isEqualTo(getLeader().getCommitOffset());
  }

  @Test
  void shouldCountBothTiersOnceForRetentionBySize() {
    changeSetting("local.retention.bytes", "20000");
    scenario.runLoad(LOAD_DURATION.multipliedBy(4));
    waitForUploads();
    long totalBytes =
        getLeader().getRemoteIndex().ranges().stream()
            .mapToLong(range -> range.entries().sizeBytes())
            .sum();
    long endOffset = getLeader().getCommitOffset();

    changeSetting("retention.bytes", Long.toString(totalBytes * 3 / 5));
    scenario.simulator.runFor(LOAD_DURATION.multipliedBy(2));

    assertThat(kafka.readStartOffset(ClusterShape.READINGS))
        .isBetween(endOffset * 30 / 100, endOffset * 42 / 100);
  }

  @Test
  void shouldDeleteOrphansOnEveryPageButKeepObjectsOfAnotherHistory() {
    evictRecords();
    List<String> expectedKeys = new ArrayList<>(listKeys());
    ObjectName first = requireNonNull(ObjectName.parseKey(expectedKeys.getFirst()));
    for (int number = 0; number < 2_500; number++) {
      ObjectName orphan =
          new ObjectName(
              1 + number % getLeader().getCommitOffset(),
              0,
              first.lastIndex(),
              first.lastEpoch(),
              first.writerEpoch(),
              number,
              false);
      store.getObjects().put(prefix + orphan.format(), new byte[1]);
    }
    expectedKeys.add(
        prefix
            + new ObjectName(
                    first.endOffset(),
                    0,
                    1L << 40,
                    first.lastEpoch(),
                    first.writerEpoch(),
                    0,
                    false)
                .format());
    expectedKeys.add(prefix + "README");
    expectedKeys.forEach(key -> store.getObjects().putIfAbsent(key, new byte[1]));

    scenario.simulator.runFor(Duration.ofSeconds(15));

    assertThat(listKeys()).containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  @Test
  void shouldNeitherWriteNorDeleteOnceAnotherClusterOwnsPrefix() {
    evictRecords();
    store.getObjects().put(StoreKeys.formatOwnerKey(2), "other".getBytes(UTF_8));
    scenario.simulator.runFor(Duration.ofSeconds(1));

    assertStoreIsLeftAlone();
  }

  @Test
  void shouldNotDeleteWhileCopyOfClusterUsesStore() {
    evictRecords();
    List<String> expectedKeys = listKeys();
    overwriteNodeMarkers();
    scenario.simulator.runFor(Duration.ofSeconds(1));

    changeSetting("retention.ms", "0");
    scenario.runLoad(LOAD_DURATION);

    assertThat(listKeys()).containsAll(expectedKeys);
  }

  @Test
  void shouldNotUploadAsLaterCopyOfCluster() {
    evictRecords();
    overwriteNodeMarkers();
    scenario.faults.injectFault(POWER_LOSS_EVERYWHERE, cluster.getNodes().getFirst());
    scenario.simulation.recover();

    assertStoreIsLeftAlone();
  }

  @Test
  void shouldKeepObjectsOfDeletedStreamForConfiguredTime() {
    kafka.createTopic("mistake", 0, Map.of());
    scenario.simulation.recover();
    kafka.produceRecord(0, "mistake", -1, kafka.createRecord("key", "value"));
    String uuid =
        requireNonNull(cluster.getMetadata().getStreamByName("mistake")).uuid().toString();
    BooleanSupplier hasRange =
        () ->
            store.getObjects().keySet().stream()
                .anyMatch(key -> key.contains(uuid) && key.endsWith(".range"));
    runUntil(hasRange);

    kafka.deleteTopic("mistake");
    scenario.simulator.runFor(SimulatedLimits.DELETED_STREAM_RETENTION);

    assertThat(hasRange.getAsBoolean()).isTrue();
    runUntil(() -> store.getObjects().keySet().stream().noneMatch(key -> key.contains(uuid)));
  }

  @Test
  void shouldRepairFromStoreWhatNoReplicaCanRead() {
    scenario.runLoad(LOAD_DURATION);
    waitForUploads();

    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      node.getProcess().crash();
      SimulatedDisk disk = node.getHost().getDisk();
      String path =
          disk.listFiles().stream()
              .filter(file -> file.contains("/" + shardId + "-") && file.endsWith(".segment"))
              .findFirst()
              .orElseThrow();
      for (long position = 0; position < disk.getFileSize(path); position += 16) {
        disk.flipBit(path, Byte.SIZE * position);
      }
    }

    finishWithNewGroup();
    assertThat(scenario.getCount("onelog.replication.repairs")).isPositive();
  }

  @Test
  void shouldCompactStreamWhoseRecordsAreInStore() {
    evictRecords();
    long endOffset = getLeader().getCommitOffset();

    changeSetting("cleanup.policy", "compact");

    runUntil(() -> getLeader().getLogStartOffset() > endOffset / 2);
    assertThat(kafka.readStartOffset(ClusterShape.READINGS)).isZero();
  }

  private void assertStoreIsLeftAlone() {
    List<String> expectedKeys = listKeys();
    changeSetting("retention.bytes", "1");
    scenario.runLoad(LOAD_DURATION.multipliedBy(2));
    assertThat(getLeader().getLogStartOffset()).isPositive();
    assertThat(listKeys()).isEqualTo(expectedKeys);
  }

  /** Does what the other process of each node does at each of its checks. */
  private void overwriteNodeMarkers() {
    cluster
        .getNodes(NodeRole.STORAGE)
        .forEach(
            node ->
                store
                    .getObjects()
                    .put(
                        StoreKeys.formatNodeKey(clusterId, node.getId()),
                        (cluster.getMetadata().getIncarnation(node.getId()) + " 0")
                            .getBytes(UTF_8)));
    scenario.simulator.schedule(Duration.ofMillis(300), this::overwriteNodeMarkers);
  }

  private void evictRecords() {
    changeSetting("local.retention.ms", "0");
    scenario.runLoad(LOAD_DURATION);
    waitForEviction();
  }

  private void waitForUploads() {
    runUntil(
        () ->
            scenario.simulation.getWorkload().findPendingWork(scenario.simulator.getNowNanos())
                == null);
    runUntil(() -> getLeader().getRemoteIndex().getEndOffset() == getLeader().getCommitOffset());
    scenario.simulator.runFor(Duration.ofSeconds(1));
  }

  private void waitForEviction() {
    waitForUploads();
    runUntil(
        () ->
            listReplicas().stream()
                .allMatch(
                    replica -> replica.getLocalStartOffset() > replica.getCommitOffset() * 3 / 4));
  }

  private void finishWithNewGroup() {
    scenario.addGroupMember();
    scenario.finishExactlyOnce();
  }

  private void changeSetting(String key, String value) {
    kafka.changeSetting(ClusterShape.READINGS, key, value);
  }

  private Replica getLeader() {
    return requireNonNull(scenario.getLeader(shardId).getReplica(shardId));
  }

  private List<Replica> listReplicas() {
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .map(node -> node.getReplica(shardId))
        .toList();
  }

  private List<String> listKeys() {
    return store.getObjects().keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  private void runUntil(BooleanSupplier condition) {
    scenario.simulator.runUntil(condition, TIMEOUT);
  }
}
