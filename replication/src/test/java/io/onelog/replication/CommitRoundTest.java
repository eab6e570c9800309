package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When commit rounds start, and how many entries and syncs they make. All times are simulated. */
class CommitRoundTest {
  private static final Duration INTERVAL = ReplicationConfig.DEFAULT.groupCommitInterval();
  private static final int WRITES_PER_INTERVAL = 2;

  private final TestCluster cluster =
      new TestCluster(
          new Options(
              Options.DEFAULT.settings().withShardCounts(12, 12),
              StorageConfig.SMALL,
              ReplicationConfig.DEFAULT,
              true));

  @BeforeEach
  void waitUntilIdle() {
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void shouldFlushEachWriteOfClosedLoopClientAtOnce() {
    Replica leader = cluster.waitForWritableLeader();

    for (int writeCount = 1; writeCount <= 1_000; writeCount++) {
      cluster.tryDeferrableWrite(leader);
      cluster.runFor(Duration.ofNanos(500_000));

      assertThat(leader.getEndOffset()).isEqualTo(writeCount);
      cluster.runUntil(() -> leader.getCommitOffset() == leader.getEndOffset());
    }
  }

  @Test
  void shouldDeferFlushesOnlyWhileManyShardsAreBusy() {
    List<Replica> leaders = cluster.listLeaders(0);
    long deferredRoundCount = ReplicationConfig.DEFAULT.maxFlushDeferral().dividedBy(INTERVAL);

    assertThat(writeFor(60, leaders.subList(0, 1), cluster::tryDeferrableWrite)).isGreaterThan(75);
    writeFor(10, leaders, cluster::tryDeferrableWrite);
    assertThat(writeFor(10 * deferredRoundCount, leaders, cluster::tryDeferrableWrite))
        .isEqualTo(10);
  }

  @Test
  void shouldFlushBulkWritesInEverySecondDeferredRoundOfBusyNode() {
    List<Replica> leaders = cluster.listLeaders(0);
    Replica bulkLeader = leaders.getFirst();
    long deferredRoundCount = ReplicationConfig.DEFAULT.maxFlushDeferral().dividedBy(INTERVAL);
    assertThat(writeFor(60, List.of(bulkLeader), cluster::tryBulkWrite)).isGreaterThan(75);
    Predicate<Replica> write =
        leader ->
            leader.equals(bulkLeader)
                ? cluster.tryBulkWrite(leader)
                : cluster.tryDeferrableWrite(leader);
    writeFor(4 * deferredRoundCount, leaders, write);
    assertThat(writeFor(20 * deferredRoundCount, leaders, write)).isEqualTo(10);
    cluster.verifyConvergence();
  }

  @Test
  void shouldSharePeriodicRoundsAndSyncsAmongLightlyLoadedNodes() {
    cluster.getSimulator().getNetwork().setDelay(INTERVAL.dividedBy(24), INTERVAL.dividedBy(12));
    List<Replica> leaders =
        cluster.getShard().replicas().stream()
            .map(nodeId -> cluster.listLeaders(nodeId).getFirst())
            .toList();
    long deferredRoundCount = ReplicationConfig.DEFAULT.maxFlushDeferral().dividedBy(INTERVAL);
    writeFor(2 * deferredRoundCount, leaders, cluster::tryPeriodicWrite);
    long initialSyncCount = countSyncs(0);

    assertThat(writeFor(20 * deferredRoundCount, leaders, cluster::tryPeriodicWrite)).isEqualTo(20);

    assertThat(countSyncs(0) - initialSyncCount).isBetween(19L, 25L);
    cluster.verifyConvergence();
  }

  @Test
  void shouldNotDeferRarePeriodicFlush() {
    Replica leader = cluster.waitForWritableLeader();

    for (int writeCount = 1; writeCount <= 20; writeCount++) {
      cluster.tryPeriodicWrite(leader);
      cluster.runFor(Duration.ofNanos(500_000));
      assertThat(leader.getEndOffset()).isEqualTo(writeCount);
      cluster.runFor(Duration.ofMillis(61));
    }
  }

  @Test
  void shouldNotDelayOtherFlushBehindPeriodicOnes() {
    Replica leader = cluster.waitForWritableLeader();

    for (int step = 1; step <= 20; step++) {
      cluster.tryPeriodicWrite(leader);
      cluster.tryDeferrableWrite(leader);
      cluster.runFor(Duration.ofNanos(500_000));
      assertThat(leader.getEndOffset()).isEqualTo(2L * step);
      cluster.runFor(Duration.ofMillis(3));
    }
  }

  @Test
  void shouldFlushPromptWriteInNextRoundOfBusyNode() {
    List<Replica> busyLeaders = cluster.listLeaders(0).subList(0, 12);
    Replica promptLeader = cluster.listLeaders(0).getLast();
    writeFor(10, busyLeaders, cluster::tryDeferrableWrite);

    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      cluster.tryWrite(promptLeader);
      writeFor(1, busyLeaders, cluster::tryDeferrableWrite);

      assertThat(promptLeader.getEndOffset()).isEqualTo(writeCount);
    }
  }

