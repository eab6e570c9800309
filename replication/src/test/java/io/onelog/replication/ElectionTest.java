package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.Replica.EpochEnd;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of leader: crashes, fencing, truncation, resignation and handover. */
class ElectionTest {
  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
  private final int oldLeaderId = cluster.getLeaderId();
  private final Replica oldLeader = cluster.getReplica(oldLeaderId);
  private final List<Integer> followerIds = cluster.getFollowerIds();

  @Test
  void shouldKeepRecordWhoseCommitNoFollowerHasLearned() {
    cluster.writeBatches(1);
    assertThat(followerIds).allMatch(id -> cluster.getReplica(id).getCommitOffset() == 0);

    cluster.getShard().replicas().forEach(nodeId -> cluster.getHost(nodeId).losePower());
    followerIds.forEach(cluster.getCluster()::startNode);

    assertThat(cluster.readCommittedValues(cluster.waitForWritableLeader())).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldElectFollowerWithLongerLog(int laggingPosition) {
    cluster.partitionNode(oldLeaderId, List.of(followerIds.get(laggingPosition)));
    cluster.writeBatches(3);

    cluster.crashNode(oldLeaderId);

    assertThat(cluster.waitForWritableLeader().getCommitOffset()).isEqualTo(30);
    assertThat(cluster.getLeaderId()).isEqualTo(followerIds.get(1 - laggingPosition));
  }

  @Test
  void shouldVoteOnlyWithDurableLogEnd() {
    Duration slowSync = Duration.ofMillis(200);
    followerIds.forEach(id -> cluster.getHost(id).getDisk().setLatency(slowSync, slowSync));
    cluster.tryWrite(oldLeader);
    cluster.runUntil(
        () -> followerIds.stream().allMatch(id -> cluster.getReplica(id).getEndOffset() == 1));

    cluster.crashNode(oldLeaderId);
    cluster.runUntil(() -> followerIds.contains(cluster.getLeaderId()));

    assertThat(cluster.getNode(cluster.getLeaderId()).store().openLog(SHARD).getDurableIndex())
        .isEqualTo(oldLeader.getLastIndex());
  }

  @Test
  void shouldNotElectWithoutEnoughVotes() {
    cluster.partitionNode(oldLeaderId, List.of(followerIds.getFirst()));
    cluster.writeBatches(1);

    cluster.crashNode(oldLeaderId);
    cluster.crashNode(followerIds.getLast());
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getShard().hasLeader()).isFalse();
    cluster.getCluster().startNode(followerIds.getLast());
    assertThat(cluster.waitForWritableLeader().getCommitOffset()).isEqualTo(10);
  }

  @Test
  void shouldTruncateUncommittedTailAndRollBackState() {
    cluster.writeBatches(2);
    cluster.isolateNode(oldLeaderId);
    assertThat(cluster.tryWrite(oldLeader)).isTrue();
    cluster.runUntil(() -> cluster.getLeaderId() != oldLeaderId);
    cluster.writeBatches(2);

    cluster.getSimulator().getNetwork().heal();

    cluster.verifyConvergence();
    assertThat(cluster.getEventCount(oldLeaderId, ReplicationEvent.TRUNCATIONS)).isOne();
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(40);
    assertThat(cluster.getStateMachine(oldLeaderId).getRecordCount()).isEqualTo(40);
  }

  @Test
  void shouldReconcileLogsThatDivergedInSeveralEpochs() {
    for (int i = 0; i < 4; i++) {
      cluster.writeBatches(1);
      int leaderId = cluster.getLeaderId();
      cluster.isolateNode(leaderId);
      assertThat(cluster.tryWrite(cluster.getReplica(leaderId))).isTrue();
      cluster.runUntil(() -> cluster.getLeaderId() != leaderId);
      cluster.runFor(Duration.ofMillis(i));
      cluster.getSimulator().getNetwork().heal();
    }

    cluster.writeBatches(1);

    cluster.verifyConvergence();
    assertThat(cluster.getAcknowledgedCount()).isGreaterThanOrEqualTo(40);
  }

  @Test
  void shouldNeitherCommitNorConfirmOnDeposedLeader() {
    cluster.getNode(oldLeaderId).process().pause();
    cluster.runUntil(() -> cluster.getLeaderId() != oldLeaderId);
    cluster.writeBatches(1);
    List<Boolean> confirmations = new ArrayList<>();

    assertThat(cluster.tryWrite(oldLeader)).isTrue();
    oldLeader.confirmLeadership(confirmations::add);
    cluster.getNode(oldLeaderId).process().resume();

    cluster.verifyConvergence();
    assertThat(confirmations).containsExactly(false);
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(10);
  }

