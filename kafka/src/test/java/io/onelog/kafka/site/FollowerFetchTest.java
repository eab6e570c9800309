package io.onelog.kafka.site;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.KafkaCluster.getSite;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers read from a follower, through a site port or with {@code client.rack}. */
class FollowerFetchTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSites(false);
  private final int leaderId = cluster.getShard(0).leaderId();
  private final int followerId = (leaderId + 1) % KafkaCluster.NODE_COUNT;
  private final WireClient leader = cluster.connectToLeader(0);
  private final WireClient client = cluster.connectInSite(followerId);

  @BeforeEach
  void appendRecords() {
    appendValues(leader, "a");
    appendValues(leader, "b");
    cluster.runFor(Duration.ofMillis(100));
  }

  @Test
  void shouldReadFromLocalReplica() {
    PartitionData result = fetch(client, 0);

    assertThat(getValues(result)).containsExactly("a", "b");
    assertThat(result.highWatermark()).isEqualTo(2);
    assertThat(cluster.getCount(followerId, "onelog.kafka.forwarded", "api", "Fetch")).isZero();
  }

  @Test
  void shouldReadFromLeaderWhileLocalDiskStalls() {
    IntStream.range(0, 300).forEach(_ -> appendValues(leader, "x".repeat(20_000)));
    cluster.runFor(Duration.ofSeconds(5));
    Duration latency = Duration.ofHours(1);
    cluster.getProcess(followerId).getHost().getDisk().setLatency(latency, latency);

    WireClient.Call<FetchResponseData> call =
        client.send(createFetch(0, 0), Requests.FETCH_VERSION);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(call.isDone()).isTrue();
    assertThat(getValues(Requests.getResult(call.awaitResponse()))).startsWith("a", "b");
  }

  @Test
  void shouldNotRefuseOffsetWhoseDeletionMayBeCanceled() {
    Replica replica =
        requireNonNull(cluster.getNodes().findLeader(new ShardId(cluster.getStream().id(), 0)));
    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
    cluster.getNodes().delayMetadata(leaderId);
    cluster
        .getSimulator()
        .runUntil(() -> replica.getPendingLogStartOffset() > 0, KafkaCluster.TIMEOUT);

    PartitionData result =
        fetch(cluster.connect(followerId), createFetch(0, 0).setRackId(getSite(followerId)));

    assertError(result.errorCode(), Errors.OFFSET_NOT_AVAILABLE);
  }

  @Test
  void shouldEndLongPollAtCommit() {
    WireClient.Call<FetchResponseData> call = client.send(createFetch(2, 10_000), FETCH_VERSION);
    cluster.runFor(Duration.ofMillis(100));

    appendValues(leader, "c");
    cluster.runFor(Duration.ofMillis(100));

    assertThat(call.isDone()).isTrue();
    assertThat(getValues(getResult(call.awaitResponse()))).containsExactly("c");
  }

  @Test
  void shouldIncludeEveryAcknowledgedWriteInHighWatermark() {
    appendValues(leader, "c");

    // The follower learns of this commit only with the leader's next message.
    assertThat(fetch(client, createFetch(0, 0)).highWatermark()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void shouldReportNoEndOfLogWhileCutOff(int offset) {
    int otherId = 3 - leaderId - followerId;
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("node" + followerId), List.of("node" + leaderId, "node" + otherId));
    appendValues(leader, "c", "d");

    for (int count = 0; count < 30; count++) {
      PartitionData result = fetch(client, offset);
      assertError(result.errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
      assertThat(result.highWatermark()).isEqualTo(-1);
    }
    assertThat(fetch(client, 0).highWatermark()).isEqualTo(-1);
  }

  @Test
  void shouldLeaveOffsetsOutOfRangeToLeader() {
    deleteFirstRecord();

    assertError(fetch(client, 0).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
    assertError(fetch(client, 3).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
    assertThat(cluster.getCount(followerId, "onelog.kafka.forwarded", "api", "Fetch")).isEqualTo(2);
  }

  @Test
  void shouldNameLocalNodeInHintAfterFailover() {
    int oldEpoch = cluster.getShard(0).leaderEpoch();
    cluster.crashNode(leaderId);
    cluster.waitUntilWritable();
    FetchRequestData request = createFetch(0, 100);
    request
        .topics()
        .getFirst()
        .setTopic("")
        .setTopicId(ClusterView.getTopicId(cluster.getStream()));
    Requests.getQuery(request).setCurrentLeaderEpoch(oldEpoch);

    for (int nodeId : List.of(followerId, 3 - leaderId - followerId)) {
      FetchResponseData response = cluster.connectInSite(nodeId).call(request, 16);

      assertError(getResult(response).errorCode(), Errors.FENCED_LEADER_EPOCH);
      assertThat(getResult(response).currentLeader().leaderId()).isEqualTo(nodeId);
      assertThat(response.nodeEndpoints().find(nodeId).port())
          .isEqualTo(KafkaCluster.getSitePort(getSite(nodeId)));
    }
  }

  @Test
  void shouldSendConsumerToFollowerInItsRack() {
    FetchRequestData request = createFetch(0, 10_000).setRackId(getSite(followerId));

    PartitionData redirect = fetch(leader, request);

    assertThat(redirect.preferredReadReplica()).isEqualTo(followerId);
    assertThat(getValues(redirect)).isEmpty();
    assertThat(getValues(fetch(cluster.connect(followerId), request))).containsExactly("a", "b");
  }

  /** Such a consumer keeps its preferred replica after an error. */
  @Test
  void shouldNameLeaderToConsumerWithoutEpochsOnNodeWithoutReplica() {
    int nodeId = cluster.addNodeWithoutReplicas();
    FetchRequestData request = createFetch(0, 100).setRackId(getSite(followerId));

    PartitionData result = fetch(cluster.connect(nodeId), request);

    assertError(result.errorCode(), Errors.NONE);
    assertThat(result.preferredReadReplica()).isEqualTo(leaderId);
    assertThat(result.highWatermark()).isEqualTo(-1);
    Requests.getQuery(request).setCurrentLeaderEpoch(cluster.getShard(0).leaderEpoch());
    assertError(fetch(cluster.connect(nodeId), request).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void shouldNameLeaderToConsumerWithoutEpochsThatHasReadCutOffReplica() {
    int otherId = 3 - leaderId - followerId;
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of("node" + followerId), List.of("node" + leaderId, "node" + otherId));
    cluster.runFor(Duration.ofSeconds(5));
    WireClient consumer = cluster.connect(followerId);

    PartitionData backlog = fetch(consumer, createFetch(0, 100).setRackId(getSite(followerId)));
    PartitionData end = fetch(consumer, createFetch(2, 100).setRackId(getSite(followerId)));

    assertThat(getValues(backlog)).containsExactly("a", "b");
    assertThat(end.preferredReadReplica()).isEqualTo(leaderId);
    assertThat(end.highWatermark()).isEqualTo(-1);
  }

  @Test
  void shouldNotNameStoppedLeaderAsPreferredReplica() {
    cluster.crashAllExcept(followerId);
    cluster.runFor(Duration.ofSeconds(5));

    PartitionData result =
        fetch(cluster.connect(followerId), createFetch(2, 100).setRackId(getSite(followerId)));

    assertError(result.errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void shouldKeepConsumerAtLeaderWithoutSuitableFollower() {
    assertThat(getValues(fetch(leader, createFetch(0, 0).setRackId(getSite(leaderId))))).hasSize(2);
    assertThat(getValues(fetch(leader, createFetch(0, 0).setRackId("unknown")))).hasSize(2);
    assertError(fetch(cluster.connect(followerId), 0).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);

    cluster.crashNode(followerId);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getValues(fetch(leader, createFetch(0, 0).setRackId(getSite(followerId)))))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void shouldSendConsumerWithRackBackForOffsetOutOfRange(int offset) {
    deleteFirstRecord();
    FetchRequestData request = createFetch(offset, 100).setRackId(getSite(followerId));

    PartitionData result = fetch(cluster.connect(followerId), request);

    // librdkafka returns to the leader if its offset exceeds a follower's high watermark.
    assertError(result.errorCode(), Errors.OFFSET_OUT_OF_RANGE);
    assertThat(result.highWatermark()).isEqualTo(-1);
    assertError(fetch(leader, request).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
  }

  private void deleteFirstRecord() {
    DeleteRecordsRequestData.DeleteRecordsTopic topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic().setName(TOPIC);
    topic.partitions().add(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(1));
    DeleteRecordsResponseData response =
        client.call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2);
    assertThat(response.topics().find(TOPIC).partitions().find(0).lowWatermark()).isEqualTo(1);
  }
}
