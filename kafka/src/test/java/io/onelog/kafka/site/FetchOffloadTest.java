package io.onelog.kafka.site;

import static io.onelog.kafka.testing.KafkaCluster.PARTITION_COUNT;
import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getQuery;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.produce;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.fetch.FetchConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.FetchOffload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 has all replicas of its site, and passes partitions to a neighbor that has none. */
class FetchOffloadTest {
  private static final int RECORD_COUNT = 3;

  private final KafkaCluster cluster =
      KafkaCluster.createWithSites(
          KafkaConfig.DEFAULT.withFetch(FetchConfig.DEFAULT.withOffload()), false);
  private final int neighborId = cluster.addNodeWithoutReplicas();
  private final WireClient client = cluster.connectInSite(0);
  private final int followedPartition =
      IntStream.range(0, PARTITION_COUNT)
          .filter(partition -> cluster.getShard(partition).leaderId() != 0)
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void appendRecords() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int count = 0; count < RECORD_COUNT; count++) {
        assertError(
            produce(client, partition, createBatch("x".repeat(12_000))).errorCode(), Errors.NONE);
      }
    }
    cluster.runFor(Duration.ofMillis(100));
  }

  @Test
  void shouldOffloadWhileResponsesAreSlowAndReturnAfterwards() {
    setClientDelay(Duration.ofMillis(200));
    fetchUntil(() -> listLeaderIds().contains(neighborId));
    int partition = listLeaderIds().indexOf(neighborId);

    assertThat(cluster.getShard(partition).leaderId()).isNotZero();
    assertThat(getValues(fetchPartition(cluster.connectInSite(neighborId), partition)))
        .hasSize(RECORD_COUNT);

    setClientDelay(Duration.ZERO);
    cluster.runFor(OffloadPlanner.MIN_RETURN_DELAY.plusSeconds(5));

    assertThat(listLeaderIds()).containsOnly(0);
  }

  @Test
  void shouldKeepPartitionsOfFastNode() {
    long endNanos = cluster.getSimulator().getNowNanos() + Duration.ofSeconds(6).toNanos();

    fetchUntil(() -> cluster.getSimulator().getNowNanos() >= endNanos);

    assertThat(getOffload()).isEqualTo(FetchOffload.NONE);
  }

  @Test
  void shouldRefuseOnlyMovedPartitionAndServeClientThatStays() {
    offloadPartition();
    fetchAll();
    cluster.runFor(Duration.ofMillis(300));

    for (PartitionData result : fetchAll()) {
      boolean hasMoved = result.partitionIndex() == followedPartition;
      assertError(result.errorCode(), hasMoved ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE);
      assertThat(getValues(result)).hasSize(hasMoved ? 0 : RECORD_COUNT);
      assertThat(result.preferredReadReplica()).isEqualTo(-1);
    }
    assertThat(fetchAll()).allMatch(result -> getValues(result).size() == RECORD_COUNT);
  }

  @Test
  void shouldSendClientBackToNodeWithReplica() {
    WireClient stayingClient = cluster.connectInSite(neighborId);
    assertThat(getValues(fetchPartition(stayingClient, 0))).hasSize(RECORD_COUNT);
    cluster.runFor(Duration.ofMillis(300));

    assertError(fetchPartition(stayingClient, 0).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void shouldEndOffloadWhenTargetDies() {
    offloadPartition();

    cluster.crashNode(neighborId);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listLeaderIds()).containsOnly(0);
    assertThat(getOffload()).isEqualTo(FetchOffload.NONE);
  }

  private void offloadPartition() {
    ShardId shardId = new ShardId(cluster.getStream().id(), followedPartition);
    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(
            0, new Command.SetFetchOffload(new FetchOffload(false, Map.of(shardId, neighborId))));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(listLeaderIds().get(followedPartition)).isEqualTo(neighborId);
  }

  private FetchOffload getOffload() {
    return requireNonNull(cluster.getNodes().getMetadata().getNode(0)).getFetchOffload();
  }

  private void setClientDelay(Duration delay) {
    cluster.getSimulator().getNetwork().setHostDelay("client", delay);
  }

  private void fetchUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).isLessThan(200);
      fetchAll();
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private List<PartitionData> fetchAll() {
    FetchRequestData request = createFetch(0, 100);
    request
        .topics()
        .getFirst()
        .setPartitions(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> getQuery(createFetch(0, 0)).setPartition(partition))
                .toList());
    FetchResponseData response = client.call(request, FETCH_VERSION);
    return response.responses().getFirst().partitions();
  }

  private static PartitionData fetchPartition(WireClient connection, int partition) {
    FetchRequestData request = createFetch(0, 100);
    getQuery(request).setPartition(partition);
    return fetch(connection, request);
  }

  private List<Integer> listLeaderIds() {
    return describeTopic(client, TOPIC).partitions().stream()
        .map(result -> result.leaderId())
        .toList();
  }
}
