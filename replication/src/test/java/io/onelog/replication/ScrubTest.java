package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.node.ReplicationService;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.storage.ShardLog;
import io.onelog.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Damage that no client reads is found before another copy is lost. */
class ScrubTest {
  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());

  @Test
  void shouldReplaceDamagedSnapshotsBeforeRestartNeedsThem() {
    List<Integer> nodeIds = damageAllSnapshots();

    cluster.runFor(ReplicationConfig.DEFAULT.scrub().passDelay());
    nodeIds.forEach(cluster::crashNode);
    nodeIds.forEach(cluster.getCluster()::startNode);

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(1000);
    cluster.verifyConvergence();
  }

  /** Each run is shorter than a pass, and together they are several times as long. */
  @Test
  void shouldResumePassAfterRestart() {
    cluster.writeBatches(1500);
    int nodeId = cluster.getFollowerIds().getFirst();
    List<String> paths = cluster.listFiles(nodeId, ".segment");
    cluster.getHost(nodeId).getDisk().flipBit(paths.get(paths.size() * 3 / 4), 0);
    Duration runDuration =
        ReplicationConfig.DEFAULT.timeouts().tickInterval().multipliedBy(paths.size() / 2);

    long scrubbedBytes = 0;
    boolean isFound = false;
    for (int run = 0; run < 20; run++) {
      cluster.crashNode(nodeId);
      cluster.getCluster().startNode(nodeId);
      cluster.runFor(runDuration);
      scrubbedBytes += cluster.getEventCount(nodeId, ReplicationEvent.SCRUB_BYTES);
      isFound |= cluster.getEventCount(nodeId, ReplicationEvent.SCRUB_DAMAGED_READS) > 0;
    }

    assertThat(scrubbedBytes)
        .isGreaterThan(cluster.getNode(nodeId).store().openLog(TestCluster.SHARD).getSizeBytes());
    assertThat(isFound).isTrue();
  }

  @Test
  void shouldReadFasterToCompletePassWithinMaxDuration() {
    Duration maxPassDuration = Duration.ofSeconds(10);
    ReplicationConfig base = ReplicationConfig.SMALL;
    ReplicationConfig config =
        new ReplicationConfig(
            base.groupCommitInterval(),
            base.maxFlushDeferral(),
            base.roundTokenInterval(),
            base.limits(),
            base.timeouts(),
            new ReplicationConfig.Scrub(1, base.scrub().passDelay(), maxPassDuration));
    TestCluster large =
        new TestCluster(
            new Options(Options.DEFAULT.settings(), Options.DEFAULT.storage(), config, true));
    large.writeBatches(1500);
    large.runFor(maxPassDuration);
    int nodeId = large.getFollowerIds().getFirst();
    large.crashNode(nodeId);

    large.getCluster().startNode(nodeId);
    large.runFor(maxPassDuration.plusSeconds(3));

    assertThat(large.getEventCount(nodeId, ReplicationEvent.SCRUB_BYTES))
        .isGreaterThanOrEqualTo(
            large.getNode(nodeId).store().openLog(TestCluster.SHARD).getSizeBytes());
  }

  @Test
  void shouldRepairMissingSegmentsBeforeScrubberReachesThem() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    int nodeId = cluster.getFollowerIds().getFirst();
    deleteSegmentFiles(nodeId);

    cluster.getCluster().startNode(nodeId);
    cluster.runFor(Duration.ofSeconds(3));

    ShardLog log = cluster.getNode(nodeId).store().openLog(TestCluster.SHARD);
    assertThat(cluster.getShard().isIntactIsrMember(nodeId)).isTrue();
    assertThat(
            cluster.listFiles(nodeId, ".segment").stream()
                .mapToLong(cluster.getHost(nodeId).getDisk()::getFileSize)
                .sum())
        .isGreaterThanOrEqualTo(log.getSizeBytes() - Options.DEFAULT.storage().walBytes() / 4);
    cluster.verifyConvergence();
  }

  @Test
  void shouldReportIncompleteReplicaUntilItsSegmentsAreRestored() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    int nodeId = cluster.getFollowerIds().getFirst();
    deleteSegmentFiles(nodeId);

    cluster.getCluster().startNode(nodeId);
    ReplicationService service = cluster.getNode(nodeId).replication();
    cluster.runUntil(() -> service.getReplica(TestCluster.SHARD) != null);

    assertThat(service.listIncompleteShards()).containsExactly(TestCluster.SHARD);
    cluster.runUntil(() -> service.listIncompleteShards().isEmpty());
    assertThat(cluster.getNode(nodeId).store().openLog(TestCluster.SHARD).findMissingSegment(0))
        .isNull();
  }

  @Test
  void shouldResumeRestoreWhenOnlyHolderOfSegmentsReturns() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    int holderId = cluster.getShard().leaderId();
    List<Integer> nodeIds = cluster.getFollowerIds();
    cluster.crashNode(holderId);
    cluster.runFor(Duration.ofSeconds(10));
    for (int nodeId : nodeIds) {
      deleteSegmentFiles(nodeId);
    }

    nodeIds.forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofSeconds(30));

    ReplicationService service = cluster.getNode(nodeIds.getFirst()).replication();
    assertThat(service.listIncompleteShards()).containsExactly(TestCluster.SHARD);
    cluster.getCluster().startNode(holderId);
    cluster.runUntil(() -> service.listIncompleteShards().isEmpty());
    assertThat(
            cluster
                .getNode(nodeIds.getFirst())
                .store()
                .openLog(TestCluster.SHARD)
                .findMissingSegment(0))
        .isNull();
  }

  /** A rolling restart would otherwise wait until retention deletes the segment. */
  @Test
  void shouldNotReportIncompleteReplicaForSegmentThatNoPeerHas() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    List<Integer> nodeIds = cluster.getShard().replicas();
    for (int nodeId : nodeIds) {
      deleteSegmentFiles(nodeId);
    }

    nodeIds.forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(nodeIds)
        .allMatch(id -> cluster.getNode(id).replication().listIncompleteShards().isEmpty());
  }

  @Test
  void shouldRestoreEntriesAfterSpanThatNoPeerHas() throws IOException {
    int holderId = damageOnlyCopyOfSegment();

    List<Long> expectedOffsets = listUnreadableOffsets(holderId);
    assertThat(expectedOffsets).isNotEmpty();
    cluster.crashNode(holderId);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listUnreadableOffsets(cluster.getLeaderId())).isEqualTo(expectedOffsets);
  }

  @Test
  void shouldGiveUpSpanThatNoReplicaCanReadAfterAcceptedLoss() throws IOException {
    damageOnlyCopyOfSegment();
    assertThat(listUnreadableOffsets(cluster.getLeaderId())).isNotEmpty();
    Replica leader = cluster.waitForWritableLeader();
    assertThat(leader.listUnreadableSpans()).hasSize(1);

    leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
    cluster.runFor(Duration.ofMinutes(1));

    verifyAllReplicasAreReadable();
    int erasedId = cluster.getFollowerIds().getFirst();
    cluster.getShard().replicas().forEach(cluster::crashNode);
    cluster.getHost(erasedId).getDisk().erase();
    cluster.getShard().replicas().forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofMinutes(1));
    cluster.writeBatches(1);
    assertThat(cluster.getShard().replicas()).allMatch(cluster.getShard()::isIntactIsrMember);
    verifyAllReplicasAreReadable();
  }

  /** The later leader gets the placeholders by a repair, and needs a snapshot after them too. */
  @Test
  void shouldRebuildReplicaFromLaterLeaderAfterAcceptedLoss() {
    ReplicationConfig withoutSnapshots =
        ReplicationConfig.SMALL.withLimits(
            new ReplicationConfig.Limits(
                8 << 10, 64 << 10, 32 << 10, 8, 8 << 10, 2 << 10, 2, 1 << 30));
    TestCluster idle =
        new TestCluster(
            new Options(
                Options.DEFAULT.settings(), Options.DEFAULT.storage(), withoutSnapshots, true));
    idle.writeBatches(1500);
    idle.runFor(Duration.ofSeconds(3));
    idle.getShard().replicas().forEach(id -> idle.damageFiles(id, ".segment", 1));
    Replica leader = idle.waitForWritableLeader();
    readAllBatches(idle, leader);
    assertThat(leader.listUnreadableSpans()).isNotEmpty();
    leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
    idle.runFor(Duration.ofSeconds(10));
    idle.getFollowerIds().forEach(id -> readAllBatches(idle, idle.getReplica(id)));
    idle.runFor(Duration.ofSeconds(3));

    int erasedId = idle.getLeaderId();
    idle.crashNode(erasedId);
    idle.getHost(erasedId).getDisk().erase();
    idle.getCluster().startNode(erasedId);
    idle.runFor(Duration.ofMinutes(1));

    assertThat(idle.getShard().replicas()).allMatch(idle.getShard()::isIntactIsrMember);
    assertThat(idle.getReplica(erasedId).isStateCurrent()).isTrue();
  }

  @Test
  void shouldNotGiveUpSpanThatUnnamedDeadReplicaHolds() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    int holderId = cluster.getFollowerIds().getFirst();
    cluster.crashNode(holderId);
    cluster.runFor(Duration.ofSeconds(10));
    for (int nodeId : cluster.getShard().isr()) {
      cluster.damageFiles(nodeId, ".segment", Integer.MAX_VALUE);
    }
    int followerId = cluster.getFollowerIds().getLast();
    cluster.getHost(followerId).getDisk().failReads((path, _) -> path.endsWith(".segment"));
    List<Long> damagedOffsets = listUnreadableOffsets(cluster.getLeaderId());
    assertThat(damagedOffsets).isNotEmpty();
    Replica leader = cluster.waitForWritableLeader();

    leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(listUnreadableOffsets(cluster.getLeaderId())).isNotEmpty();
    cluster.getHost(followerId).getDisk().failReads((_, _) -> false);
    cluster.getCluster().startNode(holderId);
    cluster.runFor(Duration.ofMinutes(1));
    verifyAllReplicasAreReadable();
    cluster.verifyConvergence();
    for (long offset : damagedOffsets) {
      TreeMap<Long, Long> values = new TreeMap<>();
      cluster.readOnce(cluster.waitForWritableLeader(), offset, values);
      assertThat(values).containsKey(offset);
    }
  }

  private static void readAllBatches(TestCluster source, Replica replica) {
    for (long offset = 0; offset < replica.getCommitOffset(); offset += 10) {
      source.readOnce(replica, offset, new TreeMap<>());
    }
  }

  private void verifyAllReplicasAreReadable() {
    for (int nodeId : cluster.getShard().replicas()) {
      assertThat(cluster.getReplica(nodeId).listUnreadableSpans()).isEmpty();
      assertThat(listUnreadableOffsets(nodeId)).isEmpty();
    }
  }

  /** Returns the id of the only node that keeps its segment files, one of which is damaged. */
  private int damageOnlyCopyOfSegment() throws IOException {
    cluster.writeBatches(1500);
    cluster.runFor(Duration.ofSeconds(3));
    int holderId = cluster.getLeaderId();
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.crashNode(holderId);
    cluster.damageFiles(holderId, ".segment", 1);
    for (int nodeId : followerIds) {
      deleteSegmentFiles(nodeId);
    }
    cluster.getShard().replicas().forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofMinutes(1));
    return holderId;
  }

  /** Returns the base offsets of the batches that {@code nodeId} can neither read nor repair. */
  private List<Long> listUnreadableOffsets(int nodeId) {
    Replica replica = cluster.getReplica(nodeId);
    return LongStream.iterate(
            0, offset -> offset < replica.getCommitOffset(), offset -> offset + 10)
        .filter(offset -> cluster.readOnce(replica, offset, new TreeMap<>()) < 0)
        .boxed()
        .toList();
  }

  /** Leaves the node stopped. */
  private void deleteSegmentFiles(int nodeId) throws IOException {
    cluster.crashNode(nodeId);
    SimulatedProcess process = cluster.getHost(nodeId).startProcess();
    for (String path : cluster.listFiles(nodeId, ".segment")) {
      process.getFileSystem().delete(path);
    }
    process.crash();
  }

  /** Returns the node ids of the replicas. */
  private List<Integer> damageAllSnapshots() {
    cluster.writeBatches(100);
    cluster.waitForWritableLeader().advanceLogStart(900, _ -> {});
    cluster.runFor(Duration.ofSeconds(15));
    List<Integer> nodeIds = cluster.getShard().replicas();
    nodeIds.forEach(nodeId -> cluster.damageFiles(nodeId, ".snapshot", Integer.MAX_VALUE));
    return nodeIds;
  }
}
