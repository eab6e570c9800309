package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections in which a follower has lost commits that only the previous leader still holds. */
class LostCommitTest {
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(3);
  private static final int SPARE_NODE_ID = 6;
  private static final List<Integer> TARGET_NODE_IDS = List.of(6, 7, 8);

  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
  private final int holderId = cluster.getLeaderId();
  private final int damagedId = cluster.getFollowerIds().getFirst();
  private final int laggingId = cluster.getFollowerIds().getLast();
  private final SimulatedDisk damagedDisk = cluster.getHost(damagedId).getDisk();

  @Test
  void shouldRefuseToGiveUpRunningNode() {
    assertThat(acceptLossOfHolder().status()).isEqualTo(CommandResult.Status.UNSAFE);
  }

  @Test
  void shouldElectLongestRemainingLogAndKeepEntriesOfReturningHolder() {
    continueWithoutHolder(cluster::crashNode);

    for (int bootCount = 0; bootCount < 2; bootCount++) {
      cluster.getCluster().startNode(holderId);
      cluster.runFor(SETTLE_DURATION);
      assertThat(cluster.getNode(holderId).store().openLog(SHARD).getCommitOffset()).isEqualTo(30);
      assertThat(
              cluster
                  .getCluster()
                  .getMetadataCluster()
                  .getNode(laggingId)
                  .getClient()
                  .getDiskStatus()
                  .divergedNodeIds())
          .containsExactly(holderId);
      cluster.crashNode(holderId);
    }
  }

  @Test
  void shouldWaitForEveryRemainingReplicaWithCommitQuorumOfThree() {
    TestCluster strict = new TestCluster(TestCluster.createOptions(3).withSeparateController());
    int lostId = strict.getLeaderId();
    int erasedId = strict.getFollowerIds().getFirst();
    int stoppedId = strict.getFollowerIds().getLast();
    strict.writeBatches(1);
    strict.crashNode(stoppedId);
    strict.runFor(SETTLE_DURATION);
    List.of(lostId, erasedId).forEach(strict::crashNode);
    strict.getHost(erasedId).getDisk().erase();
    strict.getCluster().startNode(erasedId);
    strict.runFor(SETTLE_DURATION);

    strict
        .getCluster()
        .getMetadataCluster()
        .executeCommand(erasedId, new Command.AcceptDataLoss(List.of(lostId)));
    strict.runFor(SETTLE_DURATION);
    assertThat(strict.getShard().hasLeader()).isFalse();
    strict.getCluster().startNode(stoppedId);

    assertThat(strict.waitForWritableLeader().getEndOffset()).isEqualTo(10);
  }

  @Test
  void shouldAcceptWritesAfterLossIfOldEntryOfOnlySurvivorIsDamaged() {
    List<Integer> lostIds = cluster.getFollowerIds();
    cluster.writeBatches(1500);
    cluster.runFor(SETTLE_DURATION);
    lostIds.forEach(cluster::crashNode);
    lostIds.forEach(nodeId -> cluster.getHost(nodeId).getDisk().erase());
    cluster.damageFiles(holderId, ".segment", 1);
    lostIds.forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION);

    executeCommand(new Command.AcceptLastCopyDamage(lostIds));
    cluster.runFor(Duration.ofMinutes(1));

