package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.junit.jupiter.api.Test;

class MetadataDuringElectionTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final ShardInfo shard = cluster.getShard(0);
  private final WireClient follower = cluster.connect(shard.replicas().getLast());

  @Test
  void shouldNameTheWinnerOfRunningElection() {
    cluster.crashNode(shard.leaderId());
    cluster.getSimulator().runUntil(() -> !cluster.getShard(0).hasLeader(), KafkaCluster.TIMEOUT);

    MetadataResponsePartition partition = describeTopic(follower, TOPIC).partitions().getFirst();

    assertThat(partition.leaderId()).isIn(shard.replicas()).isNotEqualTo(shard.leaderId());
  }

  @Test
  void shouldStopDelayingResponsesWhenNoLeaderCanBeElected() {
    cluster.crashNode(shard.leaderId());
    cluster.crashNode(shard.replicas().get(1));
    cluster.runFor(Duration.ofMillis(100));
    describeTopic(follower, TOPIC);
    long startNanos = cluster.getSimulator().getNowNanos();

    describeTopic(follower, TOPIC);

    assertThat(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }
}
