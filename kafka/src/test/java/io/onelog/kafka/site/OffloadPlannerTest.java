package io.onelog.kafka.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.FetchOffload;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 0, 3 and 6 of nine serve one site, and each has a third of 48 equally busy shards. */
class OffloadPlannerTest {
  private static final String SITE = "site0";
  private static final List<Integer> SITE_NODE_IDS = List.of(0, 3, 6);
  private static final int STREAM_ID = 1;
  private static final int SHARD_COUNT = 48;
  private static final Duration TICK = Duration.ofMillis(250);
  private static final long FAST_MS = 10;
  private static final long SLOW_MS = 300;

  private final ClusterMetadataBuilder builder = new ClusterMetadataBuilder();
  private final MutableMetadataView view = new MutableMetadataView();
  private final TopicDirectory directory = new TopicDirectory(view);
  private final Map<Integer, OffloadPlanner> planners = new HashMap<>();
  private final List<Long> moveNanos = new ArrayList<>();
  private long nowNanos;

  @BeforeEach
  void createCluster() {
    HostPort address = new HostPort("host", 1);
    for (int id = 0; id < 9; id++) {
      NodeDescriptor descriptor =
          new NodeDescriptor(
              id, List.of(NodeRole.STORAGE), "site" + id % 3, address, address, null, null);
      builder.putNode(new NodeInfo(descriptor.withKafkaSitePorts(Map.of(SITE, 2)), 1, true));
    }
    view.publish(builder.addInitialStreams(SHARD_COUNT).build());
    SITE_NODE_IDS.forEach(id -> planners.put(id, new OffloadPlanner(directory, id, 0)));
  }

  @Test
  void shouldSpreadShardsThatSlowNodeDoesNotLead() {
    runFor(Duration.ofMinutes(1), id -> id == 3 ? SLOW_MS : FAST_MS);

    assertThat(listServedShards(3)).isNotEmpty().allMatch(id -> getShard(id).leaderId() == 3);
    assertThat(getOffload(3).targetIds().values()).containsOnly(0, 6);
  }

  @Test
  void shouldMoveNothingIfAllNodesAreCongested() {
    runFor(Duration.ofSeconds(1), id -> id == 3 ? SLOW_MS : FAST_MS);
    runFor(Duration.ofMinutes(1), _ -> SLOW_MS);

    assertThat(moveNanos).isEmpty();
  }

  @Test
  void shouldMoveNothingToNeighborsThatAreLittleFaster() {
    runFor(Duration.ofMinutes(1), id -> id == 3 ? 160 : 90);
    runFor(Duration.ofMinutes(1), id -> id == 3 ? 110 : 40);

    assertThat(moveNanos).isEmpty();
  }

  @Test
  void shouldIgnoreShortCongestion() {
    for (int count = 0; count < 20; count++) {
      runFor(Duration.ofSeconds(1), id -> id == 3 ? SLOW_MS : FAST_MS);
      runFor(Duration.ofSeconds(1), _ -> FAST_MS);
    }

    assertThat(moveNanos).isEmpty();
  }

  @Test
  void shouldSettleWhereNodeIsBusyButNotCongested() {
    runFor(Duration.ofHours(1), id -> id == 3 ? 12L * listServedShards(3).size() : FAST_MS);

    assertThat(listServedShards(3)).hasSizeBetween(6, 12);
    assertThat(moveNanos).allMatch(nanos -> nanos < Duration.ofMinutes(1).toNanos());
  }

  @Test
  void shouldRetryReturnEverMoreRarelyAndReturnAllAfterRecovery() {
    runFor(
        Duration.ofHours(1), id -> id == 3 && listServedShards(3).size() > 12 ? SLOW_MS : FAST_MS);

    // Two returns and an offload in each of two intervals of 16 minutes.
    assertThat(moveNanos)
        .filteredOn(nanos -> nanos > Duration.ofMinutes(30).toNanos())
        .hasSizeLessThanOrEqualTo(6);

    runFor(Duration.ofMinutes(20), _ -> FAST_MS);

    assertThat(getOffload(3)).isEqualTo(FetchOffload.NONE);
  }

  @Test
  void shouldFirstMoveShardsOfDeadNeighbor() {
    view.publish(builder.updateNode(6, node -> node.withAlive(false)).build());

    runFor(Duration.ofSeconds(4), id -> id == 3 ? SLOW_MS : FAST_MS);

    assertThat(listServedShards(3)).allMatch(id -> getShard(id).replicas().contains(3));
  }

  @Test
  void shouldPassShardsOfLostTargetToOtherNeighbor() {
    runFor(Duration.ofSeconds(20), id -> id == 3 ? SLOW_MS : FAST_MS);
    FetchOffload previous = getOffload(3);

    view.publish(builder.updateNode(6, node -> node.withAlive(false)).build());
    runFor(TICK, _ -> FAST_MS);

    assertThat(getOffload(3).targetIds()).containsOnlyKeys(previous.targetIds().keySet());
    assertThat(getOffload(3).targetIds().values()).containsOnly(0);
  }