  @Test
  void shouldConfirmLeadershipWithoutAppending() {
    long lastIndex = oldLeader.getLastIndex();
    List<Boolean> confirmations = new ArrayList<>();
    cluster.crashNode(followerIds.getFirst());

    oldLeader.confirmLeadership(confirmations::add);
    cluster.runUntil(() -> !confirmations.isEmpty());

    assertThat(confirmations).containsExactly(true);
    assertThat(oldLeader.getLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void shouldLeadOnlyInNewEpochAfterRestart() {
    int oldEpoch = oldLeader.getLeaderEpoch();

    cluster.getHost(oldLeaderId).losePower();
    cluster.getCluster().startNode(oldLeaderId);

    assertThat(cluster.waitForWritableLeader().getLeaderEpoch()).isGreaterThan(oldEpoch);
  }

  @Test
  void shouldResignWhenOnlyControllerIsReachable() {
    cluster.partitionNode(oldLeaderId, followerIds);
    cluster.tryWrite(oldLeader);

    cluster.runUntil(() -> followerIds.contains(cluster.getLeaderId()));
    cluster.writeBatches(1);

    assertThat(cluster.getEventCount(oldLeaderId, ReplicationEvent.RESIGNATIONS)).isPositive();
    assertThat(cluster.getAcknowledgedCount()).isEqualTo(10);
  }

  @Test
  void shouldAcknowledgeEveryAcceptedWriteDuringHandover() {
    List<Boolean> completions = new ArrayList<>();
    assertThat(cluster.tryWrite(oldLeader)).isTrue();

    cluster.getNode(oldLeaderId).replication().handOverLeaderships(() -> completions.add(true));
    assertThat(oldLeader.isWritable()).isFalse();
    cluster.runUntil(() -> !completions.isEmpty());

    assertThat(cluster.getAcknowledgedCount()).isOne();
    cluster
        .getCluster()
        .getMetadata()
        .forEachShard((_, shard) -> assertThat(shard.leaderId()).isIn(followerIds));
  }

  @Test
  void shouldKeepChangesThatFollowResignation() {
    cluster.getNode(oldLeaderId).replication().handOverLeaderships(() -> {});
    long valueCount = 0;
    while (oldLeader.isLeader()) {
      cluster.getStateMachine(oldLeaderId).bufferValue(++valueCount);
      cluster.runFor(Duration.ofMillis(1).dividedBy(10));
    }

    assertThat(cluster.waitForWritableLeader().getCommitOffset()).isEqualTo(valueCount);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getEventCount(oldLeaderId, ReplicationEvent.TRUNCATIONS)).isZero();
  }

  @Test
  void shouldHandOverThroughSlowLinkWhileStateMachineKeepsAppending() {
    followerIds.forEach(
        id -> cluster.getSimulator().getNetwork().setHostDelay("node" + id, Duration.ofMillis(10)));
    long valueCount = 0;
    while (oldLeader.isLeader() && valueCount < 1000) {
      cluster.getStateMachine(oldLeaderId).bufferValue(++valueCount);
      oldLeader.requestFlush();
      if (valueCount == 100) {
        cluster.getNode(oldLeaderId).replication().handOverLeaderships(() -> {});
      }
      cluster.runFor(Duration.ofMillis(1));
    }

    assertThat(oldLeader.isLeader()).isFalse();
    assertThat(cluster.waitForWritableLeader().getCommitOffset()).isEqualTo(valueCount);
    assertThat(cluster.getLeaderId()).isIn(followerIds);
  }

  @Test
  void shouldElectSuccessorIfResignedLeaderSendsNoFinalAppend() {
    cluster.getCluster().delayMetadata(oldLeaderId);

    cluster.getNode(oldLeaderId).replication().handOverLeaderships(() -> {});
    cluster.runFor(Duration.ofMillis(500));

    assertThat(followerIds).anyMatch(id -> cluster.getReplica(id).isLeader());
  }

  @Test
  void shouldReturnLeadershipToPreferredReplica() {
    cluster.crashNode(oldLeaderId);
    cluster.writeBatches(5);

    cluster.getCluster().startNode(oldLeaderId);

    cluster.runUntil(() -> cluster.getLeaderId() == oldLeaderId);
    assertThat(cluster.waitForWritableLeader().getCommitOffset()).isEqualTo(50);
  }

  @Test
  void shouldReportEndOffsetOfEveryEpoch() {
    int firstEpoch = oldLeader.getLeaderEpoch();
    cluster.writeBatches(2);
    cluster.crashNode(oldLeaderId);
    cluster.writeBatches(1);

    Replica leader = cluster.waitForWritableLeader();
    int epoch = cluster.getCluster().getShard(SHARD).leaderEpoch();

    assertThat(leader.getEndOffsetForEpoch(0)).isEqualTo(new EpochEnd(0, 0));
    assertThat(leader.getEndOffsetForEpoch(epoch - 1)).isEqualTo(new EpochEnd(firstEpoch, 20));
    assertThat(leader.getEndOffsetForEpoch(epoch)).isEqualTo(new EpochEnd(epoch, 30));
    assertThat(leader.getEndOffsetForEpoch(epoch + 1)).isNull();
  }
}