    Replica leader = cluster.getCluster().findLeader(SHARD);
    assertThat(leader != null && leader.isWritable()).isTrue();
  }

  /** No identity file has recorded the last commit, so only the holder's vote protects it. */
  @Test
  void shouldWaitForVoteOfMemberThatIsStarting() {
    cluster.runFor(SETTLE_DURATION);
    cluster.crashNode(laggingId);
    cluster.runFor(SETTLE_DURATION);
    SimulatedDisk.Image copy = damagedDisk.copyImage();
    cluster.writeBatches(1);
    List.of(holderId, damagedId).forEach(cluster::crashNode);
    damagedDisk.restoreImage(copy);
    cluster.runFor(SETTLE_DURATION);
    cluster.getHost(holderId).getDisk().setLatency(Duration.ofMillis(600), Duration.ofMillis(600));

    List.of(holderId, damagedId, laggingId).forEach(cluster.getCluster()::startNode);
    cluster.runFor(Duration.ofMillis(100));
    cluster.getHost(holderId).getDisk().setLatency(Duration.ZERO, Duration.ofMillis(1));

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(10);
    cluster.verifyConvergence();
  }

  /**
   * The disk equals one whose last write was torn, and the survivor has heard its node until the
   * end.
   */
  @Test
  void shouldContinueWithoutCommitWhoseOnlyRunningHolderHasLostItsSync() {
    cluster.runFor(SETTLE_DURATION);
    cluster.blockLink(holderId, laggingId);
    SimulatedDisk.Image copy = damagedDisk.copyImage();
    cluster.writeBatches(1);
    List.of(holderId, damagedId).forEach(cluster::crashNode);
    damagedDisk.restoreImage(copy);
    cluster.getHistory(SHARD).acceptLoss();

    cluster.getCluster().startNode(damagedId);
    cluster.runFor(SETTLE_DURATION.multipliedBy(4));

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isZero();
    assertThat(cluster.tryWrite(cluster.waitForWritableLeader())).isTrue();
  }

  @Test
  void shouldKeepCommitDespiteLostSyncWithCommitQuorumOfThree() {
    TestCluster strict = new TestCluster(TestCluster.createOptions(3).withSeparateController());
    int leaderId = strict.getLeaderId();
    int faultyId = strict.getFollowerIds().getFirst();
    strict.runFor(SETTLE_DURATION);
    SimulatedDisk.Image copy = strict.getHost(faultyId).getDisk().copyImage();
    strict.writeBatches(1);
    List.of(leaderId, faultyId).forEach(strict::crashNode);
    strict.getHost(faultyId).getDisk().restoreImage(copy);

    strict.getCluster().startNode(faultyId);

    assertThat(strict.waitForWritableLeader().getEndOffset()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepEntriesOfHolderWhoseReplicaHasMovedAway(boolean isHolderRunning) {
    continueWithoutHolder(
        isHolderRunning
            ? nodeId ->
                cluster.partitionNode(
                    nodeId,
                    IntStream.rangeClosed(0, SPARE_NODE_ID)
                        .filter(id -> id != nodeId)
                        .boxed()
                        .toList())
            : cluster::crashNode);
    drainHolder();

    if (isHolderRunning) {
      cluster.getSimulator().getNetwork().heal();
    } else {
      cluster.getCluster().startNode(holderId);
    }
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));

    assertThat(cluster.getNode(holderId).store().openLog(SHARD).getCommitOffset()).isEqualTo(30);
    assertThat(listDivergedNodeIds()).containsExactly(holderId);
  }

  @Test
  void shouldDeleteMovedLogFromBeforeLossIfLeaderHasCommittedAllItsEntries() {
    cluster.writeBatches(1);
    cluster.runFor(SETTLE_DURATION);
    List.of(holderId, damagedId).forEach(cluster::crashNode);
    damagedDisk.erase();
    cluster.getCluster().startNode(damagedId);
    cluster.runFor(SETTLE_DURATION);
    assertThat(acceptLossOfHolder()).isEqualTo(CommandResult.OK);
    assertThat(cluster.waitForWritableLeader().getLeaderEpoch())
        .isGreaterThan(ShardInfo.LOSS_EPOCH_STEP);
    drainHolder();

    cluster.getCluster().startNode(holderId);
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));

    assertThat(cluster.getNode(holderId).store().getShardIds()).isEmpty();
    assertThat(listDivergedNodeIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void shouldNotElectEmptyReplicaAfterControllerHasLostMove(int absentTargetCount) {
    List<Integer> sourceIds = cluster.getShard().replicas();
    List<Integer> absentIds = TARGET_NODE_IDS.subList(0, absentTargetCount);
    startTargetNodes();

    rollBackController(this::moveShardToTargetNodes, absentIds);

    assertThat(cluster.getShard().hasLeader()).isEqualTo(absentTargetCount < 2);
    absentIds.forEach(cluster.getCluster()::startNode);
    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(10);
    cluster.runUntil(() -> cluster.getShard().replicas().equals(sourceIds));
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));

    cluster.verifyConvergence();
    assertThat(listDivergedNodeIds()).isEmpty();
    for (int nodeId : TARGET_NODE_IDS) {
      assertThat(cluster.getNode(nodeId).store().getShardIds()).doesNotContain(SHARD);
    }
  }

  @Test
  void shouldRemoveTemporaryReplicasWhileAssignedReplicaIsAbsent() {
    List<Integer> replicaIds = cluster.getShard().replicas();
    startTargetNodes();

    rollBackController(() -> {}, List.of(laggingId));

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(10);
    assertThat(cluster.getShard().replicas()).isEqualTo(replicaIds);
  }

  @Test
  void shouldKeepLogsOfStreamWhoseCreationIsLost() {
    List<ShardId> shardIds = new ArrayList<>();
    startTargetNodes();
    rollBackController(
        () -> {
          CommandResult result =
              executeCommand(
                  new Command.CreateStream(
                      "lost",
                      1,
                      StreamConfig.createDefault("lost"),
                      false,
                      List.of(TARGET_NODE_IDS)));
          shardIds.add(new ShardId((int) result.value(), 0));
        },
        List.of());

    assertThat(cluster.getShard().leaderEpoch()).isGreaterThan(ShardInfo.LOSS_EPOCH_STEP);
    for (int nodeId : TARGET_NODE_IDS) {
      assertThat(cluster.getNode(nodeId).store().getShardIds()).isEqualTo(shardIds);
      assertThat(cluster.getNode(nodeId).store().openLog(shardIds.getFirst()).getLastIndex())
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepLogOfLostShardApartFromShardThatIsAddedAgain(boolean isOnSameNodes) {
    List<Integer> replicaIds = isOnSameNodes ? TARGET_NODE_IDS : cluster.getShard().replicas();
    List<Integer> otherIds = isOnSameNodes ? cluster.getShard().replicas() : TARGET_NODE_IDS;
    ShardId addedId = rollBackShardAddition();
    cluster.getHistory(addedId).acceptLoss();

    executeCommand(new Command.AddShards("grown", 2, false, List.of(replicaIds)));
    cluster.runFor(SETTLE_DURATION);
    assertThat(cluster.getCluster().findLeader(addedId).getEndOffset()).isZero();
    executeCommand(new Command.MoveShard(addedId, otherIds));
    cluster.runFor(SETTLE_DURATION.multipliedBy(10));

    assertThat(listDivergedNodeIds()).isEmpty();
    assertThat(cluster.getCluster().findLeader(addedId).getEndOffset()).isZero();
    assertThat(cluster.getCluster().findLeader(addedId).isWritable()).isTrue();
    for (int nodeId : TARGET_NODE_IDS) {
      assertThat(cluster.getNode(nodeId).store().openLog(addedId).getEndOffset()).isPositive();
    }
    for (int nodeId : replicaIds) {
      assertThat(cluster.getNode(nodeId).store().getShardIds())
          .allMatch(id -> id.equals(id.withoutLogGeneration()));
    }
  }

  @Test
  void shouldNotIsolateHoldersThatWereDeadWhenShardWasAddedAgain() {
    List<Integer> sourceIds = cluster.getShard().replicas();
    cluster.getHistory(rollBackShardAddition()).acceptLoss();
    TARGET_NODE_IDS.forEach(cluster::crashNode);
    cluster.runFor(SETTLE_DURATION);
    executeCommand(new Command.AddShards("grown", 2, false, List.of(sourceIds)));
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));

    TARGET_NODE_IDS.forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION.multipliedBy(10));

    assertThat(listDivergedNodeIds()).isEmpty();
  }

  @Test
  void shouldKeepVoteOfRestoredVoterAtItsNextRestart() {
    SimulatedMetadataCluster metadata = cluster.getCluster().getMetadataCluster();
    int nodeId = metadata.getLatestMetadata().getMembership().voters().voterIds().getFirst();
    Runnable restartVoter =
        () -> {
          cluster.crashNode(nodeId);
          metadata.startNode(ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.CONTROLLER));
          cluster.runFor(SETTLE_DURATION.multipliedBy(3));
        };
    startTargetNodes();
    rollBackController(() -> IntStream.range(0, 2).forEach(_ -> restartVoter.run()), List.of());

    restartVoter.run();

    assertThat(metadata.getNode(nodeId).getClient().isControllerReachable()).isTrue();
    assertThat(
            metadata
                .getNode(nodeId)
                .getEnvironment()
                .metrics()
                .counter("onelog.metadata.disk.replacements")
                .count())
        .isZero();
  }

  /** Probes have told the full follower a log start beyond its own end. */
  @Test
  void shouldServeNewRecordsAfterLossLeavesOnlyFollowerBehindLogStart() {
    List<Integer> lostIds = List.of(holderId, damagedId);
    SimulatedDisk fullDisk = cluster.getHost(laggingId).getDisk();
    cluster.writeBatches(10);
    fullDisk.setCapacityBytes(fullDisk.getUsedBytes() + 48 * 1024);
    cluster.runFor(SETTLE_DURATION);
    cluster.writeBatches(50);
    cluster.getReplica(holderId).advanceLogStart(500, _ -> {});
    cluster.runFor(SETTLE_DURATION);
    lostIds.forEach(cluster::crashNode);
    fullDisk.setCapacityBytes(Long.MAX_VALUE);
    damagedDisk.erase();
    cluster.getCluster().startNode(damagedId);
    cluster.runFor(SETTLE_DURATION);
    cluster.getHistory(SHARD).forgetRecords();

    assertThat(acceptLossOfHolder()).isEqualTo(CommandResult.OK);
    Replica leader = cluster.waitForWritableLeader();
    long firstNewOffset = leader.getEndOffset();
    cluster.writeBatches(1);

    assertThat(leader.getLogStartOffset()).isLessThanOrEqualTo(firstNewOffset);
  }

  @Test
  void shouldNotElectEmptyReplicaAfterControllerHasLostTargetNodes() {
    rollBackController(
        () -> {
          startTargetNodes();
          moveShardToTargetNodes();
        },
        List.of());

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(10);
    assertThat(listDivergedNodeIds()).isEmpty();
  }

  @Test
  void shouldKeepLogsOfForgottenNodesThatStartLast() {
    rollBackController(
        () -> {
          startTargetNodes();
          moveShardToTargetNodes();
          cluster.getHistory(SHARD).acceptLoss();
        },
        TARGET_NODE_IDS);

    TARGET_NODE_IDS.forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));

    SimulatedMetadataCluster metadata = cluster.getCluster().getMetadataCluster();
    for (int nodeId : TARGET_NODE_IDS) {
      assertThat(metadata.getNode(nodeId).getClient().getDiskStatus().divergedNodeIds())
          .containsExactly(nodeId);
      assertThat(cluster.getNode(nodeId).store().openLog(SHARD).getCommitOffset()).isEqualTo(10);
    }
  }

  /** Returns the shard whose log only the target nodes hold. */
  private ShardId rollBackShardAddition() {
    StreamConfig config = StreamConfig.createDefault("grown").withTemplate(TopicTemplate.NONE);
    long streamId =
        executeCommand(new Command.CreateStream("grown", 1, config, false, List.of())).value();
    ShardId addedId = new ShardId((int) streamId, 1);
    startTargetNodes();
    rollBackController(
        () -> {
          executeCommand(new Command.AddShards("grown", 2, false, List.of(TARGET_NODE_IDS)));
          cluster.runFor(SETTLE_DURATION);
          assertThat(cluster.tryWrite(cluster.getCluster().findLeader(addedId))).isTrue();
        },
        List.of());
    return addedId;
  }

  private void startTargetNodes() {
    executeCommand(new Command.SetBalancing(false));
    TARGET_NODE_IDS.forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION);
  }

  private void moveShardToTargetNodes() {
    executeCommand(new Command.MoveShard(SHARD, TARGET_NODE_IDS));
    cluster.runUntil(() -> cluster.getShard().replicas().equals(TARGET_NODE_IDS));
    cluster.runFor(SETTLE_DURATION);
  }

  /**
   * Restarts all nodes but {@code absentIds}, with the voters' disks from before {@code change}.
   */
  private void rollBackController(Runnable change, List<Integer> absentIds) {
    SimulatedMetadataCluster metadata = cluster.getCluster().getMetadataCluster();
    List<Integer> voterIds = metadata.getLatestMetadata().getMembership().voters().voterIds();
    List<Integer> storageIds = new ArrayList<>(cluster.getShard().replicas());
    storageIds.addAll(TARGET_NODE_IDS);
    cluster.writeBatches(1);
    cluster.runFor(SETTLE_DURATION);
    List<SimulatedDisk.Image> copies =
        voterIds.stream().map(id -> cluster.getHost(id).getDisk().copyImage()).toList();
    int entryCount = metadata.getConsensus().getEntryCount();
    change.run();
    cluster.runFor(SETTLE_DURATION);
    List.of(voterIds, storageIds).forEach(ids -> ids.forEach(cluster::crashNode));
    metadata.getConsensus().rollBackLogs(entryCount);
    for (int nodeId : voterIds) {
      cluster.getHost(nodeId).getDisk().restoreImage(copies.get(voterIds.indexOf(nodeId)));
      metadata.startNode(ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.CONTROLLER));
    }
    storageIds.removeAll(absentIds);
    storageIds.forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION);

    metadata.getNode(voterIds.getFirst()).getClient().stopWaitingFor(voterIds);
    cluster.runUntil(() -> metadata.getNode(holderId).getClient().isControllerReachable());
    cluster.runFor(SETTLE_DURATION.multipliedBy(3));
  }

  private CommandResult executeCommand(Command command) {
    CommandResult result =
        cluster.getCluster().getMetadataCluster().executeCommand(holderId, command);
    assertThat(result.isOk()).isTrue();
    return result;
  }

  private List<Integer> listDivergedNodeIds() {
    SimulatedMetadataCluster metadata = cluster.getCluster().getMetadataCluster();
    return metadata.getNode(holderId).getClient().getDiskStatus().divergedNodeIds();
  }

  private void drainHolder() {
    cluster.getCluster().startNode(SPARE_NODE_ID);
    cluster.runFor(SETTLE_DURATION);
    cluster
        .getCluster()
        .getMetadataCluster()
        .executeCommand(laggingId, new Command.SetDraining(holderId, true));
    cluster.runUntil(() -> !cluster.getShard().replicas().contains(holderId));
  }

  private void continueWithoutHolder(IntConsumer holderFault) {
    cluster.writeBatches(1);
    cluster.runFor(SETTLE_DURATION);
    cluster.crashNode(laggingId);
    cluster.writeBatches(2);
    cluster.runFor(SETTLE_DURATION);
    holderFault.accept(holderId);
    cluster.crashNode(damagedId);
    damagedDisk.erase();
    List.of(damagedId, laggingId).forEach(cluster.getCluster()::startNode);
    cluster.runFor(SETTLE_DURATION);
    assertThat(cluster.getShard().hasLeader()).isFalse();

    cluster.getHistory(SHARD).acceptLoss();
    assertThat(acceptLossOfHolder()).isEqualTo(CommandResult.OK);

    assertThat(cluster.waitForWritableLeader().getEndOffset()).isEqualTo(10);
  }

  private CommandResult acceptLossOfHolder() {
    return cluster
        .getCluster()
        .getMetadataCluster()
        .executeCommand(laggingId, new Command.AcceptDataLoss(List.of(holderId)));
  }
}
