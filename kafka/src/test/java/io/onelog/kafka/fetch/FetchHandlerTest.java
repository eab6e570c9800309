package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getQuery;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchHandlerTest {
  private static final int LONG_WAIT_MS = 30_000;
  private static final Duration HALF_PACING_INTERVAL =
      FetchConfig.DEFAULT.minPacingInterval().dividedBy(2);

  private final KafkaCluster cluster = new KafkaCluster();
  private final int leaderId = cluster.getShard(0).leaderId();
  private final WireClient producer = cluster.connect(leaderId);
  private final WireClient consumer = cluster.connect(leaderId);

  @Test
  void shouldReportOffsetsWithRecords() {
    appendValues(producer, "a", "b");
    appendValues(producer, "c");

    PartitionData result = fetch(consumer, 2);

    assertThat(getValues(result)).containsExactly("c");
    assertThat(result.highWatermark()).isEqualTo(3);
    assertThat(result.lastStableOffset()).isEqualTo(3);
    assertThat(result.logStartOffset()).isZero();
  }

  @Test
  void shouldAnswerLongPollAtCommit() {
    WireClient.Call<FetchResponseData> poll =
        consumer.send(createFetch(0, LONG_WAIT_MS), FETCH_VERSION);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(poll.isDone()).isFalse();

    appendValues(producer, "a");
    cluster.runFor(HALF_PACING_INTERVAL);

    assertThat(poll.isDone()).isTrue();
    assertThat(getValues(getResult(poll.awaitResponse()))).containsExactly("a");
  }

  @Test
  void shouldWaitForMinBytes() {
    WireClient.Call<FetchResponseData> poll =
        consumer.send(createFetch(0, LONG_WAIT_MS).setMinBytes(1_000), FETCH_VERSION);
    appendValues(producer, "a");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(poll.isDone()).isFalse();

    appendValues(producer, "b".repeat(1_000));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(poll.isDone()).isTrue();
  }

  /** In 1 s, intervals of 16.8 ms and 67 ms give 60 and 15 responses. */
  @ParameterizedTest
  @CsvSource({"2, 45, 62", "50, 12, 22"})
  void shouldPaceConsumerByItsRecordRate(int recordsPerBatch, int minCount, int maxCount) {
    MemoryRecords batch =
        Requests.createBatch(Collections.nCopies(recordsPerBatch, "v").toArray(String[]::new));
    WireClient.Call<FetchResponseData> poll =
        consumer.send(createFetch(0, LONG_WAIT_MS), FETCH_VERSION);
    int offset = 0;
    int responseCount = 0;

    for (int batchCount = 0; batchCount < 500; batchCount++) {
      producer.send(Requests.createProduce(0, batch), Requests.PRODUCE_VERSION);
      cluster.runFor(Duration.ofMillis(2));
      if (poll.isDone()) {
        responseCount++;
        offset += getValues(getResult(poll.awaitResponse())).size();
        poll = consumer.send(createFetch(offset, LONG_WAIT_MS), FETCH_VERSION);
      }
    }

    assertThat(responseCount).isBetween(minCount, maxCount);
  }

  @Test
  void shouldApplyEachRequestsOffsetAndLimitToFetchesThatAreReadTogether() {
    appendValues(producer, "a");
    appendValues(producer, "b");
    List<FetchRequestData> requests =
        List.of(
            createFetch(0, 0),
            createFetch(0, 0),
            createFetch(0, 0).setMaxBytes(1),
            createFetch(1, 0));

    var calls =
        requests.stream()
            .map(
                request ->
                    cluster.connect(leaderId).<FetchResponseData>send(request, FETCH_VERSION))
            .toList();

    assertThat(calls.stream().map(call -> getValues(getResult(call.awaitResponse()))))
        .containsExactly(List.of("a", "b"), List.of("a", "b"), List.of("a"), List.of("b"));
  }

  @Test
  void shouldNotPaceBacklogAndShouldExceedLimitsForTheFirstBatch() {
    appendValues(producer, "a", "b");
    appendValues(producer, "c", "d");
    assertThat(getValues(fetch(consumer, createFetch(0, LONG_WAIT_MS).setMaxBytes(1))))
        .containsExactly("a", "b");

    WireClient.Call<FetchResponseData> poll =
        consumer.send(createFetch(2, LONG_WAIT_MS), FETCH_VERSION);
    cluster.runFor(HALF_PACING_INTERVAL);

    assertThat(poll.isDone()).isTrue();
  }

  @Test
  void shouldCutEntryToTheRequestedOffsetAndSize() {
    // The pipelined batches after the first share one entry.
    IntStream.range(0, 10)
        .mapToObj(
            index ->
                producer.send(
                    Requests.createProduce(0, Requests.createBatch("v" + index)),
                    Requests.PRODUCE_VERSION))
        .toList()
        .forEach(WireClient.Call::awaitResponse);
    FetchRequestData request = createFetch(4, 0);
    getQuery(request).setPartitionMaxBytes(3 * Requests.createBatch("v0").sizeInBytes() + 1);

    assertThat(getValues(fetch(consumer, request))).containsExactly("v4", "v5", "v6");
    assertThat(getValues(fetch(consumer, request.setMaxBytes(1)))).containsExactly("v4");
  }

  @Test
  void shouldServeBacklogFromDiskToMoreConsumersThanPermits() {
    List<String> values =
        IntStream.range(0, 300).mapToObj(index -> index + "x".repeat(20_000)).toList();
    values.forEach(value -> appendValues(producer, value));
    List<WireClient.Call<FetchResponseData>> calls = new ArrayList<>();
    for (int count = 0; count < 3 * FetchConfig.DEFAULT.maxColdFetches(); count++) {
      WireClient client = cluster.connect(leaderId);
      calls.add(client.send(createFetch(0, 0), FETCH_VERSION));
    }
    calls.forEach(
        call ->
            assertThat(getValues(getResult(call.awaitResponse()))).startsWith(values.getFirst()));

    List<String> received = new ArrayList<>();
    while (received.size() < values.size()) {
      List<String> page = getValues(fetch(consumer, received.size()));
      assertThat(page).isNotEmpty();
      received.addAll(page);
    }

    assertThat(received).isEqualTo(values);
    assertThat(cluster.getCount(leaderId, "onelog.kafka.fetch.bytes", "source", "disk"))
        .isPositive();
  }

  @Test
  void shouldFailFetchesThatWaitForStalledDiskOnceLeadershipMoves() {
    IntStream.range(0, 300).forEach(_ -> appendValues(producer, "x".repeat(20_000)));
    cluster.runFor(Duration.ofSeconds(1));
    Duration latency = Duration.ofHours(1);
    cluster.getProcess(leaderId).getHost().getDisk().setLatency(latency, latency);
    List<WireClient.Call<FetchResponseData>> calls = new ArrayList<>();
    while (calls.size() <= FetchConfig.DEFAULT.maxColdFetches()) {
      calls.add(cluster.connect(leaderId).send(createFetch(0, 0), FETCH_VERSION));
    }

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getShard(0).leaderId()).isNotEqualTo(leaderId);
    assertThat(calls).allMatch(WireClient.Call::isDone);
    calls.forEach(
        call ->
            assertError(
                getResult(call.awaitResponse()).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldShareResponseBetweenCachedRecordsAndReplayFromDisk(int cachedIndex) {
    IntStream.range(0, 300).forEach(_ -> appendValues(producer, "x".repeat(20_000)));
    IntStream.range(0, 10).forEach(_ -> appendValues(producer, "recent"));
    FetchRequestData request = createFetch(0, 0).setMaxBytes(1 << 20);
    var queries = new ArrayList<>(List.of(getQuery(request)));
    queries.add(cachedIndex, getQuery(createFetch(300, 0)));
    request.topics().getFirst().setPartitions(queries);

    FetchResponseData response = consumer.call(request, FETCH_VERSION);

    List<PartitionData> results = response.responses().getFirst().partitions();
    assertThat(getValues(results.get(cachedIndex))).hasSize(10);
    assertThat(getValues(results.get(1 - cachedIndex))).isEqualTo(getValues(fetch(consumer, 0)));
  }

  @Test
  void shouldReportOffsetBeyondTheEndOnlyWhileLeadershipIsConfirmed() {
    assertError(fetch(consumer, 5).errorCode(), Errors.OFFSET_OUT_OF_RANGE);

    cluster.getShard(0).replicas().stream()
        .filter(id -> id != leaderId)
        .forEach(id -> cluster.getProcess(id).pause());

    assertError(fetch(consumer, 5).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void shouldCheckLeaderEpochInBothDirections() {
    int epoch = cluster.getShard(0).leaderEpoch();
    FetchRequestData request = createFetch(0, 100);

    getQuery(request).setCurrentLeaderEpoch(epoch - 1);
    assertError(fetch(consumer, request).errorCode(), Errors.FENCED_LEADER_EPOCH);
    getQuery(request).setCurrentLeaderEpoch(epoch + 1);
    assertError(fetch(consumer, request).errorCode(), Errors.UNKNOWN_LEADER_EPOCH);
  }

  @Test
  void shouldNameTheLeaderWhenSentToFollowerByTopicId() {
    FetchRequestData request = createFetch(0, LONG_WAIT_MS);
    request.topics().getFirst().setTopicId(ClusterView.getTopicId(cluster.getStream()));

    FetchResponseData response =
        cluster.connect((leaderId + 1) % KafkaCluster.NODE_COUNT).call(request, 16);

    assertError(getResult(response).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getResult(response).currentLeader().leaderId()).isEqualTo(leaderId);
    assertThat(response.nodeEndpoints().find(leaderId)).isNotNull();
  }

  @Test
  void shouldForgetLongPollOfClosedConnection() {
    consumer.send(createFetch(0, LONG_WAIT_MS), FETCH_VERSION);
    cluster.runFor(Duration.ofMillis(100));
    consumer.close();
    cluster.runFor(Duration.ofMillis(100));

    appendValues(producer, "a");

    assertThat(cluster.getCount(leaderId, "onelog.kafka.fetch.bytes", "source", "cache")).isZero();
  }
}
