package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.PlacementConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.load.ReplicaSample;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The whole path from the nodes' samples to the preferred leaders. */
class LoadBalancingTest extends ClusterTestBase {
  private static final long BUSY_BYTES_PER_MILLISECOND = 10_000;

  @Test
  void shouldSeparateBusyShardsOfOneLeaderOnceAndOnlyAfterInterval() {
    cluster.startVoters();
    List<ShardId> busyIds = new ArrayList<>();
    getMetadata()
        .forEachShard(
            (shardId, shard) -> {
              if (shardId.streamId() != StreamInfo.SESSION_STREAM_ID
                  && shard.leaderId() == 0
                  && busyIds.size() < 3) {
                busyIds.add(shardId);
              }
            });
    for (SimulatedMetadataCluster.Node node : cluster.getRunningNodes()) {
      node.service()
          .setReplicaSource(
              callback -> {
                long appendedBytes =
                    TimeUnit.NANOSECONDS.toMillis(simulator.getNowNanos())
                        * BUSY_BYTES_PER_MILLISECOND;
                callback.accept(
                    busyIds.stream().map(id -> new ReplicaSample(id, 1, appendedBytes)).toList());
              },
              () -> false);
    }
    Duration interval = PlacementConfig.DEFAULT.profileInterval();
    simulator.runFor(interval.minus(TIMEOUT));
    assertThat(listPreferredLeaders(busyIds)).containsExactly(0, 0, 0);

    simulator.runFor(TIMEOUT.multipliedBy(2));
    assertThat(listPreferredLeaders(busyIds)).containsExactlyInAnyOrder(0, 1, 2);

    long version = getMetadata().getVersion();
    simulator.runFor(interval);
    assertThat(getMetadata().getVersion()).isEqualTo(version);
  }

  private List<Integer> listPreferredLeaders(List<ShardId> shardIds) {
    return shardIds.stream().map(id -> getMetadata().getShard(id).getPreferredLeaderId()).toList();
  }
}
