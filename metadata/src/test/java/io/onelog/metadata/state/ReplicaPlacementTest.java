package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StopLease;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
  @ParameterizedTest
  @CsvSource({
    "3, 0, 48",
    "4, 0, 48",
    "5, 0, 48",
    "6, 3, 48",
    "6, 2, 48",
    "7, 0, 48",
    "12, 3, 48",
    "12, 4, 3000"
  })
  void shouldBalanceLeadersAndReplicasAcrossRacks(int nodeCount, int rackCount, int shardCount) {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      builder.putNode(createNode(nodeId, rackCount == 0 ? "" : "rack" + nodeId % rackCount, true));
    }
    List<ShardInfo> shards = placeShards(builder.build(), shardCount);

    assertThat(shards)
        .allSatisfy(shard -> assertThat(shard.replicas()).hasSize(3).doesNotHaveDuplicates());
    if (rackCount > 0) {
      assertThat(shards)
          .allSatisfy(
              shard ->
                  assertThat(shard.replicas().stream().map(id -> id % rackCount).distinct())
                      .hasSize(Math.min(3, rackCount)));
    }
    assertBalanced(shards.stream().map(ShardInfo::leaderId).toList(), nodeCount);
    assertBalanced(shards.stream().flatMap(shard -> shard.replicas().stream()).toList(), nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "6, 3", "9, 3", "15, 3", "24, 3"})
  void shouldLeadEqualShardIndexesOfStreamsOnOneNode(int nodeCount, int rackCount) {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      builder.putNode(
          createNode(nodeId, rackCount == 0 ? "" : "rack" + nodeId * rackCount / nodeCount, true));
    }
    List<ShardInfo> allShards = new ArrayList<>();
    for (int streamId = 0; streamId < 4; streamId++) {
      List<ShardInfo> shards = placeShards(builder.build(), 48);
      builder.putStream(
          new StreamInfo(
              streamId,
              new UUID(1, streamId),
              "s" + streamId,
              StreamConfig.createDefault("s"),
              shards));
      allShards.addAll(shards);
      for (int index = 0; index < 48 - 48 % nodeCount; index++) {
        assertThat(shards.get(index).leaderId()).isEqualTo(allShards.get(index).leaderId());
      }
      assertBalanced(
          shards.stream().flatMap(shard -> shard.replicas().stream()).toList(), nodeCount);
    }

    assertBalanced(allShards.stream().map(ShardInfo::leaderId).toList(), nodeCount);
  }

  @Test
  void shouldSpreadSingleShardStreamsOverNodes() {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder().addNodes(6);
    List<Integer> leaderIds = new ArrayList<>();
    for (int streamId = 0; streamId < 12; streamId++) {
      List<ShardInfo> shards = placeShards(builder.build(), 1);
      builder.putStream(
          new StreamInfo(
              streamId,
              new UUID(1, streamId),
              "s" + streamId,
              StreamConfig.createDefault("s"),
              shards));
      leaderIds.add(shards.getFirst().leaderId());
    }
    assertBalanced(leaderIds, 6);
  }

  @Test
  void shouldPlaceReplicasInAbsentThirdSite() {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder();
    IntStream.range(0, 6)
        .forEach(id -> builder.putNode(createNode(id, "rack" + id % 3, id % 3 != 2)));

    assertThat(placeShards(builder.build(), 12))
        .allSatisfy(
            shard -> {
              assertThat(shard.replicas().stream().map(id -> id % 3))
                  .containsExactlyInAnyOrder(0, 1, 2);
              assertThat(shard.isr().stream().map(id -> id % 3)).containsExactlyInAnyOrder(0, 1);
              assertThat(shard.isr()).contains(shard.leaderId());
            });
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 4", "2, 3", "4, 5"})
  void shouldNotPlaceShardOnTwoHoldersOfStopLeases(int firstId, int secondId) {
    ClusterMetadataBuilder builder = new ClusterMetadataBuilder();
    IntStream.range(0, 6).forEach(id -> builder.putNode(createNode(id, "rack" + id % 3, true)));
    StopLease lease = new StopLease(1, false);
    builder.updateMembership(
        membership -> membership.withStopLease(firstId, lease).withStopLease(secondId, lease));

    assertThat(placeShards(builder.build(), 50))
        .noneMatch(shard -> shard.replicas().containsAll(List.of(firstId, secondId)))
        .allMatch(shard -> shard.replicas().stream().map(id -> id % 3).distinct().count() == 3);
  }

  private static NodeInfo createNode(int nodeId, String rack, boolean isAlive) {
    return new NodeInfo(
        new NodeDescriptor(
            nodeId, List.of(NodeRole.STORAGE), rack, new HostPort("host", 1), null, null, null),
        1,
        isAlive);
  }

  private static void assertBalanced(List<Integer> nodeIds, int nodeCount) {
    List<Integer> counts =
        IntStream.range(0, nodeCount).mapToObj(id -> Collections.frequency(nodeIds, id)).toList();
    assertThat(Collections.max(counts) - Collections.min(counts))
        .as("counts=%s", counts)
        .isLessThanOrEqualTo(1);
  }

  private static List<ShardInfo> placeShards(ClusterMetadata metadata, int shardCount) {
    StreamTotals totals = new StreamTotals();
    metadata.getStreams().forEach(stream -> totals.countStream(stream, 1));
    return ReplicaPlacement.placeShards(metadata, totals, 3, shardCount, 1, ClusterVersion.NEWEST);
  }
}
