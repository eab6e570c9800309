package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The confirmation of idle leaderships by one query per follower loop. */
class ConfirmationTest {
  private static final List<Integer> VOTER_IDS = List.of(3, 4, 5);

  private final List<Boolean> confirmations = new ArrayList<>();

  @Test
  void shouldConfirmIdleShardsWithoutAppends() {
    TestCluster cluster = new TestCluster(Options.DEFAULT);
    cluster.runFor(Duration.ofSeconds(2));
    List<Replica> leaders = cluster.listLeaders(cluster.getLeaderId());
    confirmLeaders(cluster, leaders);
    double frameCount = cluster.getEventCount(cluster.getLeaderId(), ReplicationEvent.FRAMES_SENT);

    confirmLeaders(cluster, leaders);

    assertThat(confirmations).containsOnly(true);
    assertThat((double) cluster.getEventCount(cluster.getLeaderId(), ReplicationEvent.FRAMES_SENT))
        .isEqualTo(frameCount);
  }

  @Test
  void shouldNotConfirmThroughFollowerThatHasVoted() {
    TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
    cluster.runFor(Duration.ofSeconds(2));
    int oldLeaderId = cluster.getLeaderId();
    Replica oldLeader = cluster.getReplica(oldLeaderId);
    List<Integer> followerIds = cluster.getFollowerIds();
    confirmLeaders(cluster, List.of(oldLeader));
    cluster.partitionNode(oldLeaderId, VOTER_IDS);
    followerIds.forEach(nodeId -> cluster.blockLink(nodeId, oldLeaderId));
    cluster.runUntil(() -> followerIds.contains(cluster.getLeaderId()));
    cluster.getSimulator().getNetwork().heal();
    cluster.partitionNode(oldLeaderId, VOTER_IDS);
    cluster.blockLink(cluster.getLeaderId(), oldLeaderId);
    assertThat(oldLeader.isLeader()).isTrue();

    confirmLeaders(cluster, List.of(oldLeader));

    assertThat(confirmations).containsExactly(false);
  }

  private void confirmLeaders(TestCluster cluster, List<Replica> leaders) {
    confirmations.clear();
    leaders.forEach(leader -> leader.confirmLeadership(confirmations::add));
    cluster.runUntil(() -> confirmations.size() == leaders.size());
  }
}
