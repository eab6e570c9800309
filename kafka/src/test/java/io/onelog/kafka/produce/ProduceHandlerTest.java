package io.onelog.kafka.produce;

import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.createRecords;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceHandlerTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final int leaderId = cluster.getShard(0).leaderId();
  private final int followerId = (leaderId + 1) % KafkaCluster.NODE_COUNT;
  private final WireClient leader = cluster.connect(leaderId);

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void shouldStoreBatchInEveryCodec(CompressionType codec) {
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.of(codec).build(), createRecords("a", "b"));

    assertError(produce(leader, 0, batch).errorCode(), Errors.NONE);
    assertThat(getValues(fetch(leader, 0))).containsExactly("a", "b");
  }

  @Test
  void shouldRefuseCorruptBatchWithoutAnOffset() {
    MemoryRecords batch = createBatch("a");
    batch.buffer().put(batch.sizeInBytes() - 2, (byte) 0);

    PartitionProduceResponse result = produce(leader, 0, batch);

    assertError(result.errorCode(), Errors.CORRUPT_MESSAGE);
    assertThat(result.baseOffset()).isEqualTo(-1);
  }

  @Test
  void shouldNameTheLeaderWhenSentToFollower() {
    ProduceResponseData response =
        cluster.connect(followerId).call(createProduce(0, createBatch("a")), PRODUCE_VERSION);

    assertError(getResult(response).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getResult(response).currentLeader().leaderId()).isEqualTo(leaderId);
    assertThat(response.nodeEndpoints().find(leaderId).host()).isEqualTo("node" + leaderId);
  }

  /** KafkaJS has lost the first response, and advances its sequence only after a success. */
  @Test
  void shouldKeepReusedSequenceForRetryOfItsFirstBatch() {
    long producerId = initProducer(leader);
    produceIdempotently(producerId, 0, "retried");

    assertError(produceIdempotently(producerId, 0, "concurrent"), Errors.NOT_ENOUGH_REPLICAS);
    assertError(produceIdempotently(producerId, 0, "retried"), Errors.NONE);
    assertError(produceIdempotently(producerId, 1, "concurrent"), Errors.NONE);

    assertThat(getValues(fetch(leader, 0))).containsExactly("retried", "concurrent");
  }

  @Test
  void shouldAppendReusedSequenceIfItsFirstBatchIsNotRetried() {
    long producerId = initProducer(leader);
    produceIdempotently(producerId, 0, "abandoned");
    for (int attempt = 0; attempt < 5; attempt++) {
      assertError(produceIdempotently(producerId, 0, "next"), Errors.NOT_ENOUGH_REPLICAS);
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertError(produceIdempotently(producerId, 0, "next"), Errors.NONE);
  }

  private short produceIdempotently(long producerId, int sequence, String value) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, sequence, createRecords(value));
    return produce(leader, 0, batch).errorCode();
  }

  @Test
  void shouldReturnOriginalOffsetForRetryAfterFailover() {
    appendValues(leader, "first");
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, initProducer(leader), (short) 0, 0, createRecords("a"));
    assertThat(produce(leader, 0, batch).baseOffset()).isEqualTo(1);

    cluster.crashNode(leaderId);
    cluster.waitUntilWritable();
    WireClient newLeader = cluster.connectToLeader(0);

    assertThat(produce(newLeader, 0, batch).baseOffset()).isEqualTo(1);
    assertThat(getValues(fetch(newLeader, 0))).containsExactly("first", "a");
  }

  @Test
  void shouldHoldBatchUntilTheElectionEnds() {
    WireClient follower = cluster.connect(followerId);
    cluster.crashNode(leaderId);
    cluster.getSimulator().runUntil(() -> !cluster.getShard(0).hasLeader(), KafkaCluster.TIMEOUT);
    cluster.runFor(Duration.ofMillis(1));

    PartitionProduceResponse result = produce(follower, 0, createBatch("a"));

    int newLeaderId = cluster.getShard(0).leaderId();
    if (newLeaderId == followerId) {
      assertError(result.errorCode(), Errors.NONE);
    } else {
      assertThat(result.currentLeader().leaderId()).isEqualTo(newLeaderId).isNotNegative();
    }
  }

  @Test
  void shouldReportTimeoutRatherThanRefusalAfterAppend() {
    cluster.getShard(0).replicas().stream()
        .filter(id -> id != leaderId)
        .forEach(id -> cluster.getProcess(id).pause());

    ProduceResponseData response =
        leader.call(createProduce(0, createBatch("a")).setTimeoutMs(50), PRODUCE_VERSION);

    assertError(getResult(response).errorCode(), Errors.REQUEST_TIMED_OUT);
    assertThat(getResult(response).baseOffset()).isEqualTo(-1);
  }

  @Test
  void shouldTimeOutInQueueOfExpensiveBatches() {
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.gzip().build(),
            createRecords(Collections.nCopies(100, "x".repeat(100_000)).toArray(String[]::new)));
    ProduceRequestData request = createProduce(0, batch).setTimeoutMs(200);
    TopicProduceData topic = request.topicData().iterator().next();
    topic.setPartitionData(Collections.nCopies(30, topic.partitionData().getFirst()));

    WireClient.Call<ProduceResponseData> call = leader.send(request, PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(300));

    assertThat(call.isDone()).isTrue();
    List<PartitionProduceResponse> results =
        call.awaitResponse().responses().iterator().next().partitionResponses();
    assertError(results.getFirst().errorCode(), Errors.NONE);
    assertError(results.getLast().errorCode(), Errors.REQUEST_TIMED_OUT);
    assertThat(produce(leader, 0, createBatch("next")).baseOffset()).isBetween(100L, 1_000L);
  }

  @Test
  void shouldNotKeepProducerWaitingOnIsolatedLeader() {
    cluster.getShard(0).replicas().stream()
        .filter(id -> id != leaderId)
        .forEach(id -> cluster.getProcess(id).pause());

    WireClient.Call<ProduceResponseData> call =
        leader.send(createProduce(0, createBatch("a")), PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(call.isDone()).isTrue();
    assertError(getResult(call.awaitResponse()).errorCode(), Errors.REQUEST_TIMED_OUT);
  }

  /** Kafka documents this reordering under {@code max.in.flight.requests.per.connection}. */
  @Test
  void shouldJudgeEachBatchWithoutIdempotenceAlone() {
    produceWithoutFollowers("first");

    assertError(produce(leader, 0, createBatch("second")).errorCode(), Errors.NONE);
    assertError(produce(leader, 0, createBatch("first")).errorCode(), Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getValues(fetch(leader, 0))).containsExactly("second", "first");
  }

  @Test
  void shouldAppendRetriesOfRefusedBatchesOnSameConnection() {
    produceWithoutFollowers("first", "second");

    for (String value : List.of("first", "second", "third")) {
      assertError(produce(leader, 0, createBatch(value)).errorCode(), Errors.NONE);
    }
  }

  @Test
  void shouldAppendNextBatchAfterRedirectedOneWasStoredByOtherLeader() {
    assertError(produceAfterRedirects(List.of("first"), 1), Errors.NONE);
  }

  @Test
  void shouldAppendNextBatchAfterRedirectedOneWasAbandoned() {
    assertError(produceAfterRedirects(List.of("first"), 0), Errors.NONE);
  }

  /** Sends {@code values} to both followers, and the first {@code retryCount} to the leader. */
  private short produceAfterRedirects(List<String> values, int retryCount) {
    List<WireClient> clients =
        IntStream.range(0, KafkaCluster.NODE_COUNT).mapToObj(cluster::connect).toList();
    IntStream.range(0, KafkaCluster.NODE_COUNT)
        .filter(id -> id != leaderId)
        .forEach(id -> values.forEach(value -> produce(clients.get(id), 0, createBatch(value))));
    for (String value : values.subList(0, retryCount)) {
      assertError(produce(leader, 0, createBatch(value)).errorCode(), Errors.NONE);
    }

    cluster.crashNode(leaderId);
    cluster.waitUntilWritable();
    return produce(clients.get(cluster.getShard(0).leaderId()), 0, createBatch("next")).errorCode();
  }

  @Test
  void shouldSendNoResponseForAcksZero() {
    leader.sendBytes(
        WireClient.encodeFrame(
            createProduce(0, createBatch("a")).setAcks((short) 0), PRODUCE_VERSION, -1));

    assertThat(getValues(fetch(leader, 0))).containsExactly("a");
  }

  @Test
  void shouldCloseConnectionWhenAcksZeroFails() {
    WireClient follower = cluster.connect(followerId);

    follower.send(createProduce(0, createBatch("a")).setAcks((short) 0), PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(follower.isClosed()).isTrue();
  }

  @Test
  void shouldCloseConnectionInsteadOfAcknowledgingRequestWithoutPartitions() {
    leader.send(
        createProduce(0, createBatch("a"))
            .setTopicData(new ProduceRequestData.TopicProduceDataCollection()),
        PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(leader.isClosed()).isTrue();
  }

  @Test
  void shouldRefuseUnknownPartition() {
    assertError(
        produce(leader, KafkaCluster.PARTITION_COUNT, createBatch("a")).errorCode(),
        Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void shouldNeverRepeatProducerIdAcrossNodesAndRestarts() {
    List<Long> ids =
        new ArrayList<>(
            List.of(
                initProducer(leader),
                initProducer(leader),
                initProducer(cluster.connect(followerId))));
    cluster.crashNode(leaderId);
    cluster.restartNode(leaderId);
    cluster.runFor(Duration.ofSeconds(5));

    ids.add(initProducer(cluster.connect(leaderId)));

    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void shouldAssignProducerIdAboveThoseThatMayHaveExpired() {
    initProducer(leader);
    long olderId = initProducer(cluster.connect(followerId));
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(initProducer(cluster.connect(leaderId))).isGreaterThan(olderId);
  }

  @Test
  void shouldAssignProducerIdFromOldBlockWithoutController() {
    long firstId = initProducer(leader);
    cluster.runFor(Duration.ofMinutes(2));
    cluster.crashNode((leaderId + 1) % KafkaCluster.NODE_COUNT);
    cluster.crashNode((leaderId + 2) % KafkaCluster.NODE_COUNT);

    assertThat(initProducer(cluster.connect(leaderId))).isEqualTo(firstId + 1);
  }

  @Test
  void shouldRefuseShareGroupWithMessage() {
    FindCoordinatorResponseData response =
        leader.call(new FindCoordinatorRequestData().setKey("id").setKeyType((byte) 2), 3);

    assertThat(Errors.forCode(response.errorCode()).exception())
        .isNotInstanceOf(RetriableException.class);
    assertThat(response.errorMessage()).contains("does not support share groups");
  }

  /** Apache Kafka applies {@code timeout_ms} only with {@code acks=all}. */
  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void shouldAcknowledgeAcksOneWithNonPositiveTimeout(int timeoutMs) {
    ProduceResponseData response =
        leader.call(
            createProduce(0, createBatch("a")).setAcks((short) 1).setTimeoutMs(timeoutMs),
            PRODUCE_VERSION);
    short errorCode =
        response.responses().iterator().next().partitionResponses().getFirst().errorCode();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getValues(fetch(leader, 0))).containsExactly("a");
    assertError(errorCode, Errors.NONE);
  }

  private void produceWithoutFollowers(String... values) {
    List<Integer> followerIds =
        cluster.getShard(0).replicas().stream().filter(id -> id != leaderId).toList();
    followerIds.forEach(id -> cluster.getProcess(id).pause());
    cluster.runFor(Duration.ofSeconds(5));
    for (String value : values) {
      leader.send(createProduce(0, createBatch(value)), PRODUCE_VERSION);
    }
    cluster.runFor(Duration.ofSeconds(2));
    followerIds.forEach(id -> cluster.getProcess(id).resume());
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static long initProducer(WireClient client) {
    InitProducerIdResponseData response =
        client.call(new InitProducerIdRequestData().setTransactionalId(null), 4);
    assertError(response.errorCode(), Errors.NONE);
    return response.producerId();
  }
}