  @Test
  void shouldReturnFromDemotionWithLedShardsAndTakeOthersBackInSteps() {
    List<ShardId> share = listServedShards(3);
    demoteNode(Demotion.Cause.ROUND_TRIP, SLOW_MS);
    runFor(Duration.ofMinutes(10), _ -> FAST_MS);
    List<ShardId> neighborShardIds = listServedShards(0);

    setDemotion(null);
    runFor(OffloadPlanner.MIN_RETURN_DELAY.minusSeconds(1), _ -> FAST_MS);

    List<ShardId> ledShardIds = listServedShards(3);
    assertThat(ledShardIds).isNotEmpty().allMatch(id -> getShard(id).leaderId() == 3);
    assertThat(neighborShardIds).containsAll(listServedShards(0));

    runFor(Duration.ofSeconds(2), _ -> FAST_MS);
    assertThat(listServedShards(3)).hasSizeBetween(ledShardIds.size() + 1, share.size() - 1);

    runFor(Duration.ofMinutes(4), _ -> FAST_MS);
    assertThat(listServedShards(3)).isEqualTo(share);
  }

  @Test
  void shouldKeepOffloadDuringDemotion() {
    runFor(Duration.ofSeconds(4), id -> id == 3 ? SLOW_MS : FAST_MS);
    List<ShardId> reducedShare = listServedShards(3);
    demoteNode(Demotion.Cause.DISK, FAST_MS);
    runFor(Duration.ofMinutes(10), _ -> FAST_MS);

    setDemotion(null);
    runFor(TICK, _ -> FAST_MS);

    assertThat(listServedShards(3)).isEqualTo(reducedShare).hasSizeLessThan(SHARD_COUNT / 3);
  }

  @Test
  void shouldOffloadNothingForDemotionWithAnotherCauseThanCongestion() {
    demoteNode(Demotion.Cause.ROUND_TRIP, FAST_MS);
    setDemotion(null);
    demoteNode(Demotion.Cause.DISK, SLOW_MS);

    assertThat(moveNanos).isEmpty();
  }

  /** Demotes node 3, whose last measurement is of the time in which it still served its shards. */
  private void demoteNode(Demotion.Cause cause, long transferMs) {
    Map<ShardId, Long> bytesByShard = measureBytes(3);
    setDemotion(new Demotion(cause, 50, 5));
    planOffload(3, transferMs, bytesByShard);
  }

  private void setDemotion(@Nullable Demotion demotion) {
    view.publish(builder.updateMembership(current -> current.withDemotion(3, demotion)).build());
  }

  private void runFor(Duration duration, IntToLongFunction transferMsByNode) {
    for (long count = duration.dividedBy(TICK); count > 0; count--) {
      nowNanos += TICK.toNanos();
      for (int nodeId : SITE_NODE_IDS) {
        planOffload(nodeId, transferMsByNode.applyAsLong(nodeId), measureBytes(nodeId));
      }
    }
  }

  private Map<ShardId, Long> measureBytes(int nodeId) {
    Map<ShardId, Long> bytesByShard = new HashMap<>();
    listServedShards(nodeId).forEach(shardId -> bytesByShard.put(shardId, 1L << 20));
    return bytesByShard;
  }

  private void planOffload(int nodeId, long transferMs, Map<ShardId, Long> bytesByShard) {
    long transferNanos = Duration.ofMillis(transferMs).toNanos();
    applyOffload(
        nodeId,
        requireNonNull(planners.get(nodeId)).planOffload(nowNanos, transferNanos, bytesByShard));
  }

  private void applyOffload(int nodeId, FetchOffload offload) {
    if (!offload.targetIds().equals(getOffload(nodeId).targetIds())) {
      moveNanos.add(nowNanos);
    }
    if (!offload.equals(getOffload(nodeId))) {
      builder.updateNode(nodeId, node -> new NodeInfo(node.descriptor(), 1, node.alive(), offload));
      view.publish(builder.build());
    }
  }

  private List<ShardId> listServedShards(int nodeId) {
    List<ShardId> shardIds = new ArrayList<>();
    for (int index = 0; index < SHARD_COUNT; index++) {
      ShardId shardId = new ShardId(STREAM_ID, index);
      ShardInfo shard = getShard(shardId);
      int leaderId = directory.findLiveLeaderId(shard);
      if (directory.getSiteView(SITE).selectLeaderId(shardId, shard, leaderId) == nodeId) {
        shardIds.add(shardId);
      }
    }
    return shardIds;
  }

  private ShardInfo getShard(ShardId shardId) {
    return requireNonNull(view.getMetadata().getShard(shardId));
  }

  private FetchOffload getOffload(int nodeId) {
    return requireNonNull(view.getMetadata().getNode(nodeId)).getFetchOffload();
  }
}
