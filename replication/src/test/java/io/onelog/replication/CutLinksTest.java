package io.onelog.replication;

import static io.onelog.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeLink;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three cut links among three storage nodes, 0 to 2, and three voters, 3 to 5. */
class CutLinksTest {
  private static final int NODE_COUNT = 6;

  /** There are 455 combinations. */
  private static final int STRIDE = Integer.getInteger("onelog.test.stride", 23);

  static Stream<List<NodeLink>> listCombinations() {
    List<NodeLink> links = new ArrayList<>();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      for (int lowerId = 0; lowerId < nodeId; lowerId++) {
        links.add(NodeLink.between(lowerId, nodeId));
      }
    }
    List<List<NodeLink>> combinations = new ArrayList<>();
    for (int third = 0; third < links.size(); third++) {
      for (int second = 0; second < third; second++) {
        for (int first = 0; first < second; first++) {
          combinations.add(List.of(links.get(first), links.get(second), links.get(third)));
        }
      }
    }
    return IntStream.iterate(0, index -> index < combinations.size(), index -> index + STRIDE)
        .mapToObj(combinations::get);
  }

  @ParameterizedTest
  @MethodSource("listCombinations")
  void shouldWriteUnlessNoTwoReplicasReachEachOther(List<NodeLink> cutLinks) {
    TestCluster cluster = new TestCluster(Options.DEFAULT.withSeparateController());
    cluster.writeBatches(1);

    cutLinks.forEach(link -> cluster.partitionNode(link.lowerId(), List.of(link.higherId())));
    cluster.runFor(Duration.ofSeconds(20));

    if (cutLinks.stream().allMatch(link -> link.higherId() <= 2)) {
      Replica leader = cluster.getCluster().findLeader(SHARD);
      assertThat(leader != null && leader.isWritable()).isFalse();
    } else {
      List<String> unwritable = new ArrayList<>();
      cluster
          .getCluster()
          .getMetadata()
          .forEachShard(
              (shardId, shard) -> {
                Replica leader = cluster.getCluster().findLeader(shardId);
                if (leader == null || !leader.isWritable()) {
                  unwritable.add(shardId + " " + shard);
                }
              });
      assertThat(unwritable).as("with %s", cutLinks).isEmpty();
    }
  }
}
