package io.onelog.stream;

import static io.onelog.stream.KafkaBatches.createIdempotentBatch;
import static io.onelog.stream.StreamCluster.STORAGE_NODE_COUNT;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.replication.Replica;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.shard.ShardConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotentProduceTest {
  private static final long PRODUCER_ID = 9;

  private record Result(ProduceError error, long baseOffset) {
    static Result createSuccess(long baseOffset) {
      return new Result(ProduceError.NONE, baseOffset);
    }
  }

  private StreamCluster cluster = new StreamCluster(1);

  @Test
  void shouldReturnOriginalOffsetWhenLeaderCrashesAtEveryStep() {
    List<Result> firstResults = new ArrayList<>();
    for (int cutEventCount = 0; firstResults.isEmpty(); cutEventCount++) {
      cluster = new StreamCluster(1);
      produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "a"));
      ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 1, "b", "c");
      int leaderId = cluster.waitForLeader();
      submit(leaderId, batch, firstResults::add);
      long cutAtEvent = cluster.simulator.getEventCount() + cutEventCount;
      cluster.waitUntil(() -> cluster.simulator.getEventCount() >= cutAtEvent);

      cluster.getProcess(leaderId).crash();

      assertThat(produce(batch)).isEqualTo(Result.createSuccess(1));
      assertThat(cluster.readValues()).containsExactly("a", "b", "c");
    }
    assertThat(firstResults).containsExactly(Result.createSuccess(1));
  }

  @Test
  void shouldAppendOtherRecordsThatReuseLastSequence() {
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "a"));
    cluster.restartAllAfterPowerLoss();

    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "b")))
        .isEqualTo(Result.createSuccess(1));
    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "b")))
        .isEqualTo(Result.createSuccess(1));
    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "a")))
        .isEqualTo(Result.createSuccess(0));
    produce(createIdempotentBatch(PRODUCER_ID, 0, 1, "c"));
    assertThat(produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 0, "d")).error())
        .isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(cluster.readValues()).containsExactly("a", "b", "c");
  }

  @Test
  void shouldReturnOriginalOffsetAfterRetentionAndPowerLoss() {
    produce(createIdempotentBatch(1, 0, 0, "first"));
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produce(batch);
    for (int sequence = 1; sequence < 100; sequence++) {
      produce(createIdempotentBatch(1, 0, sequence, "x".repeat(1000)));
    }
    StreamConfig config = new StreamConfig(cluster.getReadings().config().template(), 1, 1, true);
    cluster.metadata.executeCommand(
        0,
        new Command.UpdateStreamConfig(
            cluster.shard.streamId(), cluster.getReadings().config(), config));
    cluster.waitUntil(() -> cluster.getReplica(0).getLogStartOffset() > 50);
    cluster.simulator.runFor(Duration.ofSeconds(10));

    cluster.restartAllAfterPowerLoss();

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(1));
    assertThat(cluster.getReplica(cluster.waitForLeader()).getEndOffset()).isEqualTo(101);
  }

  @Test
  void shouldRecognizeDuplicateThatIsOlderThanRememberedBatches() {
    for (int sequence = 0; sequence < 7; sequence++) {
      produce(createIdempotentBatch(PRODUCER_ID, 0, sequence, "value"));
    }

    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 1, "value")))
        .isEqualTo(Result.createSuccess(1));
    assertThat(produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 1, "value", "overlap")))
        .isEqualTo(new Result(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER, -1));
    assertThat(cluster.readValues()).hasSize(7);
  }

  /** The batch waits at the first leader, while the client sends later ones to its successors. */
  @ParameterizedTest
  @CsvSource({"false, NONE, 1", "true, DUPLICATE_SEQUENCE_NUMBER, -1"})
  void shouldReturnOriginalOffsetOfBatchThatWasInFlightToFormerLeader(
      boolean isOriginalDeleted, ProduceError unpinnedError, long unpinnedOffset) {
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "first"));
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 1, "retried");
    produce(batch);

    for (int sequence = 2; sequence < 22; sequence++) {
      if (sequence % 10 == 2) {
        cluster.restartAllAfterPowerLoss();
      }
      produce(createIdempotentBatch(PRODUCER_ID, 0, sequence, "later"));
    }
    if (isOriginalDeleted) {
      // Only the pinned batch has the offset now.
      deleteRecords();
    }

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(1));
    cluster.simulator.runFor(Duration.ofMinutes(6));
    produce(createIdempotentBatch(PRODUCER_ID, 0, 22, "last"));
    assertThat(produce(batch)).isEqualTo(new Result(unpinnedError, unpinnedOffset));
  }

  @Test
  void shouldReturnOriginalOffsetToIdleProducer() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produceBeforeNewerProducers(batch, 1100);

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(0));
  }

  @Test
  void shouldAppendNewBatchWithEarlierTimestampOfIdleProducer() {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, 2, "a"), 1100);

    Result result = produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 1, 1, "new"));

    assertThat(result.error()).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldNotAppendRetryWithNewTimestampOfIdleProducer() {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, 1, "a"), 1100);

    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, 2, "a"));

    List<String> values = cluster.readValues();
    assertThat(values).containsOnlyOnce("a");
  }

  @Test
  void shouldRecognizeEveryIdleProducerAfterPowerLoss() {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, "a"), 1600);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    for (int sequence = 0; sequence < 10; sequence++) {
      produce(createIdempotentBatch(5000, 0, sequence, "later"));
    }
    cluster.restartAllAfterPowerLoss();

    for (int index = 1; index <= 600; index++) {
      assertThat(produce(createIdempotentBatch(PRODUCER_ID + index, 0, 0, "b")))
          .isEqualTo(Result.createSuccess(index));
    }
  }

  @Test
  void shouldAnswerRetryOfIdleProducerWhileProducerTableIsFull() {
    Duration expiry = Duration.ofSeconds(10);
    int maxProducerCount = 4;
    cluster =
        new StreamCluster(
            1,
            StreamCluster.PUBLISH_CONFIG,
            new ShardConfig(300, 1 << 20, Duration.ofHours(1), expiry, maxProducerCount, 1000, 16));
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produce(batch);
    cluster.simulator.runFor(expiry.multipliedBy(2));
    for (int index = 1; index <= maxProducerCount; index++) {
      produce(createIdempotentBatch(PRODUCER_ID + index, 0, 0, "b"));
    }

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(0));
    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 1, "c")).error())
        .isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldAppendPipelinedBatchesBehindRetryOfIdleProducer() {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, "0"), 1100);
    List<Result> results = new ArrayList<>();
    int leaderId = cluster.waitForLeader();

    for (int sequence = 0; sequence < 3; sequence++) {
      submit(
          leaderId,
          createIdempotentBatch(PRODUCER_ID, 0, sequence, String.valueOf(sequence)),
          results::add);
    }
    cluster.waitUntil(() -> results.size() == 3);

    assertThat(results).extracting(Result::baseOffset).containsExactlyInAnyOrder(0L, 1101L, 1102L);
    assertThat(cluster.readValues()).endsWith("b", "1", "2");
  }

  @Test
  void shouldAppendEarlierTimestampAfterRetentionHasDeletedBatchOfIdleProducer() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, 2, "a");
    produceBeforeNewerProducers(batch, 1100);
    deleteRecords();
    assertThat(produce(batch).error()).isEqualTo(ProduceError.DUPLICATE_SEQUENCE_NUMBER);

    cluster.restartAllAfterPowerLoss();

    Result result = produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 1, 1, "new"));

    assertThat(result.error()).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldGiveRetryOfDeletedBatchItsOriginalOffset() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, 2, "a");
    produceBeforeNewerProducers(batch, 1100);
    deleteRecords();

    Result result = produce(batch);

    expectFailure("deleted-original-lacks-offset", () -> assertThat(result.baseOffset()).isZero());
  }

  @Test
  void shouldAppendNextSequenceOnLeaderThatAnsweredRetryOfIdleProducer() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, 2, "a");
    produceBeforeNewerProducers(batch, 1100);
    deleteRecords();
    assertThat(produce(batch).error()).isEqualTo(ProduceError.DUPLICATE_SEQUENCE_NUMBER);

    Result result = produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 1, 1, "new"));

    assertThat(result.error()).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldRefuseRetryFromEarlierEpochOfIdleProducer() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 1, 1, "b");
    produceBeforeNewerProducers(
        List.of(
            createIdempotentBatch(PRODUCER_ID, 0, 0, 1, "a"),
            batch,
            createIdempotentBatch(PRODUCER_ID, 1, 0, 2, "c")),
        1100);
    deleteRecords();

    assertThat(produceWithRetries(batch).error()).isEqualTo(ProduceError.INVALID_PRODUCER_EPOCH);
  }

  @Test
  void shouldNotAppendRetryWithNewTimestampAfterRetentionHasDeletedBatchOfIdleProducer() {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, 1, "a"), 1100);
    deleteRecords();

    long nowMillis = cluster.getProcess(cluster.waitForLeader()).getClock().getTimeMillis();
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, nowMillis, "a"));

    long endOffset = cluster.getReplica(cluster.waitForLeader()).getEndOffset();
    assertThat(endOffset).isEqualTo(1101);
  }

  @Test
  void shouldSearchLogForOriginalUntilItIsDeleted() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produce(batch);
    String[] values = Collections.nCopies(1000, "x").toArray(String[]::new);
    for (int index = 0; index < 9; index++) {
      produce(createIdempotentBatch(PRODUCER_ID, 0, 1 + index * values.length, values));
    }

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(0));
    assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "other")).error())
        .isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    deleteRecords();
    assertThat(produce(batch).error()).isEqualTo(ProduceError.DUPLICATE_SEQUENCE_NUMBER);
  }

  /** With the larger values of {@code firstSequence}, the sequences wrap. */
  @ParameterizedTest
  @ValueSource(ints = {100, Integer.MAX_VALUE - 5, Integer.MAX_VALUE - 1, Integer.MAX_VALUE})
  void shouldReturnOriginalOffsetOfOldBatchOfAdoptedProducer(int firstSequence) {
    List<ByteBuffer> batches = produceAsAdoptedProducer(firstSequence);
    long endOffset = cluster.getReplica(cluster.waitForLeader()).getEndOffset();

    for (int index = 0; index < batches.size(); index++) {
      assertThat(produceWithRetries(batches.get(index)))
          .isEqualTo(Result.createSuccess(endOffset - batches.size() + index));
    }
    assertThat(cluster.getReplica(cluster.waitForLeader()).getEndOffset()).isEqualTo(endOffset);
  }

  @Test
  void shouldSearchPastBatchesThatFollowWrapOfSequences() {
    ByteBuffer batch = produceAsAdoptedProducer(Integer.MAX_VALUE).getFirst();
    String[] values = Collections.nCopies(1000, "x").toArray(String[]::new);
    for (int index = 0; index < 9; index++) {
      assertThat(produce(createIdempotentBatch(PRODUCER_ID, 0, 7 + index * 1000, values)).error())
          .isEqualTo(ProduceError.NONE);
    }

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(1101));
    deleteRecords();
    assertThat(produce(batch).error()).isEqualTo(ProduceError.DUPLICATE_SEQUENCE_NUMBER);
  }

  @Test
  void shouldNotAcknowledgeBatchThatPrecedesFirstOneOfAdoptedProducer() {
    produceAsAdoptedProducer(100);
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 99, 2, "never stored");

    assertThat(produceWithRetries(batch).error())
        .isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    deleteRecords();
    assertThat(produceWithRetries(batch).error())
        .isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void shouldNotAcknowledgeHighestSequenceOfProducerThatHasNotWrapped() {
    produce(createIdempotentBatch(1, 0, 0, "other producer"));
    for (int sequence = 0; sequence < 7; sequence++) {
      produce(createIdempotentBatch(PRODUCER_ID, 0, sequence, "value"));
    }

    Result result =
        produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, Integer.MAX_VALUE, "value"));

    assertThat(result.error()).isEqualTo(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** Returns eight batches, which continue a producer whose state the shard has deleted. */
  private List<ByteBuffer> produceAsAdoptedProducer(int firstSequence) {
    produceBeforeNewerProducers(createIdempotentBatch(PRODUCER_ID, 0, 0, 1, "a"), 1099);
    cluster.shrinkFollower(HeapShare.PRODUCERS.computeRequiredHeapBytes(1800));
    produce(createIdempotentBatch(PRODUCER_ID + 1100, 0, 0, "needs memory"));
    deleteRecords();
    List<ByteBuffer> batches = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int sequence = (firstSequence + index) & Integer.MAX_VALUE;
      batches.add(createIdempotentBatch(PRODUCER_ID, 0, sequence, 2, "value" + index));
      assertThat(produceWithRetries(batches.getLast()).error()).isEqualTo(ProduceError.NONE);
    }
    return batches;
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1023, true", "1100, false"})
  void shouldShrinkProducerOnlyAmongManyNewerOnes(int newerProducerCount, boolean isActive) {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produceBeforeNewerProducers(batch, newerProducerCount);
    deleteRecords();

    assertThat(produce(batch))
        .isEqualTo(
            isActive
                ? Result.createSuccess(0)
                : new Result(ProduceError.DUPLICATE_SEQUENCE_NUMBER, -1));
    assertThat(cluster.getReplica(cluster.waitForLeader()).getEndOffset())
        .isEqualTo(1 + newerProducerCount);
  }

  @Test
  void shouldKeepProducerStateThroughClockJump() {
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    produce(batch);

    cluster.getProcess(cluster.waitForLeader()).getHost().adjustClock(Duration.ofDays(2));
    produce(createIdempotentBatch(1, 0, 0, "b"));

    assertThat(produce(batch)).isEqualTo(Result.createSuccess(0));
  }

  @Test
  void shouldFailUncommittedBatchAndItsDuplicateAndRollBackTheirState() {
    int leaderId = cluster.waitForLeader();
    List<String> others =
        List.of(
            "node" + (leaderId + 1) % STORAGE_NODE_COUNT,
            "node" + (leaderId + 2) % STORAGE_NODE_COUNT);
    cluster.simulator.getNetwork().partition(List.of("node" + leaderId), others);
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "retried");
    List<Result> results = new ArrayList<>();
    submit(leaderId, batch, results::add);
    submit(leaderId, batch, results::add);
    cluster.waitUntil(
        () -> cluster.metadata.getLatestMetadata().getLeaderId(cluster.shard) != leaderId);
    produce(createIdempotentBatch(1, 0, 0, "other"));

    cluster.simulator.getNetwork().heal();
    // The deposed node is the preferred leader, so it leads again once it has caught up.
    cluster.waitUntil(
        () -> cluster.metadata.getLatestMetadata().getLeaderId(cluster.shard) == leaderId);

    Result unknown = new Result(ProduceError.NOT_LEADER_OR_FOLLOWER, -1);
    assertThat(results).containsExactly(unknown, unknown);
    assertThat(produce(batch)).isEqualTo(Result.createSuccess(1));
    assertThat(cluster.readValues()).containsExactly("other", "retried");
  }

  @Test
  void shouldNotReportSequenceGapOnLeaderThatMayBeDeposed() {
    int leaderId = cluster.waitForLeader();
    cluster
        .simulator
        .getNetwork()
        .partition(
            List.of("node" + leaderId),
            List.of(
                "node" + (leaderId + 1) % STORAGE_NODE_COUNT,
                "node" + (leaderId + 2) % STORAGE_NODE_COUNT));
    ByteBuffer second = createIdempotentBatch(PRODUCER_ID, 0, 1, "second");

    Result result = cluster.waitForResult(callback -> submit(leaderId, second, callback));

    assertThat(result).isEqualTo(new Result(ProduceError.NOT_LEADER_OR_FOLLOWER, -1));
  }

  @Test
  void shouldRefuseOnFollowerAndBelowTwoReplicas() {
    int leaderId = cluster.waitForLeader();
    int followerId = (leaderId + 1) % STORAGE_NODE_COUNT;
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 0, "a");
    List<Result> results = new ArrayList<>();

    submit(followerId, batch, results::add);
    cluster.getProcess(followerId).crash();
    cluster.getProcess((leaderId + 2) % STORAGE_NODE_COUNT).crash();
    cluster.waitUntil(() -> !cluster.getReplica(leaderId).isWritable());
    submit(leaderId, batch, results::add);

    assertThat(results)
        .containsExactly(
            new Result(ProduceError.NOT_LEADER_OR_FOLLOWER, -1),
            new Result(ProduceError.NOT_ENOUGH_REPLICAS, -1));
  }

  @Test
  void shouldAppendNothingForRefusedBatch() {
    ByteBuffer corrupt = createIdempotentBatch(PRODUCER_ID, 0, 0, "a").put(62, (byte) 1);

    assertThat(produce(corrupt)).isEqualTo(new Result(ProduceError.CORRUPT_MESSAGE, -1));
    assertThat(produceWithRetries(createIdempotentBatch(PRODUCER_ID, 0, 1, "b")))
        .isEqualTo(new Result(ProduceError.OUT_OF_ORDER_SEQUENCE_NUMBER, -1));
    assertThat(cluster.readValues()).isEmpty();
  }

  @Test
  void shouldRefuseGapRetriablyUntilRetryFillsIt() {
    for (int sequence = 0; sequence < 20; sequence += 2) {
      ByteBuffer second = createIdempotentBatch(PRODUCER_ID, 0, sequence + 1, "second");
      assertThat(produce(second).error()).isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);
      cluster.simulator.runFor(Duration.ofSeconds(11));
      assertThat(produce(second).error()).isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);

      produce(createIdempotentBatch(PRODUCER_ID, 0, sequence, "first"));

      assertThat(produce(second)).isEqualTo(Result.createSuccess(sequence + 1));
    }
  }

  @Test
  void shouldReturnOriginalOffsetOfLateRetryIfProducerTableIsQuarterFull() {
    cluster =
        new StreamCluster(
            1,
            StreamCluster.PUBLISH_CONFIG,
            new ShardConfig(
                300,
                1 << 20,
                Duration.ofHours(1),
                Duration.ofDays(1),
                /* maxProducerCount= */ 4,
                1000,
                16));
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "first"));
    ByteBuffer batch = createIdempotentBatch(PRODUCER_ID, 0, 1, "retried");
    assertThat(produce(batch)).isEqualTo(Result.createSuccess(1));
    cluster.restartAllAfterPowerLoss();
    for (int sequence = 2; sequence < 7; sequence++) {
      produce(createIdempotentBatch(PRODUCER_ID, 0, sequence, "later"));
    }

    Result result = produce(batch);

    assertThat(cluster.readValues()).hasSize(7);
    assertThat(result).isEqualTo(Result.createSuccess(1));
  }

  /**
   * Replays the requests of KafkaJS after a lost response: a concurrent send to several partitions
   * reuses the sequence, and the retry takes the next one.
   */
  @Test
  void shouldAppendRetryThatClientHasGivenNextSequence() {
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "retried"));
    produce(createIdempotentBatch(PRODUCER_ID, 0, 0, "concurrent"));

    produce(createIdempotentBatch(PRODUCER_ID, 0, 1, "retried"));

    assertThat(cluster.readValues()).containsExactly("retried", "concurrent", "retried");
  }

  /** Produces {@code batch}, and over five minutes later one batch of each newer producer. */
  private void produceBeforeNewerProducers(ByteBuffer batch, int newerProducerCount) {
    produceBeforeNewerProducers(List.of(batch), newerProducerCount);
  }

  private void produceBeforeNewerProducers(List<ByteBuffer> batches, int newerProducerCount) {
    Duration expiry = Duration.ofSeconds(10);
    cluster =
        new StreamCluster(
            1,
            StreamCluster.PUBLISH_CONFIG,
            new ShardConfig(300, 1 << 20, Duration.ofHours(1), expiry, 100_000, 1000, 16));
    batches.forEach(batch -> assertThat(produce(batch).error()).isEqualTo(ProduceError.NONE));
    cluster.simulator.runFor(Duration.ofSeconds(301));
    for (int index = 1; index <= newerProducerCount; index++) {
      produce(createIdempotentBatch(PRODUCER_ID + index, 0, 0, "b"));
    }
  }

  private void deleteRecords() {
    Replica leader = cluster.getReplica(cluster.waitForLeader());
    leader.advanceLogStart(leader.getCommitOffset(), _ -> {});
    cluster.simulator.runFor(Duration.ofMinutes(1));
  }

  /** Resends {@code batch} once a second after {@code NOT_ENOUGH_REPLICAS}, for up to 11 s. */
  private Result produceWithRetries(ByteBuffer batch) {
    Result result = produce(batch);
    for (int retry = 0; retry < 11 && result.error() == ProduceError.NOT_ENOUGH_REPLICAS; retry++) {
      cluster.simulator.runFor(Duration.ofSeconds(1));
      result = produce(batch);
    }
    return result;
  }

  private Result produce(ByteBuffer batch) {
    int leaderId = cluster.waitForLeader();
    return cluster.waitForResult(callback -> submit(leaderId, batch, callback));
  }

  private void submit(int nodeId, ByteBuffer batch, Consumer<Result> callback) {
    cluster
        .getService(nodeId)
        .produce(
            cluster.shard,
            batch,
            result -> callback.accept(new Result(result.error(), result.baseOffset())));
  }
}
