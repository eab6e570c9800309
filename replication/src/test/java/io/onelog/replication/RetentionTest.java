package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.ShardLog;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletion of records and streams, and full disks. */
class RetentionTest {
  private static final Duration SEVERAL_CHECKS = Duration.ofSeconds(20);
  private static final long SHORT_RETENTION_MS = 1000;
  private static final List<Integer> SEPARATE_VOTER_IDS = List.of(3, 4, 5);

  private final TestCluster cluster = new TestCluster(Options.DEFAULT);
  private final int leaderId = cluster.getLeaderId();
  private final List<Integer> nodeIds = cluster.getShard().replicas();

  @Test
  void shouldDeleteExpiredSegmentsOnEveryReplica() {
    cluster.writeBatches(300);

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    for (int nodeId : nodeIds) {
      assertThat(cluster.getReplica(nodeId).getLogStartOffset()).isEqualTo(3000);
      assertThat(cluster.getNode(nodeId).store().openLog(SHARD).getSizeBytes()).isLessThan(1000);
    }
  }

  @Test
  void shouldKeepConfiguredSize() {
    cluster.writeBatches(300);

    configureRetention(StreamConfig.UNLIMITED, 100_000, false);

    assertThat(cluster.getNode(leaderId).store().openLog(SHARD).getSizeBytes())
        .isBetween(100_000L, 140_000L);
  }

  @Test
  void shouldKeepStateAndLogStartAcrossRestartAfterDeletion() {
    cluster.writeBatches(100);
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    nodeIds.forEach(nodeId -> cluster.getHost(nodeId).losePower());
    nodeIds.forEach(cluster.getCluster()::startNode);

    assertThat(cluster.waitForWritableLeader().getLogStartOffset()).isEqualTo(1000);
    assertThat(cluster.getStateMachine(cluster.getLeaderId()).getRecordCount()).isEqualTo(1000);
  }

  @Test
  void shouldStopAtSlowestGroupAndNameIt() {
    cluster.writeBatches(100);
    commitGroupOffset(123);

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(123);
    assertThat(cluster.getNode(leaderId).replication().getRetentionHolds())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("heldBytes")
        .containsExactly(new RetentionHold(SHARD, "group billing", 123, 1000, 0));
    commitGroupOffset(1000);
    cluster.runFor(SEVERAL_CHECKS);
    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(1000);
    assertThat(cluster.getNode(leaderId).replication().getRetentionHolds()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listCommandsThatKeepAllRecords")
  void shouldDeleteNothingOnLeaderThatMissedAcknowledgedCommand(
      Function<StreamConfig, Command> commandFactory) {
    TestCluster separate = new TestCluster(Options.DEFAULT.withSeparateController());
    int staleLeaderId = separate.getLeaderId();
    var controller = separate.getCluster().getMetadataCluster();
    List<Runnable> guardAnswers = new ArrayList<>();
    separate.setRetentionGuard(
        (shardId, offset, callback) -> guardAnswers.add(() -> callback.accept(offset)));
    separate.writeBatches(100);
    StreamConfig config =
        requireNonNull(separate.getCluster().getMetadata().getStream(SHARD.streamId())).config();
    StreamConfig expiring = config.withRetentionMs(SHORT_RETENTION_MS);
    controller.executeCommand(
        staleLeaderId, new Command.UpdateStreamConfig(SHARD.streamId(), config, expiring));
    separate.runUntil(() -> !guardAnswers.isEmpty());

    separate.partitionNode(staleLeaderId, SEPARATE_VOTER_IDS);
    int followerId = separate.getFollowerIds().getFirst();
    assertThat(controller.executeCommand(followerId, commandFactory.apply(expiring)).isOk())
        .isTrue();
    guardAnswers.forEach(separate.getNode(staleLeaderId).getEnvironment().loop()::execute);
    separate.runFor(SEVERAL_CHECKS);

    assertThat(separate.getReplica(followerId).getLogStartOffset()).isZero();
  }

  static List<Function<StreamConfig, Command>> listCommandsThatKeepAllRecords() {
    return List.of(
        _ ->
            new Command.CommitOffsets("billing", -1, Map.of(SHARD, new CommittedOffset(0, -1, ""))),
        config ->
            new Command.UpdateStreamConfig(
                SHARD.streamId(), config, config.withRetentionMs(StreamConfig.UNLIMITED)));
  }

  @Test
  void shouldDeleteNothingIfRetentionIsRaisedWhileGuardIsAsked() {
    List<Runnable> guardAnswers = new ArrayList<>();
    cluster.setRetentionGuard(
        (shardId, offset, callback) -> guardAnswers.add(() -> callback.accept(offset)));
    cluster.writeBatches(100);
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);
    configureRetention(StreamConfig.UNLIMITED, StreamConfig.UNLIMITED, false);

    cluster.getNode(leaderId).getEnvironment().loop().execute(guardAnswers.getLast());
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isZero();
  }

  @Test
  void shouldHoldShardInWhichGroupHasNoOffset() {
    cluster.writeBatches(100);
    ShardId otherShard = new ShardId(SHARD.streamId(), 1);
    executeCommand(
        new Command.CommitOffsets(
            "billing", -1, Map.of(otherShard, new CommittedOffset(0, -1, ""))));

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isZero();
  }

  @Test
  void shouldStopAtGuardAndDeleteNothingWithoutItsAnswer() {
    cluster.writeBatches(100);
    cluster.setRetentionGuard((shardId, offset, callback) -> {});

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);
    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isZero();
    cluster.setRetentionGuard((shardId, offset, callback) -> callback.accept(Math.min(offset, 77)));
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(77);
    assertThat(cluster.getNode(leaderId).replication().getRetentionHolds())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("heldBytes")
        .containsExactly(new RetentionHold(SHARD, RetentionHold.SESSIONS, 77, 1000, 0));
  }

