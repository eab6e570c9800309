package io.onelog.simulation;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedHost;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import io.onelog.tiering.restore.RestorePlanner;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores of a cluster whose disks, clocks or settings have changed during its life. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreAfterChangeTest extends RestoreFixture {
  private static final String REMOTE_STORAGE = "remote.storage.enable";

  @ParameterizedTest
  @CsvSource({"300,1", "0,3"})
  void shouldSupersedeBackupsOfHistoryThatCopiesOfDisksHaveAbandoned(
      int abandonedCommitCount, int abandonedStartCount) {
    createEvictedTopic();
    // Its checkers, unlike those of the fixture's cluster, allow a loss.
    RestoredCluster source = backUpAndRestore();
    DiskCopies copies = DiskCopies.copyDisks(source);
    for (int count = 0; count < abandonedStartCount; count++) {
      stopNodes(source);
      startNodes(source);
    }
    appendValue(source.kafka, PARTITION, "abandoned");
    for (int count = 0; count < abandonedCommitCount; count++) {
      source.kafka.commitOffset(TOPIC, count % RECORD_COUNT);
    }
    waitForBackups(source.cluster);

    copies.restoreDisks(source);
    appendValue(source.kafka, PARTITION, "new");
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    assertThat(
            restoreCluster(new RestoredCluster(source.cluster)).kafka.readAllValues(PARTITION, 0))
        .containsValue("new")
        .isEqualTo(source.kafka.readAllValues(PARTITION, 0));
  }

  @Test
  void shouldPassRecordsWhoseObjectsAbandonedHistoryHasDeleted() {
    createEvictedTopic();
    RestoredCluster source = backUpAndRestore();
    DiskCopies copies = DiskCopies.copyDisks(source);
    startNodes(source);
    String firstKey = source.store.getObjects().ceilingKey(getRangePrefix());
    source.kafka.deleteRecords(TOPIC, RECORD_COUNT / 2);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    assertThat(source.store.getObjects()).doesNotContainKey(firstKey);

    copies.restoreDisks(source);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    long startOffset = source.kafka.readStartOffset(TOPIC);
    expectFailure("rollback-lists-deleted-objects", () -> assertThat(startOffset).isPositive());
  }

  @Test
  void shouldKeepLocalRecordsWhoseObjectsAbandonedHistoryHasDeleted() {
    RestoredCluster source = rollBackDeletionOfLocalRecords();

    source.kafka.changeSetting(TOPIC, "local.retention.ms", "0");
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    assertThat(countLocalRecords(source)).isEqualTo(RECORD_COUNT);
    deleteFirstHalf(source);
    source.simulator.runUntil(() -> countLocalRecords(source) < RECORD_COUNT / 4, TIMEOUT);
  }

  @Test
  void shouldKeepLocalRecordsWithoutObjectsOnDisksThatAreShortOfSpace() {
    RestoredCluster source = rollBackDeletionOfLocalRecords();

    for (SimulatedNode node : source.cluster.getNodes(NodeRole.STORAGE)) {
      SimulatedDisk disk = node.getHost().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (80 << 10));
    }
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    long recordCount = countLocalRecords(source);
    expectFailure(
        "large-copy-evicts-only-records", () -> assertThat(recordCount).isEqualTo(RECORD_COUNT));
  }

  /** The copies hold all records, and the store lacks the first half. */
  private RestoredCluster rollBackDeletionOfLocalRecords() {
    RestoredCluster source = backUpAndRestore();
    source.kafka.createTopic(TOPIC, 0, Map.of("local.retention.ms", "-1"));
    source.simulator.runFor(Duration.ofSeconds(1));
    appendRecords(source, RECORD_COUNT);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    DiskCopies copies = DiskCopies.copyDisks(source);
    startNodes(source);
    deleteFirstHalf(source);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    copies.restoreDisks(source);
    assertThat(countLocalRecords(source)).isEqualTo(RECORD_COUNT);
    return source;
  }

  private static void deleteFirstHalf(RestoredCluster target) {
    target.kafka.deleteRecords(TOPIC, target.kafka.readEndOffset(TOPIC) - RECORD_COUNT / 2);
  }

  private static long countLocalRecords(RestoredCluster target) {
    ShardId archiveId = target.cluster.getShardId(PARTITION);
    SimulatedNode leader =
        target.cluster.findNode(target.cluster.getMetadata().getLeaderId(archiveId));
    Replica replica = requireNonNull(leader.getReplica(archiveId));
    return replica.getCommitOffset() - replica.getLocalStartOffset();
  }

  @Test
  void shouldKeepNewRecordsAtOffsetsThatAbandonedHistoryHasDeleted() {
    createEvictedTopic();
    RestoredCluster source = backUpAndRestore();
    long endOffset = rollBackDeletionBeyondLogEnd(source);
    appendRecords(source, RECORD_COUNT / 2);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    NavigableMap<Long, String> expected = source.kafka.readAllValues(PARTITION, endOffset);
    Map.Entry<String, byte[]> newObject =
        source.store.getObjects().ceilingEntry(getRangePrefix() + "%019d".formatted(endOffset + 1));

    source.store.getObjects().remove(newObject.getKey());
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    source.store.getObjects().put(newObject.getKey(), newObject.getValue());

    assertThat(source.kafka.readStartOffset(TOPIC)).isLessThanOrEqualTo(endOffset);
    assertThat(source.kafka.readAllValues(PARTITION, endOffset)).isEqualTo(expected);
  }

  /** Returns the end offset of the copies. The abandoned history has deleted later records too. */
  private long rollBackDeletionBeyondLogEnd(RestoredCluster source) {
    appendRecords(source, 1);
    long endOffset = source.kafka.readEndOffset(TOPIC);
    DiskCopies copies = DiskCopies.copyDisks(source);
    startNodes(source);
    appendRecords(source, RECORD_COUNT);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    source.kafka.deleteRecords(TOPIC, source.kafka.readEndOffset(TOPIC));
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    copies.restoreDisks(source);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    return endOffset;
  }

  private void appendRecords(RestoredCluster target, int recordCount) {
    for (int number = 0; number < recordCount; number++) {
      appendValue(target.kafka, PARTITION, (recordCount + "-" + number + " ").repeat(100));
      target.simulator.runFor(Duration.ofMillis(10));
    }
  }

  /** Copies of the disks from before a cluster's first deletion leave such a marker. */
  @Test
  void shouldRemoveDeletionMarkerOfExistingStream() {
    createTopic(Map.of());
    ShardDirectory directory =
        requireNonNull(ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION)));
    String markerKey = StoreKeys.formatDeletionKey(directory.getStreamDirectory(), 0);
    store.getObjects().put(markerKey, new byte[0]);

    scenario.simulator.runFor(BACKUP_DELAY.multipliedBy(2));

    assertThat(store.getObjects().containsKey(markerKey)).isFalse();
  }

  @Test
  void shouldKeepRecordsOfMissingObjectThatHasNotExpired() {
    createEvictedTopic();
    RestoredCluster source = backUpAndRestore();
    source.kafka.deleteRecords(TOPIC, RECORD_COUNT / 4);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    NavigableMap<Long, String> expected = source.kafka.readAllValues(PARTITION, RECORD_COUNT / 4);
    Map.Entry<String, byte[]> first = source.store.getObjects().ceilingEntry(getRangePrefix());

    source.store.getObjects().remove(first.getKey());
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    source.store.getObjects().put(first.getKey(), first.getValue());

    assertThat(source.kafka.readAllValues(PARTITION, RECORD_COUNT / 4)).isEqualTo(expected);
  }

  /** The copy's start equals a recovery of the original, which must apply deletions. */
  @Test
  void shouldKeepHistoryOfStoppedOriginalThatItsCopyDeletes() {
    createEvictedTopic();
    RestoredCluster source = backUpAndRestore();
    String firstKey = source.store.getObjects().ceilingKey(getRangePrefix());
    DiskCopies.copyDisks(source).restoreDisks(source);

    source.kafka.deleteRecords(TOPIC, RECORD_COUNT / 2);
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    boolean isKept = source.store.getObjects().containsKey(firstKey);
    expectFailure("copied-cluster-shares-store", () -> assertThat(isKept).isTrue());
  }

  @Test
  void shouldLoadLatestBackupIfRehearsalLosesItsCutDuringLoad() throws IOException {
    createTopic(Map.of());
    waitForBackups();
    int recordCount = 0;
    BackupObject.CutHead cut;
    do {
      appendValue(kafka, PARTITION, "value-" + recordCount++);
      scenario.simulator.runFor(Duration.ofMillis(20));
      cut = readCutHead();
    } while (cut.endOffset() == cut.base().log().endOffset());
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.prepareVoters(true);
    restored.store.refuseDownloads(
        BackupKeys.getCutPrefix(findCutHeadKey()) + BackupKeys.formatEntriesName(0));
    restored.cluster.getNodes().forEach(SimulatedNode::start);
    restored.simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    scenario.simulator.runFor(BACKUP_DELAY.multipliedBy(2));
    restored.store.getObjects().clear();
    restored.store.getObjects().putAll(store.getObjects());
    startNodes(restored);

    assertThat(restored.kafka.readAllValues(PARTITION, 0)).hasSize(recordCount);
  }

  @Test
  void shouldMeasureAgesOnTimelineOfSource() {
    Duration step = Duration.ofHours(1);
    RestoredCluster source = backUpAndRestore();
    source.cluster.getNodes().forEach(node -> node.getHost().adjustClock(step));
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    source.kafka.createTopic(TOPIC, 0, Map.of("retention.ms", "1800000"));
    source.simulator.runFor(Duration.ofSeconds(1));
    long offset = appendValue(source.kafka, PARTITION, "recent");
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(2));
    RestoredCluster restored = new RestoredCluster(source.cluster);
    restored.cluster.getNodes().forEach(node -> node.getHost().adjustClock(step));

    restoreCluster(restored).simulator.runFor(BACKUP_DELAY.multipliedBy(3));

    assertThat(restored.kafka.readAllValues(PARTITION, offset)).containsEntry(offset, "recent");
  }

  @Test
  void shouldKeepUploadedRecordsOfStreamThatNoLongerUploads() {
    createEvictedTopic();
    runUntil(() -> getArchiveLeader().getRemoteIndex().getEndOffset() == RECORD_COUNT);
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    kafka.changeSetting(TOPIC, REMOTE_STORAGE, "false");
    scenario.simulator.runFor(Duration.ofSeconds(1));
    appendValue(kafka, PARTITION, "local");
    scenario.simulator.runFor(BACKUP_DELAY);

    RestoredCluster restored = backUpAndRestore();

    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    restored.kafka.changeSetting(TOPIC, REMOTE_STORAGE, "true");
    expected.put(appendValue(restored.kafka, PARTITION, "new"), "new");
    restored.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isEqualTo(expected);
    assertThat(
            restoreCluster(new RestoredCluster(restored.cluster)).kafka.readAllValues(PARTITION, 0))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0", "500", "1000", "1500"})
  void shouldBackUpRecordsOfIdleStreamOnceItUploads(int delayMillis) {
    createTopic(Map.of(REMOTE_STORAGE, "false"));
    long offset = appendValue(kafka, PARTITION, "early");
    waitForBackups();
    scenario.simulator.runFor(BACKUP_DELAY.plusMillis(delayMillis));

    kafka.changeSetting(TOPIC, REMOTE_STORAGE, "true");

    assertThat(backUpAndRestore().kafka.readAllValues(PARTITION, offset))
        .containsEntry(offset, "early");
  }

  @Test
  void shouldUploadStreamThatIsNoLongerCompacted() {
    createTopic(
        Map.of("cleanup.policy", "compact", "segment.ms", "1000", "local.retention.ms", "0"));
    for (int number = 0; number < RECORD_COUNT; number++) {
      kafka.appendRecord(PARTITION, kafka.createRecord("key-" + number % 150, "value-" + number));
      scenario.simulator.runFor(Duration.ofMillis(20));
    }
    runUntil(() -> getArchiveLeader().getLogStartOffset() > RECORD_COUNT / 2);
    kafka.changeSetting(TOPIC, "cleanup.policy", "delete");
    appendRecords();

    runUntil(() -> getArchiveLeader().getLocalStartOffset() > RECORD_COUNT * 3 / 2);

    NavigableMap<Long, String> values = kafka.readAllValues(PARTITION, 0);
    assertThat(values.tailMap(50L)).hasSize(2 * RECORD_COUNT - 50);
    assertThat(backUpAndRestore().kafka.readAllValues(PARTITION, 0)).isEqualTo(values);
  }

  @Test
  void shouldReplaceBackupOfIdleShardThatHasLostObject() {
    createTopic(Map.of());
    appendValue(kafka, PARTITION, "early");
    RestoredCluster source = backUpAndRestore();
    source.simulator.runFor(BACKUP_DELAY.multipliedBy(2));

    source.store.getObjects().keySet().removeIf(key -> key.endsWith(BackupKeys.SNAPSHOT_NAME));

    source.simulator.runFor(BACKUP_DELAY.multipliedBy(3));
    assertThat(
            restoreCluster(new RestoredCluster(source.cluster)).kafka.readAllValues(PARTITION, 0))
        .containsValue("early");
  }

  @Test
  void shouldIgnoreCutThatLaterHistoryHasAbandoned() {
    createTopic(Map.of());
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    RestoredCluster source = new RestoredCluster(cluster);
    source.selection = RestorePlanner.Selection.LATEST;
    appendValue(restoreCluster(source).kafka, PARTITION, "later");
    waitForBackups(source.cluster);
    RestoredCluster restored = new RestoredCluster(source.cluster);
    restored.store.getObjects().keySet().removeIf(key -> key.startsWith(BackupKeys.CUTS_PREFIX));
    earlierObjects.forEach(restored.store.getObjects()::putIfAbsent);

    assertThat(restoreCluster(restored).kafka.readAllValues(PARTITION, 0)).containsValue("later");
  }

  @Test
  void shouldCutLocalStreamOnlyWithBackupsOfItsCurrentRouting() throws IOException {
    createTopic(Map.of(REMOTE_STORAGE, "false"));
    waitForBackups();
    // A backup is due just before each cut.
    for (int shardCount = 2; shardCount <= 16; shardCount *= 2) {
      String headKey = findLastKey(getBackupPrefix(), BackupKeys::isHeadKey);
      runUntil(() -> !findLastKey(getBackupPrefix(), BackupKeys::isHeadKey).equals(headKey));
      long splitMillis = SimulatedHost.toTrueTimeMillis(scenario.simulator.getNowNanos());
      cluster
          .getNodes()
          .getFirst()
          .submitCommand(new Command.AddShards(TOPIC, shardCount, false, List.of()), _ -> {});

      BackupObject.ShardHead base;
      do {
        base = waitForCutHead().base();
      } while (base.shardCount() < shardCount);

      assertThat(base.timeMillis()).isGreaterThan(splitMillis - BackupObject.CLOCK_ERROR_MILLIS);
    }
  }

  private BackupObject.CutHead waitForCutHead() throws IOException {
    String previousKey = findLastKey(BackupKeys.CUTS_PREFIX, _ -> true);
    runUntil(() -> !findLastKey(BackupKeys.CUTS_PREFIX, _ -> true).equals(previousKey));
    return readCutHead();
  }

  private BackupObject.CutHead readCutHead() throws IOException {
    String key = findCutHeadKey();
    return BackupObject.decode(BackupObject.CutHead.class, key, store.getObjects().get(key));
  }

  private String findCutHeadKey() {
    String cutName = BackupKeys.getCutName(findLastKey(BackupKeys.CUTS_PREFIX, _ -> true));
    return findLastKey(getBackupPrefix(), key -> BackupKeys.isCutHeadKey(key, cutName));
  }

  private String getRangePrefix() {
    return requireNonNull(ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION)))
        .getPrefix();
  }

  private String findLastKey(String keyPrefix, Predicate<String> filter) {
    return store.getObjects().subMap(keyPrefix, keyPrefix + "~").keySet().stream()
        .filter(filter)
        .toList()
        .getLast();
  }

  private Replica getArchiveLeader() {
    ShardId archiveId = cluster.getShardId(PARTITION);
    return requireNonNull(scenario.getLeader(archiveId).getReplica(archiveId));
  }

  private static void stopNodes(RestoredCluster target) {
    target.cluster.getNodes().forEach(node -> node.getHost().losePower());
    target.kafka.closeConnections();
  }

  private static void startNodes(RestoredCluster target) {
    target.startNodes();
    target.waitForPreferredLeaders();
  }

  /** The disks of all nodes at one stop. */
  private record DiskCopies(List<SimulatedDisk.Image> images, int controllerEntryCount) {
    /** Leaves the nodes stopped. */
    static DiskCopies copyDisks(RestoredCluster source) {
      stopNodes(source);
      return new DiskCopies(
          source.cluster.getNodes().stream()
              .map(node -> node.getHost().getDisk().copyImage())
              .toList(),
          source.cluster.getConsensus().getEntryCount());
    }

    /** Restarts the nodes from the copies. */
    void restoreDisks(RestoredCluster target) {
      stopNodes(target);
      target.cluster.getConsensus().rollBackLogs(controllerEntryCount);
      for (int index = 0; index < images.size(); index++) {
        target.cluster.getNodes().get(index).getHost().getDisk().restoreImage(images.get(index));
      }
      startNodes(target);
    }
  }
}
