package io.onelog.metadata.controller;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);
  private static final ShardInfo SHARD =
      new ShardInfo(REPLICAS, NO_NODE, 9, REPLICAS, List.of(), 0);

  private final ClusterMetadataBuilder cluster = new ClusterMetadataBuilder().addNodes(3);
  private final Election election = new Election(9, 0);

  @Test
  void shouldPreferLaterEpochToLongerLog() {
    addVote(0, 1, 50);
    addVote(1, 2, 10);
    addVote(2, 1, 60);
    assertThat(chooseLeader(SHARD, false)).isEqualTo(1);
  }

  @Test
  void shouldWaitForLiveMembersOnlyUntilOverdue() {
    addVote(1, 1, 5);
    assertThat(chooseLeader(SHARD, true)).isEqualTo(NO_NODE);
    addVote(2, 1, 6);
    assertThat(chooseLeader(SHARD, false)).isEqualTo(NO_NODE);
    assertThat(chooseLeader(SHARD, true)).isEqualTo(2);
    cluster.updateNode(0, node -> node.withAlive(false));
    assertThat(chooseLeader(SHARD, false)).isEqualTo(2);
  }

  @Test
  void shouldNeedOneVoteWhenQuorumIsWholeIsr() {
    cluster.setCommitQuorum(3);
    addVote(2, 1, 5);
    assertThat(chooseLeader(SHARD, true)).isEqualTo(2);
  }

  @Test
  void shouldNeedAllButOneVoteUntilCandidateHasEntryFromAfterSkip() {
    cluster.setCommitQuorum(3).skipStreamId();
    ShardInfo shard = SHARD.withSkippedEpochs(2 * ShardInfo.LOSS_EPOCH_STEP);
    addVote(2, 1, 5);
    assertThat(chooseLeader(shard, true)).isEqualTo(NO_NODE);
    addVote(2, shard.leaderEpoch() - 1, 9);
    assertThat(chooseLeader(shard, true)).isEqualTo(2);
    addVote(2, 1, 5);
    addVote(1, 1, 8);
    assertThat(chooseLeader(shard, true)).isEqualTo(1);
  }

  @Test
  void shouldBreakTieByPreferenceThenLoad() {
    REPLICAS.forEach(nodeId -> addVote(nodeId, 1, 5));
    Map<Integer, Integer> leaderCounts = Map.of(0, 9, 1, 5, 2, 4);
    assertThat(election.chooseLeader(SHARD, cluster.build(), false, leaderCounts)).isEqualTo(0);
    cluster.updateNode(0, node -> node.withAlive(false));
    assertThat(election.chooseLeader(SHARD, cluster.build(), false, leaderCounts)).isEqualTo(2);
  }

  @Test
  void shouldPassOverResignedLeaderAndIneligibleSuccessor() {
    addVote(0, 1, 9);
    addVote(1, 1, 5);
    addVote(2, 1, 7);
    assertThat(chooseLeader(SHARD.withElection(NO_NODE, 0), false)).isEqualTo(2);
    assertThat(chooseLeader(SHARD.withElection(1, 0), false)).isEqualTo(2);
  }

  @Test
  void shouldReelectResignedLeaderWhenNoOtherReplicaIsEligible() {
    cluster.updateNode(2, node -> node.withAlive(false));
    addVote(0, 1, 9);
    addVote(1, 1, 5);
    assertThat(chooseLeader(SHARD.withElection(1, 0), false)).isEqualTo(0);
  }

  @Test
  void shouldReelectResignedLeaderWhoseOnlyFollowerHasLostCommittedEntry() {
    ShardInfo shard =
        new ShardInfo(REPLICAS, 0, 8, List.of(0, 1), List.of(), 0).withElection(NO_NODE, 0);
    addVote(1, 1, 54);
    assertThat(chooseLeader(shard, false)).isEqualTo(NO_NODE);

    election.addVote(0, new LogEnd(new ShardId(1, 0), 9, 1, 55, 55));

    assertThat(chooseLeader(shard, false)).isZero();
  }

  @Property(seed = "1", tries = 5000)
  void shouldElectOnlyReplicaThatHoldsEveryCommittedEntry(@ForAll Random random) {
    int isrSize = random.nextInt(2, 6);
    int quorum = random.nextInt(2, isrSize + 1);
    List<Integer> isr = IntStream.range(0, isrSize).boxed().toList();
    List<Integer> lastIndexes = random.ints(isrSize, 0, 4).boxed().toList();
    int commitIndex = lastIndexes.stream().sorted().toList().get(isrSize - quorum);
    ClusterMetadataBuilder nodes =
        new ClusterMetadataBuilder().addNodes(isrSize).setCommitQuorum(quorum);
    Election randomElection = new Election(9, 0);
    for (int nodeId : isr) {
      nodes.updateNode(nodeId, node -> node.withAlive(random.nextInt(4) > 0));
      if (random.nextInt(4) > 0) {
        randomElection.addVote(
            nodeId, new LogEnd(new ShardId(1, 0), 9, 1, lastIndexes.get(nodeId), 0));
      }
    }
    ShardInfo shard =
        new ShardInfo(
            isr,
            NO_NODE,
            9,
            isr,
            List.of(),
            0,
            random.nextInt(-1, isrSize),
            random.nextInt(-1, isrSize),
            null,
            0,
            0,
            Map.of());
    int leaderId =
        randomElection.chooseLeader(shard, nodes.build(), random.nextBoolean(), Map.of());
    if (leaderId != NO_NODE) {
      assertThat(lastIndexes.get(leaderId)).isGreaterThanOrEqualTo(commitIndex);
    }
  }

  private void addVote(int nodeId, int lastEpoch, long lastIndex) {
    election.addVote(nodeId, new LogEnd(new ShardId(1, 0), 9, lastEpoch, lastIndex, 0));
  }

  private int chooseLeader(ShardInfo shard, boolean isOverdue) {
    return election.chooseLeader(shard, cluster.build(), isOverdue, Map.of());
  }
}
