package io.onelog.kafka.protocol;

import static io.onelog.kafka.testing.Requests.METADATA_VERSION;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createMetadata;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expensive requests are all served, in each connection's order, and cheap ones overtake them. */
class ExpensiveRequestTest {
  private static final int EXPENSIVE_COUNT = 20;
  private static final MemoryRecords EXPENSIVE_BATCH =
      MemoryRecords.withRecords(
          Compression.zstd().build(),
          Collections.nCopies(3, new SimpleRecord(new byte[1 << 20])).toArray(SimpleRecord[]::new));

  private final KafkaCluster cluster = new KafkaCluster();
  private final WireClient bystander = cluster.connectToLeader(0);

  @ParameterizedTest
  @CsvSource({"256, false", "257, true"})
  void shouldCloseConnectionThatRepeatsNameTooOften(int repeatCount, boolean expectedClosed) {
    MetadataRequestData request = createMetadata(KafkaCluster.TOPIC);
    request.setTopics(Collections.nCopies(repeatCount, request.topics().getFirst()));
    WireClient client = cluster.connectToLeader(0);

    var call = client.send(request, METADATA_VERSION);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.isClosed()).isEqualTo(expectedClosed);
    assertThat(call.isDone()).isEqualTo(!expectedClosed);
  }

  @Test
  void shouldServeMetadataForManyTopicIds() {
    MetadataRequestData request = new MetadataRequestData();
    for (int index = 0; index < 300; index++) {
      request
          .topics()
          .add(new MetadataRequestData.MetadataRequestTopic().setTopicId(new Uuid(1, index)));
    }

    var call = bystander.send(request, 12);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(call.isDone()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10000, false", "10001, true"})
  void shouldServeUnknownTopicIdsUpToLimit(int topicCount, boolean expectedClosed) {
    MetadataRequestData metadata = new MetadataRequestData();
    DeleteTopicsRequestData deletion = new DeleteTopicsRequestData().setTimeoutMs(5000);
    for (int index = 0; index < topicCount; index++) {
      Uuid id = new Uuid(1, index);
      metadata
          .topics()
          .add(new MetadataRequestData.MetadataRequestTopic().setName(null).setTopicId(id));
      deletion.topics().add(new DeleteTopicsRequestData.DeleteTopicState().setTopicId(id));
    }
    WireClient deleter = cluster.connectToLeader(0);

    // The client's codec would take cubic time to decode the responses.
    bystander.setReadEnabled(false);
    deleter.setReadEnabled(false);
    var _ = bystander.send(metadata, 12);
    var _ = deleter.send(deletion, 6);
    cluster.runFor(Duration.ofSeconds(5));

    int leaderId = cluster.getShard(0).leaderId();
    assertThat(
            cluster.getCount(
                leaderId, "onelog.kafka.connections.closed", "reason", "malformed_request"))
        .isEqualTo(expectedClosed ? 2 : 0);
    assertThat(cluster.getCount(leaderId, "onelog.kafka.requests", "api", "DeleteTopics"))
        .isEqualTo(expectedClosed ? 0 : 1);
  }

  @Test
  void shouldServeOtherProducerBetweenBatchesOfOneRequest() {
    ProduceRequestData request = createProduce(0, EXPENSIVE_BATCH);
    var topic = request.topicData().iterator().next();
    topic.setPartitionData(Collections.nCopies(EXPENSIVE_COUNT, topic.partitionData().getFirst()));
    WireClient client = cluster.connectToLeader(0);
    var expensiveCall = client.<ProduceResponseData>send(request, PRODUCE_VERSION);
    var laterCall =
        client.<ProduceResponseData>send(createProduce(0, createBatch("later")), PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(20));

    assertThat(produce(bystander, 0, createBatch("a")).baseOffset()).isEqualTo(3);

    assertThat(expensiveCall.awaitResponse().responses().iterator().next().partitionResponses())
        .extracting(PartitionProduceResponse::baseOffset)
        .startsWith(0L, 4L)
        .isSorted();
    assertThat(getResult(laterCall.awaitResponse()).baseOffset())
        .isEqualTo(3 * EXPENSIVE_COUNT + 1);
  }

  @Test
  void shouldServeOtherProducerBetweenBatchesOfManyConnections() {
    var calls =
        connectClients().stream()
            .map(
                client ->
                    client.<ProduceResponseData>send(
                        createProduce(0, EXPENSIVE_BATCH), PRODUCE_VERSION))
            .toList();
    cluster.runFor(Duration.ofMillis(20));
    MemoryRecords cheapBatch =
        MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[1]));

    assertThat(produce(bystander, 0, cheapBatch).baseOffset()).isEqualTo(3);

    assertThat(calls.stream().map(call -> getResult(call.awaitResponse()).baseOffset()))
        .containsAll(
            LongStream.range(1, EXPENSIVE_COUNT).map(index -> 3 * index + 1).boxed().toList());
  }

  /** At the pause of {@link #EXPENSIVE_BATCH}, these would take two seconds of simulated time. */
  @Test
  void shouldPauseOnlyBrieflyAfterLargeBatchWithOrdinaryCompressionRatio() {
    byte[] randomBytes = new byte[40_000];
    Random random = new Random(1);
    SimpleRecord[] records = new SimpleRecord[3];
    for (int index = 0; index < records.length; index++) {
      random.nextBytes(randomBytes);
      records[index] = new SimpleRecord(Arrays.copyOf(randomBytes, 1 << 20));
    }
    MemoryRecords batch = MemoryRecords.withRecords(Compression.zstd().build(), records);

    var calls =
        connectClients().stream()
            .map(
                client ->
                    client.<ProduceResponseData>send(createProduce(0, batch), PRODUCE_VERSION))
            .toList();
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(calls)
        .allMatch(call -> call.isDone() && getResult(call.awaitResponse()).errorCode() == 0);
  }

  @Test
  void shouldAppendWaitingBatchOfUnacknowledgedProducerThatHasClosed() {
    produce(bystander, 0, EXPENSIVE_BATCH);
    WireClient client = cluster.connectToLeader(0);
    client.sendBytes(
        WireClient.encodeFrame(
            createProduce(0, EXPENSIVE_BATCH).setAcks((short) 0), PRODUCE_VERSION, 1));
    client.closeGracefully();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(produce(bystander, 0, createBatch("a")).baseOffset()).isEqualTo(6);
  }

  @Test
  void shouldKeepNoWaitingBatchOfResetConnectionWhoseTimeoutHadPassed() {
    produce(bystander, 0, EXPENSIVE_BATCH);
    List<WireClient> clients = connectClients();
    clients.forEach(
        client -> client.send(createProduce(0, EXPENSIVE_BATCH).setTimeoutMs(1), PRODUCE_VERSION));
    cluster.runFor(Duration.ofMillis(30));
    clients.forEach(WireClient::close);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(
            cluster.getCount(cluster.getShard(0).leaderId(), "onelog.kafka.expensive.operations"))
        .isEqualTo(1);
  }

  @Test
  void shouldServeOtherProducerBetweenRequestsWithManyElements() {
    MetadataRequestData request = createMetadata(KafkaCluster.TOPIC);
    request
        .setTopics(
            IntStream.range(0, 9_000)
                .mapToObj(
                    index -> new MetadataRequestData.MetadataRequestTopic().setName("t" + index))
                .toList())
        .setAllowAutoTopicCreation(false);
    var calls =
        connectClients().stream()
            .map(client -> client.<MetadataResponseData>send(request, METADATA_VERSION))
            .toList();
    cluster.runFor(Duration.ofMillis(50));

    assertThat(produce(bystander, 0, createBatch("a")).baseOffset()).isZero();

    assertThat(calls.stream().filter(WireClient.Call::isDone).count())
        .isLessThan(EXPENSIVE_COUNT / 2);
    calls.forEach(call -> assertThat(call.awaitResponse().topics()).hasSize(9_000));
  }

  private List<WireClient> connectClients() {
    return Stream.generate(() -> cluster.connectToLeader(0)).limit(EXPENSIVE_COUNT).toList();
  }
}
