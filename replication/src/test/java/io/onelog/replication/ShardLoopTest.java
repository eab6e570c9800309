package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes that divide their replicas among more loops than they have transfer slots. */
class ShardLoopTest {
  private static final int LOOP_COUNT = 4;
  private static final int REPLICA_COUNT = 30;

  private final TestCluster cluster =
      new TestCluster(
          1,
          Options.DEFAULT.withSettings(Options.DEFAULT.settings().withShardCounts(6, 6)),
          LOOP_COUNT);

  @Test
  void shouldRunEachReplicaOnItsOwnLoopAndReportTheirSum() {
    cluster.runFor(Duration.ofSeconds(2));

    for (StorageNode loop : cluster.getCluster().getShardLoops(0)) {
      assertThat(loop.replication().getReplicas())
          .isNotEmpty()
          .allMatch(replica -> loop.messenger().ownsShard(replica.getShardId()));
    }
    assertThat(
            cluster
                .getNode(0)
                .getEnvironment()
                .metrics()
                .get("onelog.replication.replicas")
                .gauge()
                .value())
        .isEqualTo(REPLICA_COUNT);
  }

  @Test
  void shouldCatchUpShardsOfAllLoopsAcrossInterruption() {
    cluster.crashNode(2);
    writeToAllShards(300);

    cluster.getCluster().startNode(2);
    cluster.runUntil(() -> cluster.getEventCount(0, ReplicationEvent.CATCH_UP_BYTES) > 0);
    cluster.crashNode(2);
    cluster.getCluster().startNode(2);

    cluster.verifyConvergence();
  }

  @Test
  void shouldCountReturnDelayOfIdleShardsFromEndOfCatchUp() {
    cluster.runFor(Duration.ofSeconds(2));
    ShardId returningShardId = cluster.listLeaders(2).getFirst().getShardId();
    cluster.crashNode(2);
    cluster.runFor(Duration.ofSeconds(5));
    int leaderId = cluster.getCluster().getShard(returningShardId).leaderId();
    Replica busyLeader = findPreferredLeader(leaderId);
    for (int i = 0; i < 3000; i++) {
      cluster.tryWrite(busyLeader);
      cluster.runFor(Duration.ofMillis(10));
    }
    // The delay makes the catch-up outlast every step of the idle shards.
    cluster.getSimulator().getNetwork().setDelay(Duration.ofMillis(60), Duration.ofMillis(60));
    cluster.getCluster().startNode(2);
    cluster.runUntil(() -> getShard(busyLeader).isIntactIsrMember(2));

    cluster.runFor(ReplicationConfig.DEFAULT.timeouts().preferredLeaderDelay().dividedBy(2));

    assertThat(cluster.getEventCount(leaderId, ReplicationEvent.HANDOVERS)).isZero();
    cluster.runUntil(() -> cluster.getEventCount(leaderId, ReplicationEvent.HANDOVERS) > 0);
  }

  @Test
  void shouldReturnIdleShardsBetweenRecurringTransfers() {
    cluster.runFor(Duration.ofSeconds(2));
    ShardId returningShardId = cluster.listLeaders(2).getFirst().getShardId();
    cluster.crashNode(2);
    cluster.runFor(Duration.ofSeconds(5));
    int leaderId = cluster.getCluster().getShard(returningShardId).leaderId();
    Replica busyLeader = findPreferredLeader(leaderId);
    // Each burst outruns the window to node 2, and leaves the tail cache.
    cluster
        .getSimulator()
        .getNetwork()
        .setHostDelay(cluster.getHost(2).getName(), Duration.ofMillis(15));
    cluster.getCluster().startNode(2);

    Duration returnDelay = ReplicationConfig.DEFAULT.timeouts().preferredLeaderDelay();
    for (int burstIndex = 0; burstIndex < 10; burstIndex++) {
      long catchUpBytes = cluster.getEventCount(leaderId, ReplicationEvent.CATCH_UP_BYTES);
      for (int i = 0; i < 150; i++) {
        for (int j = 0; j < 20; j++) {
          cluster.tryWrite(busyLeader);
        }
        cluster.runFor(Duration.ofMillis(1));
      }
      cluster.runFor(returnDelay.multipliedBy(3).dividedBy(4));
      assertThat(cluster.getEventCount(leaderId, ReplicationEvent.CATCH_UP_BYTES))
          .isGreaterThan(catchUpBytes);
    }

    assertThat(cluster.getCluster().getShard(returningShardId).leaderId()).isEqualTo(2);
  }

  @Test
  void shouldScrubAtRateOfOneLoopAndCountOnePass() {
    writeToAllShards(100);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(2);
    cluster.getCluster().startNode(2);
    cluster.runUntil(() -> cluster.getEventCount(2, ReplicationEvent.SCRUB_BYTES) > 0);

    // Each of the 16 shards with records needs a read, and each read a tick.
    cluster.runFor(ReplicationConfig.DEFAULT.timeouts().tickInterval().multipliedBy(14));
    assertThat(cluster.getEventCount(2, ReplicationEvent.SCRUB_PASSES)).isZero();
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getEventCount(2, ReplicationEvent.SCRUB_PASSES)).isOne();
  }

  private Replica findPreferredLeader(int nodeId) {
    return cluster.listLeaders(nodeId).stream()
        .filter(leader -> getShard(leader).getPreferredLeaderId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private ShardInfo getShard(Replica replica) {
    return cluster.getCluster().getShard(replica.getShardId());
  }

  /** Writes to the shards that nodes 0 and 1 lead. */
  private void writeToAllShards(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      cluster.listLeaders(0).forEach(cluster::tryWrite);
      cluster.listLeaders(1).forEach(cluster::tryWrite);
      cluster.runFor(Duration.ofMillis(10));
    }
  }
}
