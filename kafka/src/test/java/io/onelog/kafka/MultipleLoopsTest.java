package io.onelog.kafka;

import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Requests whose partitions belong to different shard loops of node 0. */
class MultipleLoopsTest {
  private static final String TOPIC = "wide";
  private static final int PARTITION_COUNT = 24;
  private static final int LONG_WAIT_MS = 30_000;

  private final KafkaCluster cluster = new KafkaCluster();
  private final WireClient producer = cluster.connect(0);
  private final WireClient consumer = cluster.connect(0);
  private final List<ShardId> shardIds = createTopic();

  @Test
  void shouldKeepOrderOfPipelinedBatchesWhereverTheyAreValidated() {
    List<MemoryRecords> batches =
        List.of(
            MemoryRecords.withRecords(
                Compression.lz4().build(), new SimpleRecord(new byte[3 << 20])),
            createBatch("inline"),
            MemoryRecords.withRecords(
                Compression.gzip().build(), new SimpleRecord(new byte[400_000])),
            createBatch("last"));

    var calls = batches.stream().map(batch -> sendProduce(shardIds, batch)).toList();

    for (int index = 0; index < calls.size(); index++) {
      assertThat(
              calls.get(index).awaitResponse().responses().iterator().next().partitionResponses())
          .extracting(PartitionProduceResponse::baseOffset)
          .containsOnly((long) index);
    }
  }

  @Test
  void shouldAnswerLongPollAtCommitOnAnyLoop() {
    FetchRequestData request = createFetch(LONG_WAIT_MS);
    for (int index = 0; index < shardIds.size(); index++) {
      WireClient.Call<FetchResponseData> poll = consumer.send(request, FETCH_VERSION);
      cluster.runFor(Duration.ofMillis(200));
      assertThat(poll.isDone()).isFalse();

      sendProduce(List.of(shardIds.get(index)), createBatch("v" + index));
      cluster.runFor(Duration.ofMillis(200));

      assertThat(poll.isDone()).isTrue();
      assertThat(listValues(poll.awaitResponse())).containsExactly("v" + index);
      request.topics().getFirst().partitions().get(index).setFetchOffset(1);
    }
  }

  @Test
  void shouldExceedMaxBytesOnlyByTheFirstBatchOfTheWholeResponse() {
    sendProduce(shardIds, createBatch("a")).awaitResponse();

    FetchResponseData response = consumer.call(createFetch(0).setMaxBytes(1), FETCH_VERSION);

    assertThat(listValues(response)).containsExactly("a");
    assertThat(Requests.getValues(Requests.getResult(response))).containsExactly("a");
  }

  @Test
  void shouldConfirmLogEndsOfAllLoopsForEmptyResponse() {
    assertThat(fetchHighWatermarks()).containsOnly(0L);

    cluster.getProcess(1).pause();
    cluster.getProcess(2).pause();

    assertThat(fetchHighWatermarks()).containsOnly(-1L);
  }

  /** Returns the shards that node 0 leads. */
  private List<ShardId> createTopic() {
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName(TOPIC)
                .setNumPartitions(PARTITION_COUNT)
                .setReplicationFactor((short) 3));
    producer.call(request, 7);
    cluster.getNodes().waitUntilHealthy();
    ClusterMetadata metadata = cluster.getNodes().getMetadata();
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new ShardId(metadata.getStreamByName(TOPIC).id(), index))
        .filter(shardId -> metadata.getLeaderId(shardId) == 0)
        .toList();
  }

  private WireClient.Call<ProduceResponseData> sendProduce(
      List<ShardId> targets, MemoryRecords batch) {
    ProduceRequestData request = Requests.createProduce(0, batch);
    request
        .topicData()
        .iterator()
        .next()
        .setName(TOPIC)
        .setPartitionData(
            targets.stream()
                .map(
                    shardId ->
                        new PartitionProduceData().setIndex(shardId.index()).setRecords(batch))
                .toList());
    return producer.send(request, PRODUCE_VERSION);
  }

  private FetchRequestData createFetch(int maxWaitMs) {
    FetchRequestData request = Requests.createFetch(0, maxWaitMs);
    FetchPartition template = Requests.getQuery(request);
    request
        .topics()
        .getFirst()
        .setTopic(TOPIC)
        .setPartitions(
            shardIds.stream()
                .map(shardId -> template.duplicate().setPartition(shardId.index()))
                .toList());
    return request;
  }

  private List<Long> fetchHighWatermarks() {
    FetchResponseData response = consumer.call(createFetch(0), FETCH_VERSION);
    return response.responses().getFirst().partitions().stream()
        .map(PartitionData::highWatermark)
        .toList();
  }

  private static List<String> listValues(FetchResponseData response) {
    return response.responses().getFirst().partitions().stream()
        .flatMap(result -> Requests.getValues(result).stream())
        .toList();
  }
}
