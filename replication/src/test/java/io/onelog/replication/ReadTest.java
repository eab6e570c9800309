package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What readers see of a log. */
class ReadTest {
  private static final int BATCH_BYTES = 10 * HashingStateMachine.RECORD_BYTES;

  private final TestCluster cluster = new TestCluster(Options.DEFAULT);
  private final Replica leader = cluster.waitForWritableLeader();
  private final List<Long> visitedOffsets = new ArrayList<>();
  private final EntryVisitor visitor = entry -> visitedOffsets.add(entry.getBaseOffset());

  @Test
  void shouldHideUncommittedRecords() {
    cluster.writeBatches(2);
    cluster.isolateNode(cluster.getLeaderId());
    cluster.tryWrite(leader);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(leader.getEndOffset()).isEqualTo(21);
    assertThat(leader.readCachedRecords(5, Integer.MAX_VALUE, visitor)).isEqualTo(20);
    assertThat(leader.readCachedRecords(20, Integer.MAX_VALUE, visitor)).isEqualTo(20);
    assertThat(visitedOffsets).containsExactly(0L, 10L);
    assertThat(cluster.readCommittedValues(leader)).hasSize(20);
  }

  @Test
  void shouldVisitFirstEntryAndThenRespectMaxBytes() {
    cluster.writeBatches(4);

    assertThat(leader.readCachedRecords(0, 1, visitor)).isEqualTo(10);
    assertThat(leader.readCachedRecords(10, 2 * BATCH_BYTES, visitor)).isEqualTo(30);
    assertThat(visitedOffsets).containsExactly(0L, 10L, 20L);
  }

  @Test
  void shouldReportCacheMissForColdOffset() {
    cluster.writeBatches(300);

    assertThat(leader.readCachedRecords(0, BATCH_BYTES, visitor)).isEqualTo(Replica.CACHE_MISS);
  }

  @Test
  void shouldFindFirstEntryAtOrAfterTimestamp() {
    cluster.writeBatches(2);
    cluster.runFor(Duration.ofSeconds(1));
    long timestampMillis =
        cluster.getNode(cluster.getLeaderId()).process().getClock().getHostMillis();
    cluster.writeBatches(2);

    assertThat(findOffset(timestampMillis)).isEqualTo(20);
    assertThat(findOffset(timestampMillis + 60_000)).isEqualTo(Replica.OFFSET_NOT_FOUND);
  }

  private long findOffset(long timestampMillis) {
    List<Long> offsets = new ArrayList<>();
    leader.findOffsetByTimestamp(timestampMillis, offsets::add);
    cluster.runUntil(() -> !offsets.isEmpty());
    return offsets.getFirst();
  }
}