  @Test
  void shouldCountUnreadRecordsWhenTheirDeletionIsAllowed() {
    cluster.writeBatches(100);
    commitGroupOffset(123);

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, true);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(1000);
    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.UNREAD_RECORDS_DELETED))
        .isEqualTo(877);
  }

  @Test
  void shouldNameEveryHolderWithItsBytes() {
    cluster.writeBatches(100);
    commitGroupOffset(123);
    cluster.setRetentionGuard(
        new RetentionGuard() {
          @Override
          public void limitLogStart(ShardId shardId, long offset, LongConsumer callback) {
            callback.accept(Math.min(offset, 500));
          }

          @Override
          public List<RetentionGuard.Reader> listReaders(ShardId shardId) {
            return List.of(new RetentionGuard.Reader("charger", 500));
          }
        });
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    assertThat(cluster.getNode(leaderId).replication().getRetentionHolds())
        .allMatch(hold -> hold.heldBytes() > 0)
        .map(RetentionHold::holder)
        .containsExactly("group billing", "client charger");

    configureStream(config -> config.withMaxUnreadMs(SHORT_RETENTION_MS));
    assertThat(listUnreadDeletions())
        .containsExactly(
            new UnreadRecords("group billing", SHARD.streamId(), 877),
            new UnreadRecords("client charger", SHARD.streamId(), 500));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCountUnreadRecordsIfLeaderCrashesAsTheirDeletionTakesEffect(boolean isExplicit) {
    cluster.writeBatches(100);
    commitGroupOffset(123);
    if (isExplicit) {
      cluster.getReplica(leaderId).advanceLogStart(1000, _ -> {});
    } else {
      StreamConfig config =
          requireNonNull(cluster.getCluster().getMetadata().getStream(SHARD.streamId())).config();
      executeCommand(
          new Command.UpdateStreamConfig(
              SHARD.streamId(),
              config,
              config.withRetentionMs(SHORT_RETENTION_MS).withMaxUnreadMs(SHORT_RETENTION_MS)));
    }
    cluster.runUntil(() -> cluster.getReplica(leaderId).getLogStartOffset() > 0);
    cluster.getHost(leaderId).losePower();
    cluster.runFor(SEVERAL_CHECKS);

    Replica leader = cluster.waitForWritableLeader();
    assertThat(leader.getLogStartOffset()).isEqualTo(1000);
    assertThat(leader.isStateCurrent()).isTrue();
    assertThat(listUnreadDeletions())
        .containsExactly(new UnreadRecords("group billing", SHARD.streamId(), 877));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCountRecordsDeletedWithoutControllerIfLeaderCrashes(boolean needsSnapshot) {
    TestCluster separate = new TestCluster(Options.DEFAULT.withSeparateController());
    int firstLeaderId = separate.getLeaderId();
    List<Integer> replicaIds = separate.getShard().replicas();
    separate.writeBatches(100);
    separate
        .getCluster()
        .getMetadataCluster()
        .executeCommand(
            firstLeaderId,
            new Command.CommitOffsets(
                "billing", -1, Map.of(SHARD, new CommittedOffset(123, -1, ""))));
    separate.runFor(SEVERAL_CHECKS);
    replicaIds.forEach(nodeId -> separate.partitionNode(nodeId, SEPARATE_VOTER_IDS));
    separate.runFor(SEVERAL_CHECKS);

    for (long offset : List.of(200L, 700L)) {
      separate.getReplica(firstLeaderId).advanceLogStart(offset, _ -> {});
      separate.runUntil(() -> separate.getReplica(firstLeaderId).getLogStartOffset() == offset);
    }
    ShardLog log = separate.getNode(firstLeaderId).store().openLog(SHARD);
    long deletionIndex = log.getLastIndex();
    separate.runUntil(
        () -> {
          separate.tryWrite(separate.getReplica(firstLeaderId));
          return !needsSnapshot || log.getSnapshotIndex() > deletionIndex;
        });
    separate.runFor(SEVERAL_CHECKS);
    replicaIds.forEach(separate::crashNode);
    replicaIds.forEach(separate.getCluster()::startNode);
    separate.getSimulator().getNetwork().heal();
    separate.waitForWritableLeader().advanceLogStart(1000, _ -> {});
    separate.runFor(SEVERAL_CHECKS);

    assertThat(
            separate
                .getCluster()
                .getMetadata()
                .getReaders()
                .listUnreadRecords(UnreadTotal.Cause.RECORDS_DELETED))
        .containsExactly(new UnreadRecords("group billing", SHARD.streamId(), 877));
  }

  @Test
  void shouldCountRecordsThatSessionsHaveNotRead() {
    cluster.writeBatches(100);
    cluster.setRetentionGuard((_, offset, callback) -> callback.accept(Math.min(offset, 77)));

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, true);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(1000);
    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.UNREAD_RECORDS_DELETED))
        .isEqualTo(923);
  }

  @Test
  void shouldCountUnreadRecordsOfReleasedGroup() {
    cluster.writeBatches(100);
    commitGroupOffset(123);
    executeCommand(new Command.ReleaseGroup("billing", null));
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(1000);
    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.UNREAD_RECORDS_DELETED))
        .isEqualTo(877);
  }

  @Test
  void shouldCountUnreadRecordsOfOverlappingExplicitDeletionsOnce() {
    cluster.writeBatches(100);
    commitGroupOffset(123);
    cluster.getReplica(leaderId).advanceLogStart(200, _ -> {});
    cluster.getReplica(leaderId).advanceLogStart(300, _ -> {});
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.UNREAD_RECORDS_DELETED))
        .isEqualTo(177);
    assertThat(listUnreadDeletions())
        .containsExactly(new UnreadRecords("group billing", SHARD.streamId(), 177));
  }

  @Test
  void shouldHoldOnlyUpToUnreadSizeLimitEvenWithoutGuardAnswer() {
    cluster.writeBatches(300);
    commitGroupOffset(0);
    cluster.setRetentionGuard((shardId, offset, callback) -> {});
    configureStream(
        config -> config.withRetentionMs(SHORT_RETENTION_MS).withMaxUnreadBytes(100_000));

    assertThat(cluster.getNode(leaderId).store().openLog(SHARD).getSizeBytes())
        .isBetween(100_000L, 140_000L);
  }

  @Test
  void shouldRefuseWritesOnFullDisksAndRecoverThroughRetention() {
    cluster.writeBatches(400);
    for (int nodeId : nodeIds) {
      SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + 48 * 1024);
    }
    cluster.runFor(SEVERAL_CHECKS);
    Replica leader = cluster.getReplica(leaderId);
    assertThat(leader.isWritable()).isFalse();
    assertThat(cluster.readCommittedValues(leader)).hasSize(4000);

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);

    cluster.writeBatches(10);
    cluster.verifyConvergence();
  }

  @Test
  void shouldDeleteSegmentsThatFollowerSlowerThanIngestLacks() {
    configureRetention(StreamConfig.UNLIMITED, 100_000, false);
    SimulatedDisk slowDisk = cluster.getHost(cluster.getFollowerIds().getFirst()).getDisk();
    slowDisk.setLatency(Duration.ofMillis(300), Duration.ofMillis(300));
    ShardLog log = cluster.getNode(leaderId).store().openLog(SHARD);

    long maxSizeBytes = 0;
    for (int step = 0; step < 1200; step++) {
      cluster.writeBatches(10);
      cluster.runFor(Duration.ofMillis(100));
      maxSizeBytes = Math.max(maxSizeBytes, log.getSizeBytes());
    }

    assertThat(maxSizeBytes).isLessThan(6_000_000);
    slowDisk.setLatency(Duration.ofMillis(1), Duration.ofMillis(1));
    cluster.verifyConvergence();
  }

  @Test
  void shouldResumeWritesIfMemberDiesWhileDisksAreFull() {
    List<Integer> survivorIds = releaseGroupAfterDeathOnFullDisks(10);

    assertThat(survivorIds).anyMatch(nodeId -> cluster.getReplica(nodeId).isWritable());
  }

  @Test
  void shouldResumeWritesIfBacklogOfFullFollowerExceedsItsReserve() {
    List<Integer> survivorIds = releaseGroupAfterDeathOnFullDisks(200);

    assertThat(survivorIds).allMatch(nodeId -> cluster.getReplica(nodeId).isStateCurrent());
    assertThat(survivorIds)
        .allMatch(nodeId -> cluster.getNode(nodeId).store().getWriteCapacity().admitsWrite(true));
    assertThat(survivorIds).anyMatch(nodeId -> cluster.getReplica(nodeId).isWritable());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepWalSpaceForRetentionWhileCheckpointAwaitsDiskSpace(boolean isLeaderFull) {
    fillWalWithRemovals(isLeaderFull);

    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(nodeIds).anyMatch(nodeId -> cluster.getReplica(nodeId).isWritable());
  }

  /** A log-start entry that deletes nothing stands for the entry that removes a session. */
  private void fillWalWithRemovals(boolean isLeaderFull) {
    cluster.writeBatches(1000);
    for (int nodeId : isLeaderFull ? nodeIds : cluster.getFollowerIds()) {
      SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
      disk.setCapacityBytes(disk.getUsedBytes());
    }
    cluster.runFor(SEVERAL_CHECKS);
    Replica leader = cluster.getReplica(leaderId);
    assertThat(leader.isAvailableForRemovals()).isTrue();
    for (int count = 0; count < 1000 && leader.isAvailableForRemovals(); count++) {
      leader.advanceLogStart(0, _ -> {});
      cluster.runFor(Duration.ofMillis(300));
    }
  }

  @Test
  void shouldMoveLeadershipAwayFromOnlyFullDisk() {
    cluster.writeBatches(10);
    SimulatedDisk disk = cluster.getHost(leaderId).getDisk();

    disk.setCapacityBytes(disk.getUsedBytes() + 48 * 1024);
    cluster.runUntil(() -> cluster.getLeaderId() != leaderId);
    cluster.writeBatches(100);
    disk.setCapacityBytes(Long.MAX_VALUE);

    cluster.verifyConvergence();
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(1100);
  }

  @Test
  void shouldDeleteStreamAlsoOnNodeThatWasDown() {
    cluster.writeBatches(200);
    int followerId = cluster.getFollowerIds().getFirst();
    HashingStateMachine stateMachine = cluster.getStateMachine(leaderId);
    cluster.crashNode(followerId);
    cluster.tryWrite(cluster.getReplica(leaderId));

    executeCommand(new Command.DeleteStream(SHARD.streamId()));
    cluster.getCluster().startNode(followerId);
    cluster.runFor(SEVERAL_CHECKS);

    assertThat(stateMachine.isClosed()).isTrue();
    for (int nodeId : nodeIds) {
      assertThat(cluster.getNode(nodeId).replication().getReplica(SHARD)).isNull();
      assertThat(cluster.listFiles(nodeId, "")).isEmpty();
    }
  }

  @Test
  void shouldKeepFilesOfDeletedRecordsForTheDelay() {
    cluster.writeBatches(300);

    configureStream(
        config ->
            config
                .withRetentionMs(SHORT_RETENTION_MS)
                .withSegments(config.segments().withDeleteDelayMs(600_000)));

    ShardLog log = cluster.getNode(leaderId).store().openLog(SHARD);
    assertThat(cluster.getReplica(leaderId).getLogStartOffset()).isEqualTo(3000);
    assertThat(log.getStartOffset()).isZero();
    cluster.runFor(Duration.ofMinutes(21));
    assertThat(log.getStartOffset()).isEqualTo(3000);
  }

  @Test
  void shouldCloseSegmentAfterItsTimeOnEveryReplica() {
    configureStream(config -> config.withSegments(config.segments().withMaxOpenMs(60_000)));
    cluster.writeBatches(1);
    cluster.runFor(Duration.ofSeconds(30));
    cluster.writeBatches(1);
    cluster.runFor(Duration.ofSeconds(45));

    cluster.writeBatches(1);
    cluster.runFor(SEVERAL_CHECKS);

    for (int nodeId : nodeIds) {
      assertThat(cluster.getReplica(nodeId).getSegments())
          .map(SegmentSummary::endOffset)
          .endsWith(20L, 30L)
          .doesNotContain(10L);
    }
  }

  @Test
  void shouldKeepOtherStreamsWritableWhileStoppedGroupHoldsOne() {
    commitGroupOffset(0);
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);
    cluster.writeBatches(400);
    List<Replica> otherLeaders =
        cluster.getNode(leaderId).replication().getReplicas().stream()
            .filter(
                replica ->
                    replica.getShardId().streamId() > SHARD.streamId() && replica.isWritable())
            .map(Replica.class::cast)
            .toList();
    assertThat(otherLeaders).isNotEmpty();

    for (int nodeId : nodeIds) {
      SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + 48 * 1024);
    }
    cluster.runFor(SEVERAL_CHECKS);
    boolean isWritable = otherLeaders.stream().anyMatch(Replica::isWritable);

    commitGroupOffset(4000);
    cluster.runUntil(() -> otherLeaders.stream().anyMatch(Replica::isWritable));
    expectFailure("stopped-reader-fills-disks", () -> assertThat(isWritable).isTrue());
  }

  /** Returns the leader and a follower that lacks {@code missedBatchCount} entries. */
  private List<Integer> releaseGroupAfterDeathOnFullDisks(int missedBatchCount) {
    commitGroupOffset(0);
    configureRetention(SHORT_RETENTION_MS, StreamConfig.UNLIMITED, false);
    cluster.writeBatches(400);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.runFor(SEVERAL_CHECKS);
    fillDisk(followerIds.getFirst());
    cluster.runFor(SEVERAL_CHECKS);
    cluster.writeBatches(missedBatchCount);
    cluster.runUntil(() -> !cluster.getShard().isr().contains(followerIds.getFirst()));
    fillDisk(leaderId);
    fillDisk(followerIds.getLast());
    cluster.runFor(SEVERAL_CHECKS);
    cluster.crashNode(followerIds.getLast());
    cluster.runFor(SEVERAL_CHECKS);

    executeCommand(new Command.ReleaseGroup("billing", null));
    cluster.runFor(SEVERAL_CHECKS.multipliedBy(3));
    return List.of(leaderId, followerIds.getFirst());
  }

  private void fillDisk(int nodeId) {
    SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + 48 * 1024);
  }

  private void configureRetention(long retentionMs, long retentionBytes, boolean deleteUnread) {
    configureStream(
        config -> new StreamConfig(config.template(), retentionMs, retentionBytes, deleteUnread));
  }

  private void configureStream(UnaryOperator<StreamConfig> change) {
    StreamConfig config =
        requireNonNull(cluster.getCluster().getMetadata().getStream(SHARD.streamId())).config();
    executeCommand(new Command.UpdateStreamConfig(SHARD.streamId(), config, change.apply(config)));
    cluster.runFor(SEVERAL_CHECKS);
  }

  private List<UnreadRecords> listUnreadDeletions() {
    return cluster
        .getCluster()
        .getMetadata()
        .getReaders()
        .listUnreadRecords(UnreadTotal.Cause.RECORDS_DELETED);
  }

  private void commitGroupOffset(long offset) {
    executeCommand(
        new Command.CommitOffsets(
            "billing", -1, Map.of(SHARD, new CommittedOffset(offset, -1, ""))));
  }

  private void executeCommand(Command command) {
    assertThat(cluster.getCluster().getMetadataCluster().executeCommand(leaderId, command).isOk())
        .isTrue();
  }
}
