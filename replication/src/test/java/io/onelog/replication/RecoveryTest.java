package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.StorageConfig;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replicas that return with an old, empty or damaged disk. */
@Tag("slow")
class RecoveryTest {
  /** Enough data to push the first segments out of the tail cache. */
  private static final int COLD_BATCH_COUNT = 300;

  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
  private final int leaderId = cluster.getLeaderId();
  private final int followerId = cluster.getFollowerIds().getFirst();
  private final int otherFollowerId = cluster.getFollowerIds().getLast();
  private final SimulatedDisk followerDisk = cluster.getHost(followerId).getDisk();

  @Test
  void shouldTakeSnapshotAfterManySmallEntries() {
    Options defaults = Options.DEFAULT;
    TestCluster small =
        new TestCluster(
            new Options(defaults.settings(), defaults.storage(), ReplicationConfig.DEFAULT, true));

    small.writeBatches(4096);
    small.runFor(Duration.ofSeconds(1));

    assertThat(small.getEventCount(small.getLeaderId(), ReplicationEvent.SNAPSHOTS_WRITTEN))
        .isOne();
  }

  @Test
  void shouldCatchUpOnBulkLaneWhileWritesContinue() {
    cluster.crashNode(followerId);
    cluster.writeBatches(COLD_BATCH_COUNT);
    cluster.runUntil(() -> !cluster.getShard().isr().contains(followerId));
    Replica leader = cluster.waitForWritableLeader();

    cluster.getCluster().startNode(followerId);
    while (!cluster.getShard().isr().contains(followerId)) {
      assertThat(cluster.tryWrite(leader)).isTrue();
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.CATCH_UP_BYTES))
        .isGreaterThan(COLD_BATCH_COUNT * 9L * HashingStateMachine.RECORD_BYTES);
    cluster.verifyConvergence();
  }

  @Test
  void shouldRejoinWhenEachChunkOutlastsLiveLagLimit() {
    cluster.crashNode(followerId);
    cluster.writeBatches(20);
    Replica leader = cluster.waitForWritableLeader();
    cluster.getCluster().startNode(followerId);
    followerDisk.setLatency(Duration.ofMillis(60), Duration.ofMillis(60));

    for (int i = 0; i < 4000 && !cluster.getShard().isr().contains(followerId); i++) {
      assertThat(cluster.tryWrite(leader)).isTrue();
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(cluster.getShard().isr()).contains(followerId);
  }

  @Test
  void shouldSendEachChunkOnceToSlowDisk() {
    cluster.crashNode(followerId);
    cluster.writeBatches(20);
    cluster.runUntil(() -> !cluster.getShard().isr().contains(followerId));
    cluster.getCluster().startNode(followerId);
    cluster.runUntil(() -> cluster.getEventCount(leaderId, ReplicationEvent.CATCH_UP_BYTES) > 0);

    followerDisk.setLatency(Duration.ofMillis(1200), Duration.ofMillis(1200));
    cluster.runUntil(() -> cluster.getReplica(followerId).getEndOffset() == 200);

    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.CATCH_UP_BYTES))
        .isLessThanOrEqualTo(cluster.getNode(leaderId).store().openLog(SHARD).getSizeBytes());
  }

  @Test
  void shouldNotLetErasedReplicaVoteOrServeReads() {
    cluster.partitionNode(leaderId, List.of(otherFollowerId));
    cluster.writeBatches(1);
    cluster.crashNode(leaderId);
    cluster.crashNode(followerId);

    followerDisk.erase();
    cluster.getCluster().startNode(followerId);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getShard().hasLeader()).isFalse();
    assertThat(cluster.getReplica(followerId).canServeReads()).isFalse();
    cluster.getSimulator().getNetwork().heal();
    cluster.getCluster().startNode(leaderId);
    cluster.verifyConvergence();
  }

  @Test
  void shouldRefillOlderCopyOfDisk() {
    cluster.writeBatches(10);
    SimulatedDisk.Image olderImage = followerDisk.copyImage();
    cluster.writeBatches(10);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(followerId);

    followerDisk.restoreImage(olderImage);
    cluster.getCluster().startNode(followerId);

    cluster.verifyConvergence();
    assertThat(cluster.getReplica(followerId).getCommitOffset()).isEqualTo(200);
  }

  @Test
  void shouldInstallSnapshotWhenLeaderHasDeletedLogStart() {
    cluster.writeBatches(100);
    cluster.getReplica(leaderId).advanceLogStart(900, isCommitted -> {});
    cluster.runFor(Duration.ofSeconds(15));
    cluster.crashNode(followerId);

    followerDisk.erase();
    cluster.getCluster().startNode(followerId);

    cluster.verifyConvergence();
    assertThat(cluster.getEventCount(followerId, ReplicationEvent.SNAPSHOTS_INSTALLED)).isOne();
    assertThat(cluster.getReplica(followerId).getLogStartOffset()).isEqualTo(900);
    assertThat(cluster.getStateMachine(followerId).getRecordCount()).isEqualTo(1000);
  }

  @Test
  void shouldReplaceDamagedSnapshotFromLeader() {
    cluster.writeBatches(100);
    cluster.getReplica(leaderId).advanceLogStart(900, isCommitted -> {});
    cluster.runFor(Duration.ofSeconds(15));
    cluster.crashNode(followerId);

    cluster.damageFiles(followerId, ".snapshot", Integer.MAX_VALUE);
    cluster.getCluster().startNode(followerId);

    cluster.verifyConvergence();
    assertThat(cluster.getEventCount(followerId, ReplicationEvent.DAMAGE_REPORTS)).isOne();
    assertThat(cluster.getEventCount(followerId, ReplicationEvent.SNAPSHOTS_INSTALLED)).isOne();
  }

  @Test
  void shouldRecoverAfterNoReplicaCouldReadItsFiles() {
    cluster.writeBatches(100);
    cluster.getReplica(leaderId).advanceLogStart(900, isCommitted -> {});
    cluster.runFor(Duration.ofSeconds(15));

    for (boolean isUnreadable : List.of(true, false)) {
      for (int nodeId : cluster.getShard().replicas()) {
        cluster.crashNode(nodeId);
        cluster
            .getHost(nodeId)
            .getDisk()
            .failReads((path, _) -> isUnreadable && path.startsWith("log/shards/"));
        cluster.getCluster().startNode(nodeId);
      }
      cluster.runFor(Duration.ofSeconds(15));
    }

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(1000);
    cluster.verifyConvergence();
  }

  @Test
  void shouldReplaceDamagedSnapshotsOfTwoReplicas() {
    cluster.writeBatches(100);
    cluster.getReplica(leaderId).advanceLogStart(900, isCommitted -> {});
    cluster.runFor(Duration.ofSeconds(15));

    for (int nodeId : List.of(leaderId, followerId)) {
      cluster.crashNode(nodeId);
      cluster.damageFiles(nodeId, ".snapshot", Integer.MAX_VALUE);
      cluster.getCluster().startNode(nodeId);
    }

    cluster.verifyConvergence();
  }

  @Test
  void shouldFollowLeaderWhoseEntryExceedsOwnWriteAheadLog() {
    StorageConfig small = StorageConfig.SMALL;
    cluster.crashNode(followerId);
    cluster
        .getCluster()
        .setStorageConfig(followerId, small.withSizes(32 << 10, small.segmentBytes()));
    cluster.getCluster().startNode(followerId);
    cluster.verifyConvergence();

    Replica leader = cluster.waitForWritableLeader();
    for (int index = 0; index < 100; index++) {
      assertThat(cluster.tryWrite(leader)).isTrue();
    }
    cluster.runUntil(() -> cluster.getAcknowledgedCount() == 100);

    cluster.verifyConvergence();
  }

  @Test
  void shouldRepairDamagedSegmentFromPeer() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    cluster.damageFiles(leaderId, ".segment", 3);

    NavigableMap<Long, Long> values = cluster.readCommittedValues(cluster.getReplica(leaderId));

    assertThat(values).isEqualTo(cluster.getHistory(SHARD).getAcknowledgedValues());
    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.REPAIRS)).isGreaterThanOrEqualTo(3);
  }

  @Test
  void shouldRepairDamageThatNoClientReads() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    cluster.damageFiles(followerId, ".segment", 3);

    cluster.runFor(ReplicationConfig.DEFAULT.scrub().passDelay());
    cluster.runUntil(() -> cluster.getEventCount(followerId, ReplicationEvent.SCRUB_PASSES) == 2);

    assertThat(cluster.getEventCount(followerId, ReplicationEvent.SCRUB_DAMAGED_READS))
        .isEqualTo(3);
    assertFollowerReadsLogAlone();
  }

  @Test
  void shouldEndScrubPassOnlyWhenPeerHasReturnedForRepair() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getShard().replicas().forEach(cluster::crashNode);
    cluster.damageFiles(followerId, ".segment", 1);
    cluster.getCluster().startNode(followerId);

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getEventCount(followerId, ReplicationEvent.SCRUB_PASSES)).isZero();
    cluster.getCluster().startNode(leaderId);
    cluster.runUntil(() -> cluster.getEventCount(followerId, ReplicationEvent.SCRUB_PASSES) == 1);

    assertFollowerReadsLogAlone();
  }

  @Test
  void shouldScrubPastDamageOfWhichNoPeerHasCopy() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    for (int nodeId : cluster.getShard().replicas()) {
      String path = cluster.listFiles(nodeId, ".segment").getFirst();
      cluster.getHost(nodeId).getDisk().flipBit(path, 0);
    }

    cluster.runFor(ReplicationConfig.DEFAULT.scrub().passDelay());
    cluster.runUntil(() -> cluster.getEventCount(followerId, ReplicationEvent.SCRUB_PASSES) == 2);

    assertThat(cluster.getEventCount(followerId, ReplicationEvent.REPAIR_FAILURES)).isPositive();
  }

  @Test
  void shouldGiveUpVoteWhenOnlyCopyOfUncommittedEntryIsDamaged() {
    Options defaults = Options.DEFAULT;
    // The uncommitted entries must exceed the tail cache and the followers' windows.
    ReplicationConfig config =
        defaults
            .replication()
            .withLimits(
                new ReplicationConfig.Limits(
                    8 << 10, 16 << 10, 4 << 20, 8, 8 << 10, 2 << 10, 2, 4 << 20));
    TestCluster stalled =
        new TestCluster(new Options(defaults.settings(), defaults.storage(), config, true));
    Replica leader = stalled.waitForWritableLeader();
    int damagedId = stalled.getLeaderId();
    stalled.partitionNode(damagedId, stalled.getFollowerIds());
    SimulatedDisk disk = stalled.getHost(damagedId).getDisk();
    writeUncommittedBatches(stalled, leader, 90);
    for (String path : stalled.listFiles(damagedId, ".segment")) {
      for (long position = 0;
          position < disk.getFileSize(path);
          position += SimulatedDisk.SECTOR_BYTES) {
        disk.flipBit(path, Byte.SIZE * position);
      }
    }

    writeUncommittedBatches(stalled, leader, 90);
    stalled.getSimulator().getNetwork().heal();

    stalled.runUntil(() -> stalled.getEventCount(damagedId, ReplicationEvent.DAMAGE_REPORTS) > 0);
    stalled.writeBatches(1);
    assertThat(stalled.getLeaderId()).isNotEqualTo(damagedId);
  }

  private static void writeUncommittedBatches(TestCluster target, Replica leader, int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      for (int i = 0; i < 10; i++) {
        target.tryWrite(leader);
      }
      target.runFor(Duration.ofMillis(2));
    }
  }

  private void assertFollowerReadsLogAlone() {
    cluster.isolateNode(followerId);
    assertThat(cluster.readCommittedValues(cluster.getReplica(followerId)))
        .isEqualTo(cluster.getHistory(TestCluster.SHARD).getAcknowledgedValues());
  }

  @Test
  void shouldRepairSegmentWhoseStartPeersHaveDeleted() {
    damageObsoleteStartOfLeaderSegment();
    cluster
        .getHost(leaderId)
        .getDisk()
        .flipBit(cluster.listFiles(leaderId, ".index").getFirst(), 0);
    cluster.crashNode(leaderId);
    cluster.getCluster().startNode(leaderId);

    cluster.verifyConvergence();
  }

  @Test
  void shouldCatchUpFromLeaderWhoseObsoleteEntriesAreDamaged() {
    damageObsoleteStartOfLeaderSegment();

    cluster.crashNode(followerId);
    followerDisk.erase();
    cluster.getCluster().startNode(followerId);

    cluster.verifyConvergence();
  }

  /**
   * A restart begins a new segment, so the followers' logs can start inside a segment of the
   * leader.
   */
  private void damageObsoleteStartOfLeaderSegment() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    for (int nodeId : cluster.getFollowerIds()) {
      restartUntilSegmentsDiffer(nodeId);
    }
    long restartOffset = cluster.getReplica(leaderId).getEndOffset();
    cluster.writeBatches(COLD_BATCH_COUNT);
    long damagedOffset = findNextSegmentOffset(leaderId, restartOffset);
    long startOffset =
        Math.max(
            findNextSegmentOffset(followerId, damagedOffset),
            findNextSegmentOffset(otherFollowerId, damagedOffset));
    cluster.getReplica(leaderId).advanceLogStart(startOffset, isCommitted -> {});
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getNode(leaderId).store().openLog(TestCluster.SHARD).getStartOffset())
        .isLessThan(startOffset)
        .isLessThan(listSegmentOffsets(followerId).getFirst())
        .isLessThan(listSegmentOffsets(otherFollowerId).getFirst());
    String path = cluster.listFiles(leaderId, ".segment").getFirst();
    cluster.getHost(leaderId).getDisk().flipBit(path, 8L * Entry.HEADER_BYTES);
  }

  /** The new segment starts at the last checkpoint, which may be a boundary of the leader's too. */
  private void restartUntilSegmentsDiffer(int nodeId) {
    for (int attempt = 0; attempt < 10; attempt++) {
      cluster.runFor(Duration.ofSeconds(1));
      cluster.crashNode(nodeId);
      cluster.getCluster().startNode(nodeId);
      cluster.getCluster().waitUntilHealthy();
      if (!listSegmentOffsets(nodeId).equals(listSegmentOffsets(leaderId))) {
        return;
      }
      cluster.writeBatches(COLD_BATCH_COUNT / 10);
    }
    throw new AssertionError("nodeId=" + nodeId + " still has the leader's segment boundaries");
  }

  private long findNextSegmentOffset(int nodeId, long offset) {
    return listSegmentOffsets(nodeId).stream()
        .filter(baseOffset -> baseOffset > offset)
        .findFirst()
        .orElseThrow();
  }

  private List<Long> listSegmentOffsets(int nodeId) {
    return cluster.getNode(nodeId).store().openLog(TestCluster.SHARD).getSegments().stream()
        .map(SegmentSummary::baseOffset)
        .toList();
  }

  @Test
  void shouldFailReadOfDamagedSegmentWithoutPeers() {
    cluster.writeBatches(COLD_BATCH_COUNT);
    cluster.damageFiles(leaderId, ".segment", 1);
    cluster.getFollowerIds().forEach(cluster::crashNode);
    NavigableMap<Long, Long> values = new TreeMap<>();

    long offset = 0;
    while (offset >= 0) {
      assertThat(offset).isLessThan(cluster.getAcknowledgedCount());
      offset = cluster.readOnce(cluster.getReplica(leaderId), offset, values);
    }

    assertThat(cluster.getHistory(SHARD).getAcknowledgedValues()).containsAllEntriesOf(values);
  }

  @Test
  void shouldStopNodeWhenSyncFails() {
    cluster.getShard().replicas().stream()
        .filter(nodeId -> nodeId != leaderId)
        .forEach(nodeId -> cluster.getHost(nodeId).getDisk().failNextSync());

    assertThatThrownBy(() -> cluster.writeBatches(1)).hasMessageContaining("must stop");
    assertThat(cluster.getAcknowledgedCount()).isZero();
  }
}
