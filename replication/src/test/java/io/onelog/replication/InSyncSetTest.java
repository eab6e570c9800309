package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the ISR shrinks and grows. */
class InSyncSetTest {
  private static final List<Integer> VOTER_IDS = List.of(3, 4, 5);

  private final TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
  private final int leaderId = cluster.getLeaderId();
  private final Replica leader = cluster.getReplica(leaderId);
  private final int firstFollowerId = cluster.getFollowerIds().getFirst();
  private final int secondFollowerId = cluster.getFollowerIds().getLast();

  @Test
  void shouldRemoveLaggingFollowerAndReadmitIt() {
    cluster.partitionNode(firstFollowerId, List.of(leaderId, secondFollowerId));
    cluster.writeBatches(1);

    cluster.runUntil(() -> !cluster.getShard().isr().contains(firstFollowerId));
    cluster.writeBatches(50);
    cluster.getSimulator().getNetwork().heal();

    cluster.verifyConvergence();
    assertThat(cluster.getShard().isr()).hasSize(3);
  }

  @Test
  void shouldKeepWritingAndShrinkWhileOnlyLinkToOneFollowerIsCut() {
    cluster.partitionNode(firstFollowerId, List.of(leaderId));

    for (int second = 0; second < 30; second++) {
      cluster.writeBatches(1);
      cluster.runFor(Duration.ofSeconds(1));
    }

    // Either the follower has left the ISR, or the replica that reaches both others leads.
    assertThat(cluster.getShard())
        .matches(shard -> shard.isr().size() == 2 || shard.leaderId() == secondFollowerId);
    cluster.getSimulator().getNetwork().heal();
    cluster.verifyConvergence();
    assertThat(cluster.getShard().isr()).hasSize(3);
  }

  @Test
  void shouldKeepDeadMemberRatherThanShrinkBelowTwo() {
    removeFirstFollower();

    cluster.crashNode(secondFollowerId);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrder(leaderId, secondFollowerId);
    assertThat(leader.isWritable()).isFalse();
  }

  @Test
  void shouldReplaceDeadMemberWhenWritesAreBlocked() {
    removeFirstFollower();
    cluster.writeBatches(100);
    cluster.crashNode(secondFollowerId);

    cluster.getSimulator().getNetwork().heal();
    cluster.runUntil(() -> cluster.getShard().isr().contains(firstFollowerId));

    assertThat(cluster.getShard().isr()).containsExactlyInAnyOrder(leaderId, firstFollowerId);
    assertThat(cluster.getReplica(firstFollowerId).getEndOffset()).isEqualTo(1000);
  }

  @Test
  void shouldNotCountFollowerOutsideIsr() {
    removeFirstFollower();
    VOTER_IDS.forEach(cluster::crashNode);
    cluster.getSimulator().getNetwork().heal();
    cluster.getNode(secondFollowerId).process().pause();

    assertThat(cluster.tryWrite(leader)).isTrue();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getReplica(firstFollowerId).getEndOffset()).isEqualTo(leader.getEndOffset());
    assertThat(leader.getCommitOffset()).isLessThan(leader.getEndOffset());
  }

  @Test
  void shouldRequireBothSetsWhileShrinkOutcomeIsUnknown() {
    cluster.partitionNode(firstFollowerId, List.of(leaderId, secondFollowerId));
    cluster.writeBatches(1);
    cluster.runUntil(() -> cluster.getEventCount(leaderId, ReplicationEvent.ISR_PROPOSALS) > 0);

    // The leader and the follower that it asked to remove are a quorum of the old set only.
    cluster.getSimulator().getNetwork().heal();
    VOTER_IDS.forEach(id -> cluster.blockLink(id, leaderId));
    cluster.blockLink(secondFollowerId, leaderId);
    assertThat(cluster.tryWrite(leader)).isTrue();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getAcknowledgedCount()).isEqualTo(10);
    assertThat(cluster.getReplica(firstFollowerId).getEndOffset()).isEqualTo(11);
    cluster.getSimulator().getNetwork().heal();
    cluster.verifyConvergence();
  }

  @Test
  void shouldKeepCommittingWithoutController() {
    VOTER_IDS.forEach(cluster::crashNode);
    cluster.crashNode(firstFollowerId);
    cluster.runFor(Duration.ofSeconds(20));

    cluster.writeBatches(3);

    assertThat(cluster.getAcknowledgedCount()).isEqualTo(30);
  }

  private void removeFirstFollower() {
    cluster.isolateNode(firstFollowerId);
    cluster.runUntil(() -> !cluster.getShard().isr().contains(firstFollowerId));
  }
}
