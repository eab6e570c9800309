package io.onelog.simulation;

import static io.onelog.simulation.fault.Fault.POWER_LOSS_EVERYWHERE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeRole;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.testkit.SimulatedObjectStore.Fault;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.StoreKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Which objects are deleted, and by whom. */
@Execution(ExecutionMode.CONCURRENT)
class TieringDeletionTest extends TieringFixture {
  private final String clusterId = cluster.getMetadata().getClusterId();

  /** A size limit tells the checkers that records may be deleted. */
  TieringDeletionTest() {
    super(ClusterShape.createFixedShape().withRetentionBytes(Integer.MAX_VALUE));
  }

  @Test
  void shouldContinueAtLogStartAfterDeleteRecordsHasOvertakenUploads() {
    evictRecords();
    store.setFaultProbability(Fault.LATE_EFFECT, 1);
    scenario.runLoad(LOAD_DURATION);
    long startOffset = getLeader().getCommitOffset() - 10;
    assertThat(getLeader().getRemoteIndex().getEndOffset()).isLessThan(startOffset);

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
  void shouldEvictLastRecordsOfIdleShard() {
    changeSetting("local.retention.ms", "0");
    for (int round = 0; round < 2; round++) {
      scenario.runLoad(Duration.ofSeconds(1));
      waitForUploads();

      runUntil(
          () ->
              listReplicas().stream()
                  .allMatch(
                      replica -> replica.getLocalStartOffset() == getLeader().getCommitOffset()));
    }
    scenario.simulator.runFor(LOAD_DURATION);
    RemoteIndex index = getLeader().getRemoteIndex();
    scenario.simulator.runFor(LOAD_DURATION);
    assertThat(getLeader().getRemoteIndex()).isEqualTo(index);
    finishWithNewGroup();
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
    // The last segment needs one more upload.
    runUntil(() -> getLeader().getLocalStartOffset() == getLeader().getCommitOffset());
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
}
