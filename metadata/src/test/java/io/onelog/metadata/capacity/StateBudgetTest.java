package io.onelog.metadata.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateBudgetTest {
  private final ClusterMetadataBuilder metadata = new ClusterMetadataBuilder();
  private final MutableMetadataView view = new MutableMetadataView();
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.getHost("node").startProcess();
  private final StateBudget budget =
      new StateBudget(HeapShare.SESSIONS, StreamInfo::isInternal, view, process.getEnvironment());

  private void createCluster(int shardCount, long... shareBytesByNode) {
    metadata.addNodes(shareBytesByNode.length).addInitialStreams(shardCount);
    for (int nodeId = 0; nodeId < shareBytesByNode.length; nodeId++) {
      metadata.setShareBytes(nodeId, HeapShare.SESSIONS, shareBytesByNode[nodeId]);
    }
    view.publish(metadata.build());
  }

  private StateBudget.Account openAccount(int shardIndex) {
    return budget.openAccount(new ShardId(StreamInfo.SESSION_STREAM_ID, shardIndex));
  }

  @Test
  void shouldShareTheLimitAmongLoopsAndFollowTheMoveOfAnIdleLoopsShard() {
    createCluster(2, 6000, 6000, 6000, 6000);
    SimulatedLoop idleLoop = process.createLoop("idle");
    StateBudget.Account account = openAccount(0);
    ShardId movedShardId = new ShardId(StreamInfo.SESSION_STREAM_ID, 1);
    new StateBudget(
            HeapShare.SESSIONS,
            StreamInfo::isInternal,
            MutableMetadataView.follow(view, idleLoop),
            idleLoop.getEnvironment())
        .openAccount(movedShardId)
        .setUsedBytes(1000);
    assertThat(account.getFreeBytes()).isEqualTo(3000);

    List<Integer> target = view.getMetadata().getShard(new ShardId(0, 0)).replicas();
    view.publish(metadata.updateShard(movedShardId, shard -> shard.withTarget(target)).build());
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(account.getFreeBytes()).isEqualTo(5000);
  }

  @Test
  void shouldLimitByTheSmallestReplicaEvenWhileItIsDead() {
    createCluster(4, 9000, 4000, 9000);
    StateBudget.Account first = openAccount(0);
    StateBudget.Account second = openAccount(1);
    second.setUsedBytes(3000);
    assertThat(first.getFreeBytes()).isEqualTo(1000);

    view.publish(metadata.updateNode(1, node -> node.withAlive(false)).build());
    assertThat(first.getFreeBytes()).isEqualTo(1000);

    second.close();
    assertThat(first.getFreeBytes()).isEqualTo(4000);
  }

  @Test
  void shouldKeepTheUseWhenAReplicaReturnsWithASmallerHeap() {
    createCluster(4, 8000, 8000, 8000);
    StateBudget.Account account = openAccount(0);
    account.setUsedBytes(5000);

    view.publish(metadata.setShareBytes(2, HeapShare.SESSIONS, 4000).build());

    assertThat(account.getFreeBytes()).isEqualTo(-1000);
  }

  @Test
  void shouldKeepThePoolsOfEachNodeWithinItsShare() {
    long[] shareBytesByNode = {9000, 3000, 9000, 9000, 6000};
    createCluster(5, shareBytesByNode);
    long[] limitBytesByNode = new long[shareBytesByNode.length];
    for (int index = 0; index < 5; index++) {
      long limitBytes = openAccount(index).getFreeBytes();
      for (int nodeId : view.getMetadata().getShard(new ShardId(0, index)).replicas()) {
        limitBytesByNode[nodeId] += limitBytes;
      }
    }

    assertThat(limitBytesByNode).containsExactly(4000, 3000, 4000, 5000, 5000);
  }

  @Test
  void shouldAgreeWithANewBudgetAfterStreamsAreCreatedMovedAndDeleted() {
    createCluster(1, 90_000, 30_000, 90_000, 60_000);
    Random random = new Random(1);
    StateBudget updated = createStreamBudget();
    Map<Integer, StateBudget.Account> accounts = new TreeMap<>();
    for (int step = 0; step < 500; step++) {
      int streamId = random.nextInt(4, 12);
      ShardId shardId = new ShardId(streamId, 0);
      if (!accounts.containsKey(streamId)) {
        accounts.put(streamId, updated.openAccount(shardId));
        accounts.get(streamId).setUsedBytes(streamId);
        metadata.addStream(streamId, "s" + streamId, "none", 2);
      } else if (random.nextBoolean()) {
        List<Integer> target = random.ints(0, 4).distinct().limit(3).boxed().toList();
        metadata.updateShard(shardId, shard -> shard.withTarget(target));
      } else {
        accounts.remove(streamId).close();
        metadata.removeStream(streamId);
      }
      view.publish(metadata.build());
      if (random.nextBoolean()) {
        StateBudget expected = createStreamBudget();
        accounts.keySet().forEach(id -> expected.openAccount(new ShardId(id, 0)).setUsedBytes(id));
        accounts.forEach(
            (id, account) ->
                assertThat(account.getFreeBytes())
                    .isEqualTo(expected.openAccount(new ShardId(id, 0)).getFreeBytes()));
      }
    }
  }

  private StateBudget createStreamBudget() {
    return new StateBudget(
        HeapShare.SESSIONS,
        _ -> true,
        view,
        simulator.getHost("other").startProcess().getEnvironment());
  }

  @Test
  void shouldLeaveATenthOfTheHeapUnassigned() {
    long heapBytes = 64L << 30;
    for (boolean hasStorageRole : new boolean[] {true, false}) {
      assertThat(
              Stream.of(HeapShare.values())
                  .mapToLong(share -> share.computeBytes(heapBytes, hasStorageRole))
                  .sum())
          .isLessThan(heapBytes * 9 / 10);
    }
  }
}
