package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When entries commit, what a commit costs, and when writes are refused. */
class CommitTest {
  private static final Duration SLOW_SYNC = Duration.ofMillis(300);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void shouldReplicateEveryRecord(int commitQuorum) {
    TestCluster cluster = new TestCluster(TestCluster.createOptions(commitQuorum));

    cluster.writeBatches(300);

    assertThat(cluster.getAcknowledgedCount()).isEqualTo(3000);
    cluster.verifyConvergence();
  }

  @Test
  void shouldNotCommitBeforeTwoDisksHaveSynced() {
    TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
    for (int nodeId : cluster.getFollowerIds()) {
      cluster.getHost(nodeId).getDisk().setLatency(SLOW_SYNC, SLOW_SYNC);
    }

    assertCommitWaitsForSlowSync(cluster);
  }

  @Test
  void shouldNotCountLeaderBeforeItsOwnSync() {
    TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
    cluster.getNode(cluster.getFollowerIds().getFirst()).process().pause();
    cluster.getHost(cluster.getLeaderId()).getDisk().setLatency(SLOW_SYNC, SLOW_SYNC);

    assertCommitWaitsForSlowSync(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void shouldWaitForFrozenFollowerOnlyIfQuorumIsAll(int commitQuorum) {
    TestCluster cluster =
        new TestCluster(TestCluster.createOptions(commitQuorum).withSeparateController());
    int frozenId = cluster.getFollowerIds().getFirst();
    cluster.getNode(frozenId).process().pause();

    cluster.writeBatches(1);

    assertThat(cluster.getShard().isr().contains(frozenId)).isEqualTo(commitQuorum == 2);
  }

  @Test
  void shouldSendOneFramePerFollowerNodeForAllShards() {
    TestCluster cluster =
        new TestCluster(
            Options.DEFAULT.withSettings(Options.DEFAULT.settings().withShardCounts(12, 12)));
    cluster.runFor(Duration.ofSeconds(1));
    long frameCount = cluster.getEventCount(0, ReplicationEvent.FRAMES_SENT);
    List<Integer> batchSizes = new ArrayList<>();
    cluster.getNode(0).replication().addCommitListener(batch -> batchSizes.add(batch.size()));

    long writeCount =
        cluster.getNode(0).replication().getReplicas().stream().filter(cluster::tryWrite).count();
    cluster.runUntil(() -> !batchSizes.isEmpty());

    assertThat(writeCount).isEqualTo(18);
    assertThat(batchSizes).containsExactly(18);
    assertThat(cluster.getEventCount(0, ReplicationEvent.FRAMES_SENT)).isEqualTo(frameCount + 2);
  }

  @Test
  void shouldSendNothingWhileIdle() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    cluster.writeBatches(1);
    cluster.runFor(Duration.ofSeconds(1));
    long frameCount = cluster.getEventCount(cluster.getLeaderId(), ReplicationEvent.FRAMES_SENT);

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getEventCount(cluster.getLeaderId(), ReplicationEvent.FRAMES_SENT))
        .isEqualTo(frameCount);
  }

  @Test
  void shouldLearnFreeSpaceOfIdleFollowers() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    Replica leader = cluster.waitForWritableLeader();
    var disks = cluster.getFollowerIds().stream().map(id -> cluster.getHost(id).getDisk()).toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + (10 << 20)));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeBatches(1);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(leader.getWritableBytes()).isBetween(1L, 11L << 20);

    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + (100 << 20)));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(leader.getWritableBytes()).isGreaterThan(90 << 20);
  }

  @Test
  void shouldPushBackWhileUncommittedBytesExceedLimit() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    Replica leader = cluster.waitForWritableLeader();
    HashingStateMachine stateMachine = cluster.getStateMachine(cluster.getLeaderId());
    int signalCount = stateMachine.getWritableSignalCount();

    while (cluster.tryWrite(leader)) {
      stateMachine.flush();
    }

    assertThat(leader.getEndOffset() * HashingStateMachine.RECORD_BYTES)
        .isLessThan(ReplicationConfig.SMALL.limits().uncommittedBytes());
    assertThat(leader.isAvailableForWrites()).isTrue();
    cluster.runUntil(() -> stateMachine.getWritableSignalCount() > signalCount);
    assertThat(leader.isWritable()).isTrue();
  }

  @Test
  void shouldRefuseWritesWithOneReplicaAndResumeWithSecond() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    Replica leader = cluster.waitForWritableLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.writeBatches(1);

    followerIds.forEach(cluster::crashNode);
    cluster.tryWrite(leader);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(leader.isWritable()).isFalse();
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(10);
    assertThat(cluster.readCommittedValues(leader)).hasSize(10);
    cluster.getCluster().startNode(followerIds.getFirst());
    cluster.writeBatches(1);
    assertThat(cluster.getAcknowledgedCount()).isGreaterThanOrEqualTo(20);
  }

  @Test
  void shouldServeCommittedRecordsFromLoneFollower() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.writeBatches(5);
    cluster.runFor(Duration.ofMillis(50));

    cluster.crashNode(cluster.getLeaderId());
    cluster.crashNode(followerIds.getFirst());
    cluster.runFor(Duration.ofSeconds(10));

    Replica survivor = cluster.getReplica(followerIds.getLast());
    assertThat(survivor.canServeReads()).isTrue();
    assertThat(survivor.isLeader()).isFalse();
    assertThat(survivor.isLeaderReachable()).isFalse();
    assertThat(cluster.readCommittedValues(survivor))
        .isEqualTo(cluster.getHistory(SHARD).getAcknowledgedValues());
  }

  @Test
  void shouldKeepCommitPointAcrossPowerLoss() {
    TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
    cluster.writeBatches(5);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getShard().replicas().forEach(nodeId -> cluster.getHost(nodeId).losePower());
    cluster.getCluster().startNode(0);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getReplica(0).canServeReads()).isTrue();
    assertThat(cluster.readCommittedValues(cluster.getReplica(0))).hasSize(50);
  }

  private static void assertCommitWaitsForSlowSync(TestCluster cluster) {
    Replica leader = cluster.waitForWritableLeader();
    cluster.tryWrite(leader);
    // A confirmation makes the followers answer before their sync has ended.
    leader.confirmLeadership(isConfirmed -> assertThat(isConfirmed).isTrue());
    cluster.runFor(SLOW_SYNC.minusMillis(1));

    assertThat(cluster.getAcknowledgedCount()).isZero();
    cluster.runUntil(() -> cluster.getAcknowledgedCount() == 1);
  }
}