  @Test
  void shouldFlushDeferrableWriteOfIdleShardWithinMaxDeferral() {
    List<Replica> busyLeaders = cluster.listLeaders(0).subList(0, 12);
    Replica idleLeader = cluster.listLeaders(0).getLast();
    long deferredRoundCount = ReplicationConfig.DEFAULT.maxFlushDeferral().dividedBy(INTERVAL);
    writeFor(10, busyLeaders, cluster::tryDeferrableWrite);

    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      // The extra interval moves each write to another phase of the deferred rounds.
      writeFor(1, busyLeaders, cluster::tryDeferrableWrite);
      cluster.tryDeferrableWrite(idleLeader);
      writeFor(deferredRoundCount, busyLeaders, cluster::tryDeferrableWrite);

      assertThat(idleLeader.getEndOffset()).isEqualTo(writeCount);
    }
  }

  @Test
  void shouldSyncOncePerRoundForEntriesOfAllNodes() {
    // A follower waits only a sixth of the interval for the second frame.
    cluster.getSimulator().getNetwork().setDelay(INTERVAL.dividedBy(24), INTERVAL.dividedBy(6));
    List<Replica> leaders =
        cluster.getShard().replicas().stream()
            .flatMap(nodeId -> cluster.listLeaders(nodeId).stream().limit(4))
            .toList();
    writeFor(20, leaders, cluster::tryWrite);
    List<Long> initialSyncCounts = List.of(countSyncs(0), countSyncs(1), countSyncs(2));

    writeFor(100, leaders, cluster::tryWrite);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(countSyncs(nodeId) - initialSyncCounts.get(nodeId)).isBetween(95L, 115L);
    }
    cluster.verifyConvergence();
  }

  @Test
  void shouldCommitWithinTwoRoundsWhileExpectedPeerIsFrozen() {
    List<Replica> leaders = cluster.listLeaders(0);
    writeFor(
        20,
        Stream.concat(leaders.stream(), cluster.listLeaders(2).stream()).toList(),
        cluster::tryWrite);
    cluster.getNode(2).process().pause();

    for (int step = 0; step < 10; step++) {
      long lastIndex = leaders.getFirst().getLastIndex();
      writeFor(2, leaders, cluster::tryWrite);

      assertThat(leaders.getFirst().getCommitIndex()).isGreaterThanOrEqualTo(lastIndex);
    }
  }

  /** Writes to all {@code leaders}, and returns the number of new entries of the first. */
  private long writeFor(long intervalCount, List<Replica> leaders, Predicate<Replica> write) {
    long firstIndex = leaders.getFirst().getLastIndex();
    for (int step = 0; step < intervalCount * WRITES_PER_INTERVAL; step++) {
      assertThat(leaders).allMatch(write);
      cluster.runFor(INTERVAL.dividedBy(WRITES_PER_INTERVAL));
    }
    return leaders.getFirst().getLastIndex() - firstIndex;
  }

  private long countSyncs(int nodeId) {
    return cluster
        .getNode(nodeId)
        .getEnvironment()
        .metrics()
        .timer("onelog.storage.commit")
        .count();
  }
}
